package dev.factd.checker.history;

/**
 * Divides the fact ids among {@code partitionCount} checkers. Ranges of consecutive ids go to the
 * partitions in turn, so each gets its share of every family, and neighbors keep their common
 * inputs.
 */
public record Partitioning(int factCount, int partitionCount, int rangeSize) {
  private static final int MIN_RANGES_PER_PARTITION = 256;
  private static final int MAX_RANGE_SIZE = 1 << 16;

  public static Partitioning create(int factCount, int partitionCount) {
    int rangeSize = factCount / partitionCount / MIN_RANGES_PER_PARTITION;
    return new Partitioning(factCount, partitionCount, Math.clamp(rangeSize, 1, MAX_RANGE_SIZE));
  }

  public int getRangeCount() {
    return Math.ceilDiv(factCount, rangeSize);
  }

  public int getRange(int fact) {
    return fact / rangeSize;
  }

  public int getFirstFact(int range) {
    return range * rangeSize;
  }

  public int getEndFact(int range) {
    return (int) Math.min(factCount, (range + 1L) * rangeSize);
  }

  public int getRangeOwner(int range) {
    return range % partitionCount;
  }

  /** Returns the fact's index among the facts of its partition. */
  public int getLocalIndex(int fact) {
    return getRange(fact) / partitionCount * rangeSize + fact % rangeSize;
  }

  /** Returns a bound above every local index. */
  public int getLocalIndexLimit() {
    return Math.ceilDiv(getRangeCount(), partitionCount) * rangeSize;
  }
}
