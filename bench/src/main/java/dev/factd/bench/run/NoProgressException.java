package dev.factd.bench.run;

/** The cluster stopped making progress before it reached the expected state. */
final class NoProgressException extends Exception {
  private static final long serialVersionUID = 1;

  NoProgressException(String message) {
    super(message);
  }
}
