package dev.factd.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HostStallsTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void repeatsAfterALongStall() throws Exception {
    runAttempts(1_010, attemptCount::incrementAndGet, attempt -> assertThat(attempt).isEqualTo(2));
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void failsAtOnceAfterAShorterStall() {
    assertThatThrownBy(
            () -> runAttempts(1_009, attemptCount::incrementAndGet, attempt -> fail("late")))
        .hasMessage("attempt 1 failed, and the host stalled for 999 ms");
  }

  @Test
  void ignoresShortDelays() {
    assertThatThrownBy(
            () -> runAttempts(109, attemptCount::incrementAndGet, attempt -> fail("late")))
        .hasMessageEndingWith("stalled for 0 ms");
  }

  @Test
  void failsIfEveryAttemptStalls() {
    assertThatThrownBy(
            () -> runAttempts(2_000, attemptCount::incrementAndGet, attempt -> fail("late")))
        .hasRootCauseMessage("late");
    assertThat(attemptCount).hasValue(HostStalls.MAX_ATTEMPT_COUNT);
  }

  @Test
  void stallExcusesNoFailureOfTheAction() {
    assertThatThrownBy(
            () ->
                runAttempts(
                    2_000,
                    () -> fail("wrong value " + attemptCount.incrementAndGet()),
                    attempt -> {}))
        .hasMessage("wrong value 1");
  }

  @Test
  void repeatsAnElectionThatFollowsAStall() throws Exception {
    runElections(Duration.ofSeconds(31), 1);
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void stallExcusesNoEarlierOrMuchLaterElection() {
    for (Duration electionTime : List.of(Duration.ofSeconds(19), Duration.ofSeconds(32))) {
      attemptCount.set(0);
      assertThatThrownBy(() -> runElections(electionTime, 1))
          .hasMessage("no stall of the host preceded the election");
      assertThat(attemptCount).hasValue(1);
    }
  }

  @Test
  void failsIfEveryAttemptHasAStallAndAnElection() {
    assertThatThrownBy(() -> runElections(Duration.ofSeconds(21), Integer.MAX_VALUE))
        .hasRootCauseMessage("new term");
    assertThat(attemptCount).hasValue(HostStalls.MAX_ATTEMPT_COUNT);
  }

  /** Each attempt has a stall from 20 to 21 s. The first {@code electionCount} have an election. */
  private void runElections(Duration electionTime, int electionCount) throws Exception {
    Thread testThread = Thread.currentThread();
    HostStalls.repeatAfterStalledElection(
        () -> {
          AtomicInteger readCount = new AtomicInteger();
          return HostStallMonitor.start(
              () ->
                  Thread.currentThread().equals(testThread)
                      ? electionTime.toNanos()
                      : Duration.ofSeconds(readCount.getAndIncrement() == 0 ? 20 : 21).toNanos());
        },
        electionRecorder -> {
          if (attemptCount.incrementAndGet() > electionCount) {
            return Optional.empty();
          }
          electionRecorder.run();
          return Optional.of(new AssertionError("new term"));
        });
  }

  /** The first sleep of each attempt's monitor, of 10 ms, appears to take {@code sleepMillis}. */
  private static void runAttempts(
      long sleepMillis, Callable<Integer> action, Consumer<Integer> timingAssertion)
      throws Exception {
    HostStalls.repeatAfterStall(
        () -> {
          AtomicInteger readCount = new AtomicInteger();
          return HostStallMonitor.start(
              () ->
                  readCount.getAndIncrement() == 0 ? 0 : Duration.ofMillis(sleepMillis).toNanos());
        },
        Duration.ofSeconds(1),
        action,
        timingAssertion);
  }
}
