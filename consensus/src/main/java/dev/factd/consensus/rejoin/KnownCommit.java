package dev.factd.consensus.rejoin;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;

/**
 * The newest entry that a replica knows to be committed, whether or not its log has it. Only an
 * operator's recovery may continue from a log without that entry.
 */
final class KnownCommit {
  private LogPosition position = LogPosition.EMPTY;

  /** Ignores the entries that start an epoch, and its snapshot, which one disk alone may have. */
  void recordCommit(LogPosition committed) {
    if (!RecoveryEpoch.isDue(committed) && committed.index() != committed.term()) {
      position = LogPosition.max(position, committed);
    }
  }

  /** Returns the entry that a leader after {@code term} must have, which no recovery requires. */
  LogPosition getRequiredPosition(long term) {
    return RecoveryEpoch.isBetween(position.term(), term) ? LogPosition.EMPTY : position;
  }
}
