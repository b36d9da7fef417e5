package dev.factd.sink;

/** Ends the term and the group membership of an instance, which then joins the election again. */
final class RestartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RestartException(String message) {
    super(message);
  }
}
