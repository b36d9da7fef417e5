package dev.factd.core.admission;

/**
 * Spaces the periodic scans of a collection in proportion to its size, so that they take a few
 * percent of a thread at any backlog. Not thread-safe.
 */
public final class ScanPacer {
  private static final long INTERVAL_NANOS_PER_ITEM = 1_000;

  private long scanNanos;

  public ScanPacer(long now) {
    scanNanos = now;
  }

  /** Returns whether the caller must scan its {@code itemCount} items now. */
  public boolean tryStartScan(int itemCount, long now) {
    if (now - scanNanos < itemCount * INTERVAL_NANOS_PER_ITEM) {
      return false;
    }
    scanNanos = now;
    return true;
  }
}
