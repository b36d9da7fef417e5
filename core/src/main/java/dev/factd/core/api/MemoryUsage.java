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

  /** The length of a value varies a little from update to update, which is no growth. */
  public static boolean isGrowth(int previousBytes, int nextBytes) {
    return nextBytes > previousBytes + Math.max(64, previousBytes / 8);
  }
}
