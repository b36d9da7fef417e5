package dev.factd.connectortests;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

final class Waits {
  /** Only a failing test waits this long. */
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Waits() {}

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .untilAsserted(assertion);
  }
}
