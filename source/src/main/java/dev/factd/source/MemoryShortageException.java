package dev.factd.source;

/** The nodes have refused a write for lack of memory. The {@link FencedWriter} remains usable. */
final class MemoryShortageException extends RuntimeException {
  MemoryShortageException(Throwable refusal) {
    super(refusal.getMessage(), refusal);
  }
}
