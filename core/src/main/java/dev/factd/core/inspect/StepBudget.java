package dev.factd.core.inspect;

/** Counts the closure entries that one task of the shard loop has searched. */
final class StepBudget {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final long maxCount;
  private long spentCount;

  StepBudget() {
    this(MAX_ENTRY_COUNT);
  }

  private StepBudget(long maxCount) {
    this.maxCount = maxCount;
  }

  static StepBudget createUnlimited() {
    return new StepBudget(Long.MAX_VALUE);
  }

  void startStep() {
    spentCount = 0;
  }

  void addCost(long entryCount) {
    spentCount += entryCount;
  }

  long getSpentCount() {
    return spentCount;
  }

  boolean isExhausted() {
    return spentCount >= maxCount;
  }
}
