package dev.factd.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.testsupport.HostStallMonitor;
import dev.factd.testsupport.HostStalls;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Repeats scenarios that need one Raft term: a host that stalls for 250 ms starts an election. */
final class Elections {
  interface Scenario {
    /** {@code name} is unique to the attempt, for its keys, functions and subscriptions. */
    void runAttempt(String name) throws Exception;
  }

  private Elections() {}

  /**
   * Runs {@code scenario}, and repeats it after an {@link UnplannedElectionException} if the host
   * has stalled during the attempt. Any other failure, also a suppressed one, ends the test.
   */
  static void runInOneTerm(String namePrefix, Scenario scenario) throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    HostStalls.repeatAfterStall(
        HostStallMonitor.MIN_STALL_TIME,
        () -> catchElection(namePrefix + attemptCount.incrementAndGet(), scenario),
        election -> assertThat(election).as("an unplanned election").isEmpty());
  }

  static Optional<UnplannedElectionException> catchElection(String name, Scenario scenario)
      throws Exception {
    try {
      scenario.runAttempt(name);
      return Optional.empty();
    } catch (UnplannedElectionException e) {
      if (!Stream.of(e.getSuppressed()).allMatch(UnplannedElectionException.class::isInstance)) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  /** Call it only after the assertions that must also hold across an election. */
  static <T> void requireSameTerms(T oldTerms, T newTerms) {
    if (!oldTerms.equals(newTerms)) {
      throw new UnplannedElectionException(
          "The terms changed from " + oldTerms + " to " + newTerms);
    }
  }
}
