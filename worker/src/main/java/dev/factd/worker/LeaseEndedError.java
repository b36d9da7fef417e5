package dev.factd.worker;

import dev.factd.protocol.Outcome;

/**
 * Stops a function whose lease has ended. Let it propagate. Catching it changes nothing: later
 * reads throw it again, and the function's result is discarded.
 */
public final class LeaseEndedError extends Error {
  private static final long serialVersionUID = 1;

  LeaseEndedError(Outcome outcome) {
    super("the lease ended with " + outcome, null, false, false);
  }
}
