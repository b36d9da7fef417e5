package dev.factd.consensus.replica;

import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.Rejoin;
import java.util.Set;

/**
 * Connects a replica to those of its group on other nodes. Any message may be lost, duplicated or
 * reordered. Calls come from the replica's loop, and must neither block nor call the replica.
 */
public interface ReplicaNetwork {
  void sendMessage(int nodeId, RaftMessage message);

  void sendQuery(int nodeId, PositionQuery query);

  void sendReply(int nodeId, PositionReply reply);

  /** Returns the longest round trip to another of {@code nodeIds}, or 0 if none is known. */
  long getRoundTripNanos(Set<Integer> nodeIds);

  /** Returns false while entries to a node, or their acknowledgements, have no connection. */
  default boolean canCarryEntries(int nodeId) {
    return true;
  }

  /** Returns the factor by which a restarted replica prolongs the interval of its queries. */
  default int getQueryIntervalFactor() {
    return 1;
  }

  /** See {@link RaftCore#setCatchUpBytes}. The replicas of a node share its memory. */
  default long getCatchUpBytes() {
    return Long.MAX_VALUE;
  }

  /** See {@link Rejoin.Host#isIncarnationStoredBy}. */
  boolean isIncarnationStoredBy(int nodeId);

  /** See {@link Rejoin.Host#getFenceCount}. */
  long getFenceCount();

  /** See {@link Rejoin.Host#finalizeIncarnation}. */
  void finalizeIncarnation();
}
