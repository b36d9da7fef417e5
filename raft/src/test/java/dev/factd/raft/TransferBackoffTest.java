package dev.factd.raft;

import static dev.factd.raft.TransferBackoff.MAX_DELAY_NANOS;
import static dev.factd.raft.TransferBackoff.MIN_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferBackoffTest {
  @Test
  void delayDoublesForOneVoterAndIsForgottenLater() {
    TransferBackoff backoff = new TransferBackoff();
    backoff.recordFailure(1, 0);
    assertThat(backoff.allowsTransfer(2, 0)).isTrue();
    assertThat(backoff.allowsTransfer(1, MIN_DELAY_NANOS - 1)).isFalse();

    backoff.recordFailure(1, MIN_DELAY_NANOS);
    assertThat(backoff.allowsTransfer(1, 3 * MIN_DELAY_NANOS - 1)).isFalse();
    assertThat(backoff.allowsTransfer(1, 3 * MIN_DELAY_NANOS)).isTrue();

    backoff.recordFailure(1, 3 * MAX_DELAY_NANOS);
    assertThat(backoff.allowsTransfer(1, 3 * MAX_DELAY_NANOS + MIN_DELAY_NANOS)).isTrue();
  }
}
