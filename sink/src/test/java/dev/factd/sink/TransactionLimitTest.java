package dev.factd.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransactionLimitTest {
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(60);

  private final TransactionLimit limit = new TransactionLimit();

  @Test
  void transactionsFitTheTimeoutAtALowRate() {
    assertThat(runTransaction(100_000)).isGreaterThan(TRANSACTION_TIMEOUT);

    for (int count = 0; count < 10; count++) {
      assertThat(runTransaction(100_000)).isLessThan(TRANSACTION_TIMEOUT);
    }
  }

  @Test
  void limitRecoversAfterAnOutage() {
    limit.recordCommit(100, TRANSACTION_TIMEOUT);
    assertThat(limit.isReached(1 << 20)).isTrue();

    for (int count = 0; count < 20; count++) {
      runTransaction(100_000_000);
    }

    assertThat(limit.isReached(15 << 20)).isFalse();
    assertThat(limit.isReached(16 << 20)).isTrue();
  }

  private Duration runTransaction(long bytesPerSecond) {
    long transactionBytes = 0;
    while (!limit.isReached(transactionBytes)) {
      transactionBytes += 1000;
    }
    Duration duration = Duration.ofMillis(1000 * transactionBytes / bytesPerSecond);
    limit.recordCommit(transactionBytes, duration);
    return duration;
  }
}
