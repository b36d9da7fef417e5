package dev.factd.consensus.rejoin;

import dev.factd.consensus.LogPosition;

/**
 * The Raft state of a replica at one instant.
 *
 * @param isLeaderOrCandidate whether it may be counting votes or acknowledgements in {@code term}
 * @param lastEntry its last entry, including entries that are not yet on disk
 */
public record ReplicaState(
    long term, boolean isLeaderOrCandidate, LogPosition lastEntry, Membership membership) {
  /** Returns whether the replica has neither voted nor stored an entry. */
  boolean isEmpty() {
    return term == 0 && lastEntry.equals(LogPosition.EMPTY);
  }
}
