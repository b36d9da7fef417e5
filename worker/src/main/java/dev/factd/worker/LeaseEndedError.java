package dev.factd.worker;

/**
 * Stops a function whose lease has ended, or that runs again when an input has arrived. Let it
 * propagate. Catching it changes nothing: later reads throw it again, and the function's result is
 * discarded.
 */
public final class LeaseEndedError extends Error {
  private static final long serialVersionUID = 1;

  LeaseEndedError(String message) {
    super(message, null, false, false);
  }
}
