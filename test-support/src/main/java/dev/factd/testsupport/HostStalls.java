package dev.factd.testsupport;

import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a test's action only if the host has stalled for long enough to explain its result. */
public final class HostStalls {
  static final int MAX_ATTEMPT_COUNT = 5;

  /** Covers an election with split votes, and the test's delay in seeing its term. */
  static final Duration MAX_ELECTION_DELAY = Duration.ofSeconds(10);

  /** One attempt of a test that needs a single Raft term. */
  public interface SingleTermAttempt {
    /**
     * Returns the failure that an election has caused, if any. Any thread may call {@code
     * electionRecorder}, as soon as it sees a new term.
     */
    Optional<? extends Throwable> runAttempt(Runnable electionRecorder) throws Exception;
  }

  private HostStalls() {}

  /**
   * Runs {@code attempt}, and repeats it after an election only if the host has stalled within
   * {@link #MAX_ELECTION_DELAY} before one. Any other election fails the test.
   */
  public static void repeatAfterStalledElection(SingleTermAttempt attempt) throws Exception {
    repeatAfterStalledElection(HostStallMonitor::start, attempt);
  }

  static void repeatAfterStalledElection(
      Supplier<HostStallMonitor> monitorStarter, SingleTermAttempt attempt) throws Exception {
    for (int attemptCount = 1; ; attemptCount++) {
      HostStallMonitor host = monitorStarter.get();
      Queue<Long> electionNanos = new ConcurrentLinkedQueue<>();
      Optional<? extends Throwable> failure;
      try (host) {
        failure = attempt.runAttempt(() -> electionNanos.add(host.readClock()));
      }
      if (failure.isEmpty()) {
        return;
      }
      if (electionNanos.stream()
          .noneMatch(nanos -> host.hasStalledBefore(nanos, MAX_ELECTION_DELAY))) {
        throw new AssertionError("no stall of the host preceded the election", failure.get());
      }
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        throw new AssertionError("each attempt had a stall and an election", failure.get());
      }
      System.err.println("Repeating, because a stall of the host preceded " + failure.get());
    }
  }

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
