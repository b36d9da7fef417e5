package dev.factd.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacerTest {
  /** A write is submitted every 100 µs, for 1 s. */
  @ParameterizedTest
  @CsvSource({
    "1000, 200, 20000, 200",
    "160, 16, 20000, 500",
    "1000, 200, 16, 500",
    "63, 200, 20000, 10000",
    "1000, 4, 20000, 10000"
  })
  void onlyManySlowWritesShareMessages(
      int unfinishedCount, long latencyMillis, long timeoutMillis, int expectedSendCount) {
    WritePacer pacer = new WritePacer();
    pacer.recordLatency(MILLISECONDS.toNanos(latencyMillis));
    int sendCount = 0;

    for (int index = 1; index <= 10_000; index++) {
      long nowNanos = MICROSECONDS.toNanos(100L * index);
      if (pacer.computeDelayNanos(unfinishedCount, MILLISECONDS.toNanos(timeoutMillis), nowNanos)
          <= 0) {
        pacer.recordSend(nowNanos);
        sendCount++;
      }
    }

    assertThat(sendCount).isEqualTo(expectedSendCount);
  }
}
