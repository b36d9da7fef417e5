package dev.factd.testsupport;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a test's action only if the host has stalled for long enough to explain its result. */
public final class HostStalls {
  static final int MAX_ATTEMPT_COUNT = 5;

  private HostStalls() {}

  /**
   * Runs {@code action}, and passes its result to {@code timingAssertion}. If that fails, and the
   * host has stalled for {@code minStalledTime} during the action, it repeats both. A failure of
   * {@code action} always ends the test, so every assertion on safety belongs there.
   */
  public static <T> void repeatAfterStall(
      Duration minStalledTime, Callable<T> action, Consumer<T> timingAssertion) throws Exception {
    repeatAfterStall(HostStallMonitor::start, minStalledTime, action, timingAssertion);
  }

  static <T> void repeatAfterStall(
      Supplier<HostStallMonitor> monitorStarter,
      Duration minStalledTime,
      Callable<T> action,
      Consumer<T> timingAssertion)
      throws Exception {
    for (int attempt = 1; ; attempt++) {
      HostStallMonitor host = monitorStarter.get();
      T result;
      try (host) {
        result = action.call();
      }
      try {
        timingAssertion.accept(result);
        return;
      } catch (AssertionError e) {
        String message =
            "attempt "
                + attempt
                + " failed, and the host stalled for "
                + host.getStalledTime().toMillis()
                + " ms";
        if (attempt == MAX_ATTEMPT_COUNT || host.getStalledTime().compareTo(minStalledTime) < 0) {
          throw new AssertionError(message, e);
        }
        System.err.println("Repeating, because " + message + ": " + e.getMessage());
      }
    }
  }
}
