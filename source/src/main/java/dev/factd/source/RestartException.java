package dev.factd.source;

/** Ends a {@link SourceSession}. The next one starts from what factd has stored. */
final class RestartException extends RuntimeException {
  private final boolean needsSnapshot;

  RestartException(String message, boolean needsSnapshot) {
    super(message);
    this.needsSnapshot = needsSnapshot;
  }

  boolean needsSnapshot() {
    return needsSnapshot;
  }
}
