package dev.factd.core.repair;

import dev.factd.core.log.LeaderLog;

/**
 * Logs the revision through which all stale facts have been repaired or marked, so that no replica
 * searches for the dependents of those changes. It takes a checkpoint, and waits until the facts
 * that were stale then are gone. See journal/election-scan.md.
 */
final class RepairWatermark {
  /** The end of a larger storm is worth a log entry of its own. */
  private static final int MIN_STORM_SIZE = 1024;

  private final LeaderLog log;
  private int unmarkedCount;
  private long stormSize;

  private long checkpointNanos;
  private long checkpointRevision;
  private int remainingCount;
  private boolean endsStorm;
  private long repairedRevision;
  private long loggedRevision;

  RepairWatermark(LeaderLog log) {
    this.log = log;
  }

  /**
   * Counts the tasks and rows of the facts that no replica knows to be stale from their records.
   * {@code delta} is 1, -1 or, for another fact, 0.
   */
  void countUnmarkedFact(long staleNanos, int delta) {
    unmarkedCount += delta;
    stormSize = Math.max(stormSize, unmarkedCount);
    if (checkpointRevision > 0 && staleNanos - checkpointNanos <= 0) {
      remainingCount += delta;
    }
  }

  /** Call while an entry is open anyway. */
  void logRevision() {
    if (repairedRevision > loggedRevision) {
      loggedRevision = repairedRevision;
      log.openEntry().recordRepairedRevision(repairedRevision);
    }
  }

  /** Every fact that is stale at {@code processedRevision} must have a task or a row. */
  void advance(long processedRevision, long now) {
    if (remainingCount > 0 || processedRevision <= 0) {
      return;
    }
    repairedRevision = checkpointRevision;
    if (endsStorm) {
      logRevision();
    }
    endsStorm = unmarkedCount == 0 && stormSize >= MIN_STORM_SIZE;
    stormSize = unmarkedCount == 0 ? 0 : stormSize;
    checkpointNanos = now;
    checkpointRevision = processedRevision;
    remainingCount = unmarkedCount;
  }
}
