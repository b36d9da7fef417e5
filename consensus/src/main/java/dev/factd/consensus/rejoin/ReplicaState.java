package dev.factd.consensus.rejoin;

import dev.factd.consensus.LogPosition;
import java.util.Set;

/**
 * The Raft state of a replica at one instant.
 *
 * @param isLeaderOrCandidate whether it may be counting votes or acknowledgements in {@code term}
 * @param lastEntry its last entry, including entries that are not yet on disk
 * @param earlierVoters the voters of earlier configurations whose replacement it has not applied
 */
public record ReplicaState(
    long term,
    boolean isLeaderOrCandidate,
    LogPosition lastEntry,
    Membership membership,
    Set<Integer> earlierVoters) {
  /** Returns whether the replica has neither voted nor stored an entry. */
  boolean isEmpty() {
    return term == 0 && lastEntry.equals(LogPosition.EMPTY);
  }
}
