package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class ResponseBudgetTest {
  private static final long LIMIT_BYTES = ResponseBudget.MAX_BYTES / 2;

  @Test
  void refusalIsRetryableOnlyIfTheResponseFitsAlone() {
    ResponseBudget budget = new ResponseBudget();
    assertThatThrownBy(() -> budget.createReservation().addBytes(LIMIT_BYTES + 1))
        .hasMessageContaining("request fewer keys");

    budget.createReservation().addBytes(LIMIT_BYTES);

    assertThatThrownBy(() -> budget.createReservation().addBytes(LIMIT_BYTES))
        .hasMessageContaining("unread responses exceed");
  }
}
