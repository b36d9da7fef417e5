package dev.factd.consensus.rejoin;

import java.util.Set;

/**
 * Answers a {@link PositionQuery}.
 *
 * @param isEmpty whether the sender's storage is new, and has not yet taken part in the group
 * @param isRestored whether {@code state} covers all that the sender did before its last restart
 * @param isLogOlder whether {@code state} has the known members' position, which the log lacks
 * @param awaitsAdmission whether the sender has not been restored since its data directory was new
 * @param fencedNodes the nodes whose requests the sender refuses
 */
public record PositionReply(
    long queryId,
    ReplicaState state,
    boolean isEmpty,
    boolean isRestored,
    boolean isLogOlder,
    boolean awaitsAdmission,
    Set<Integer> fencedNodes) {}
