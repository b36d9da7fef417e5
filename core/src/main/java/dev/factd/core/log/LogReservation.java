package dev.factd.core.log;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordView;
import dev.factd.core.wire.FactAnnotations;

/**
 * The permission to write facts to a {@link LeaderLog} during one step of the shard loop. There is
 * no other way to write one, so each writer either handles a full log or names its own limit.
 */
public final class LogReservation {
  /** What bounds the bytes that a writer adds to a full log. */
  public enum OtherLimit {
    /** The lease has reserved the heap for its result, and none starts while the log is full. */
    LEASE,
    /**
     * The step has a bounded size, and the next one waits for capacity or for this one to apply.
     */
    STEP,
    /** An answer depends on one write for each row of the root log, which has been admitted. */
    ROOT_ROW
  }

  private static final int FIRST_WITHDRAWAL_FEATURE_LEVEL = 1;

  private final LeaderLog log;
  private final long term;
  private final FactStore store;
  private final PendingWrites pendingWrites;
  private final NoticeBatcher notices;

  LogReservation(
      LeaderLog log,
      long term,
      FactStore store,
      PendingWrites pendingWrites,
      NoticeBatcher notices) {
    this.log = log;
    this.term = term;
    this.store = store;
    this.pendingWrites = pendingWrites;
    this.notices = notices;
  }

  /**
   * Replaces {@code latest} by a commit with the version {@link LeaderLog#getNextVersion}, and its
   * notice.
   */
  public void writeCommit(RecordView latest, RecordView commit) {
    log.openEntry();
    pendingWrites.putCommit(latest, commit);
    notices.addCommit(commit);
    log.onWrite(commit.getHash());
  }

  /** Writes a definition or a stale mark, which has no notice. */
  public void writeFact(RecordView record) {
    writeRecord(record, true);
  }

  /** Replaces the annotations of {@code latest}, which must be stale, and gives it a stale mark. */
  public void writeAnnotations(FactRecord latest, FactAnnotations annotations) {
    writeRecord(
        latest.withAnnotations(annotations), pendingWrites.hasStatusChange(latest.getHash()));
  }

  /** Deletes a fact, with a notice of the root log's {@code revision}. */
  public void deleteFact(RecordView latest, long revision) {
    log.openEntry();
    pendingWrites.deleteFact(latest.getHash());
    notices.addDelete(latest, revision);
    log.onWrite(latest.getHash());
  }

  private void writeRecord(RecordView record, boolean changesStatus) {
    log.openEntry();
    pendingWrites.putFact(record, changesStatus);
    log.onWrite(record.getHash());
  }

  /**
   * Call whenever a fact fails. The first failure after a commit logs a withdrawal, with a new
   * version and a notice, and returns true. Only a stale commit is withdrawn, so a replica that
   * lacks the withdrawal finds its own copy stale after a barrier, and never answers VALID.
   *
   * @param revision the present revision of the evidence table
   */
  public boolean withdrawFact(long hash, long revision, int featureLevel) {
    FactRecord record = pendingWrites.getLatest(hash);
    if (record == null || !mayBeCached(record) || store.isCurrent(record)) {
      return false;
    }
    if (record.isWithdrawn() && featureLevel >= FIRST_WITHDRAWAL_FEATURE_LEVEL) {
      record = record.withFirstWithdrawalVersion();
    }
    FactRecord withdrawn = record.withWithdrawal(notices.getNextVersion());
    writeRecord(withdrawn, true);
    notices.addWithdrawal(withdrawn, revision);
    return true;
  }

  /** Whether a subscriber may hold a value of the fact, also from a commit that a recovery lost. */
  private boolean mayBeCached(FactRecord record) {
    if (record.isWithdrawn()) {
      // An epoch raises both counters, and ordinary commits raise only the versions.
      long publicTerm = term + store.getSplitState().termOffset();
      return RecoveryEpoch.isBetween(
          record.getVersion(), Math.min(publicTerm, notices.getNextVersion()));
    }
    // The key may have had a commit before its present definition.
    return record.isCommitted() || store.getRecoveryEpoch() > 0;
  }
}
