package dev.factd.systemtests.scenarios;

/** A Raft term changed although the test injected no node fault, so the leases have ended. */
final class UnplannedElectionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnplannedElectionException(String message) {
    super(message);
  }
}
