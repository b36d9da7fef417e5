package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RelayBudgetTest {
  private final RelayBudget budget = new RelayBudget(new BufferLimits(() -> Long.MAX_VALUE));

  @Test
  void eachStalledTargetGetsHalfOfTheRemainingBytes() {
    assertThat(IntStream.range(0, 9).map(this::addMebibytesUntilRefused))
        .containsExactly(64, 32, 16, 8, 4, 2, 1, 1, 0);
  }

  private int addMebibytesUntilRefused(int targetId) {
    int addedCount = 0;
    while (budget.tryAddBytes(targetId, 1 << 20, 0)) {
      addedCount++;
    }
    return addedCount;
  }
}
