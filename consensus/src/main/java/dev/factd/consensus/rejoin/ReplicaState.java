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
  /**
   * Returns whether the replica has neither stored an entry nor adopted a term from other voters.
   * The only voter of a group may raise its term by itself.
   */
  boolean isEmpty() {
    return lastEntry.equals(LogPosition.EMPTY)
        && (term == 0 || membership.listAllVoters().size() == 1);
  }
}
