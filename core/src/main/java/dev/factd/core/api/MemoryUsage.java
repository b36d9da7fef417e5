package dev.factd.core.api;

/**
 * The use of one of the process's memory limits.
 *
 * @param limitName names the limit for an operator
 */
public record MemoryUsage(Kind kind, String limitName, long usedBytes, long limitBytes) {
  /** The memory that counts toward a limit. */
  public enum Kind {
    HEAP,
    OFF_HEAP,
    TOTAL
  }

  /** Returns the used share of the limit after these changes, which may be negative. */
  public double computeUtilization(long addedHeapBytes, long addedOffHeapBytes) {
    long addedBytes =
        (kind == Kind.OFF_HEAP ? 0 : addedHeapBytes) + (kind == Kind.HEAP ? 0 : addedOffHeapBytes);
    return (double) (usedBytes + addedBytes) / limitBytes;
  }
}
