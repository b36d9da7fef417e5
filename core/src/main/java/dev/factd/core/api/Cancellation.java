package dev.factd.core.api;

/** Tells whether a request's deadline has passed or its caller has disconnected. Thread-safe. */
@FunctionalInterface
public interface Cancellation {
  Cancellation NONE = () -> false;

  /** Once it has returned true, it always does. */
  boolean isCancelled();
}
