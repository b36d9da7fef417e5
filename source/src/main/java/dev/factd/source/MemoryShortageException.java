package dev.factd.source;

/** The nodes have refused a write for lack of memory. The {@link FencedWriter} remains usable. */
final class MemoryShortageException extends RuntimeException {
  private final boolean needsSnapshot;

  MemoryShortageException(Throwable refusal, boolean needsSnapshot) {
    super(refusal.getMessage(), refusal);
    this.needsSnapshot = needsSnapshot;
  }

  boolean needsSnapshot() {
    return needsSnapshot;
  }
}
