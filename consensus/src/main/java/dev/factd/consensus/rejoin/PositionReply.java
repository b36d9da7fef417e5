package dev.factd.consensus.rejoin;

import java.util.Set;

/**
 * Answers a {@link PositionQuery}.
 *
 * @param isRestored whether {@code state} covers all that the sender did before its last restart
 * @param fencedNodes the nodes whose requests the sender refuses
 */
public record PositionReply(
    long queryId, ReplicaState state, boolean isRestored, Set<Integer> fencedNodes) {}
