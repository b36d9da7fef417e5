package dev.factd.consensus.rejoin;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.List;
import java.util.Set;

/**
 * Answers a {@link PositionQuery}.
 *
 * @param isEmpty whether the sender's storage is new, and has not yet taken part in the group
 * @param isRestored whether {@code state} covers all that the sender did before its last restart
 * @param isLogOlder whether {@code state} has the known members' position, which the log lacks
 * @param awaitsAdmission whether the sender has not been restored since its data directory was new
 * @param fencedNodes the nodes whose requests the sender refuses
 * @param committed the newest entry that the sender knows to be committed. Its log may lack it.
 */
public record PositionReply(
    long queryId,
    ReplicaState state,
    boolean isEmpty,
    boolean isRestored,
    boolean isLogOlder,
    boolean awaitsAdmission,
    Set<Integer> fencedNodes,
    LogPosition committed) {
  /** Returns the reply of a node that has set its replica aside, and counts as a lost disk. */
  public static PositionReply createEmpty(long queryId) {
    Membership membership = new Membership(new Members(List.of(), List.of()), List.of());
    ReplicaState state = new ReplicaState(0, false, LogPosition.EMPTY, membership, Set.of());
    return new PositionReply(
        queryId, state, true, false, false, false, Set.of(), LogPosition.EMPTY);
  }
}
