package dev.factd.core.root;

/**
 * Decides when a node that has started has applied the expiries that fell due while the cluster was
 * stopped. Until then it neither passes nor answers a barrier. Runs on the node loop.
 */
final class StartupExpiry {
  private static final long UNKNOWN = -1;

  private final EvidenceTable table;
  private long lastEntryTerm = UNKNOWN;
  private long lastEntryRevision;

  // The last revision that the node had received when its replica caught up.
  private long caughtUpRevision;

  // A revision of a leader that ran after this node had started. Its stamp includes any downtime.
  private long currentRevision = UNKNOWN;

  private long dueMillis = Long.MAX_VALUE;
  private boolean isComplete;

  StartupExpiry(EvidenceTable table) {
    this.table = table;
  }

  void onEntryCommitted(long revision, long term) {
    lastEntryRevision = revision;
    lastEntryTerm = term;
  }

  void onCaughtUp(long receivedRevision) {
    caughtUpRevision = receivedRevision;
  }

  /** If not, the node's last entry may predate a stop of the whole cluster. */
  boolean isClockCurrent() {
    return currentRevision != UNKNOWN;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Requires that the root replica has caught up. {@code votingTerm} is its present term. */
  void advance(long votingTerm) {
    if (!isClockCurrent() && lastEntryTerm == votingTerm) {
      currentRevision = lastEntryRevision;
    }
    EvidenceRows rows = table.getRows();
    if (isComplete() || rows.lacksValues || table.getRevision() < caughtUpRevision) {
      return;
    }
    if (rows.deadlines.isEmpty()) {
      isComplete = true;
    } else if (isClockCurrent() && table.getRevision() >= currentRevision) {
      dueMillis = Math.min(dueMillis, table.getClockMillis());
      isComplete = !rows.deadlines.mayHaveDeadlineThrough(dueMillis);
    }
  }
}
