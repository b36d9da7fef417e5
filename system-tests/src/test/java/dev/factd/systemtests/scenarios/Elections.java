package dev.factd.systemtests.scenarios;

import java.util.stream.Stream;

/** Repeats scenarios that need one Raft term: a host that stalls for 250 ms starts an election. */
final class Elections {
  static final int MAX_ATTEMPT_COUNT = 5;

  interface Scenario {
    /** {@code name} is unique to the attempt, for its keys, functions and subscriptions. */
    void runAttempt(String name) throws Exception;
  }

  private Elections() {}

  /**
   * Runs {@code scenario} until an attempt ends without {@link UnplannedElectionException}. Any
   * other failure, also a suppressed one, ends the test.
   */
  static void runInOneTerm(String namePrefix, Scenario scenario) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        scenario.runAttempt(namePrefix + attempt);
        return;
      } catch (UnplannedElectionException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || !Stream.of(e.getSuppressed())
                .allMatch(UnplannedElectionException.class::isInstance)) {
          throw e;
        }
        System.err.println("Repeating " + namePrefix + attempt + ": " + e.getMessage());
      }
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
