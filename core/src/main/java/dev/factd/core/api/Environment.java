package dev.factd.core.api;

import dev.factd.consensus.ConsensusFactory;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.NodeInfo;
import java.util.List;

/** Everything outside the state machines of a node. The server and the simulation implement it. */
public interface Environment {
  /** Returns the loop that owns the evidence table, the barrier and request routing. */
  EventLoop getNodeLoop();

  /** Returns the loop that owns a shard's replica. Shards may share a loop. */
  EventLoop getShardLoop(int shard);

  ConsensusFactory getConsensusFactory();

  /**
   * Sends a message to another node's {@link NodeApi#receiveMessage}, from any thread, without
   * blocking. Messages may be lost, delayed, reordered or duplicated. Barrier messages ({@link
   * PeerMessage#hasSync}) must not queue behind the others.
   */
  void sendMessage(int nodeId, PeerMessage message);

  /** Reports the addresses of all nodes whenever they change. */
  void updatePeers(List<NodeInfo> nodes);

  /** Creates an empty log. A shard has two while it loads a snapshot. Any thread may call this. */
  NoticeLog createNoticeLog(int shard);

  /** Returns a seed that differs between runs of the node. */
  long getRandomSeed();
}
