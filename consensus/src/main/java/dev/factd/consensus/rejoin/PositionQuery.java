package dev.factd.consensus.rejoin;

import java.util.Set;

/**
 * Asks a replica for its state.
 *
 * @param id differs from that of every query that the sender sent before its restart
 * @param nodesToFence the voters that the sender cannot reach; the receiver fences them first
 */
public record PositionQuery(long id, Set<Integer> nodesToFence) {}
