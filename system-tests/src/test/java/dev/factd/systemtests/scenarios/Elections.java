package dev.factd.systemtests.scenarios;

import dev.factd.client.FactdException;
import dev.factd.testsupport.HostStalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Repeats scenarios that need one Raft term: a host that stalls for 250 ms starts an election. */
final class Elections {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  interface Scenario {
    /** {@code name} is unique to the attempt, for its keys, functions and subscriptions. */
    void runAttempt(String name) throws Exception;
  }

  private Elections() {}

  /**
   * Runs {@code scenario}, and repeats it after an {@link UnplannedElectionException} if the host
   * has stalled just before the election. Any other failure, also a suppressed one, ends the test.
   */
  static void runInOneTerm(TestCluster cluster, String namePrefix, Scenario scenario)
      throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    HostStalls.repeatAfterStalledElection(
        electionRecorder -> {
          AtomicReference<List<Long>> knownTerms = new AtomicReference<>(cluster.getTerms());
          Runnable pollTerms = () -> pollTerms(cluster, knownTerms, electionRecorder);
          try (BackgroundLoop _ = new BackgroundLoop(POLL_INTERVAL, pollTerms::run)) {
            return catchElection(namePrefix + attemptCount.incrementAndGet(), scenario);
          } finally {
            pollTerms.run();
          }
        });
  }

  private static void pollTerms(
      TestCluster cluster, AtomicReference<List<Long>> knownTerms, Runnable electionRecorder) {
    try {
      List<Long> terms = cluster.getTerms();
      if (!knownTerms.getAndSet(terms).equals(terms)) {
        electionRecorder.run();
      }
    } catch (FactdException _) {
      // A stall can time out a status request. The next poll sees the new term.
    }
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
