package dev.factd.core.health;

import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.HeartbeatBatch;
import dev.factd.core.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * Spreads every node's newest heartbeat with a bounded number of messages for each node. In a small
 * cluster, a node sends its heartbeat to all others. In a larger one, it sends all recent
 * heartbeats to a few random nodes. Runs on the node loop.
 */
public final class HeartbeatGossip {
  static final int FANOUT = 8;

  /** A heartbeat is forwarded in this many rounds. Its node then counts as silent. */
  private static final int MAX_AGE_ROUNDS = 8;

  private record Entry(Heartbeat heartbeat, long receivedRound) {}

  private final int nodeId;
  private final long incarnation;
  private final SplittableRandom random;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final Map<Integer, Entry> entries = new HashMap<>();
  private long sequence;
  private long round;

  public HeartbeatGossip(int nodeId, long randomSeed, BiConsumer<Integer, PeerMessage> sender) {
    this.nodeId = nodeId;
    this.random = new SplittableRandom(randomSeed);
    this.incarnation = random.nextLong();
    this.sender = sender;
  }

  /** Returns a message with {@code heartbeat}, as the newest one of this node. */
  public PeerMessage createMessage(Heartbeat.Builder heartbeat) {
    return PeerMessage.newBuilder()
        .setHeartbeat(
            heartbeat.setNodeId(nodeId).setIncarnation(incarnation).setSequence(++sequence))
        .build();
  }

  /**
   * Sends {@code message}, from {@link #createMessage}, to this node and some of {@code nodeIds}.
   */
  public void runRound(PeerMessage message, List<Integer> nodeIds) {
    round++;
    List<Integer> liveIds = new ArrayList<>();
    List<Integer> silentIds = new ArrayList<>();
    HeartbeatBatch.Builder batch =
        HeartbeatBatch.newBuilder().addHeartbeats(message.getHeartbeat());
    for (int peerId : nodeIds) {
      Entry entry = entries.get(peerId);
      if (peerId == nodeId) {
        sender.accept(nodeId, message);
      } else if (entry != null && isRecent(entry)) {
        liveIds.add(peerId);
        batch.addHeartbeats(entry.heartbeat);
      } else {
        silentIds.add(peerId);
      }
    }
    sendToSample(silentIds, message);
    sendToSample(
        liveIds,
        liveIds.size() <= FANOUT
            ? message
            : PeerMessage.newBuilder().setHeartbeatBatch(batch).build());
  }

  private void sendToSample(List<Integer> nodeIds, PeerMessage message) {
    for (int index = 0; index < Math.min(FANOUT, nodeIds.size()); index++) {
      Collections.swap(nodeIds, index, random.nextInt(index, nodeIds.size()));
      sender.accept(nodeIds.get(index), message);
    }
  }

  /** Returns whether {@code heartbeat} is the newest of its node so far, and then stores it. */
  public boolean acceptHeartbeat(int senderId, Heartbeat heartbeat) {
    Entry known = entries.get(heartbeat.getNodeId());
    // Incarnations have no order, so a forwarded one replaces another only when that is silent.
    boolean isNewest =
        known == null
            || (heartbeat.getIncarnation() == known.heartbeat.getIncarnation()
                ? heartbeat.getSequence() > known.heartbeat.getSequence()
                : senderId == heartbeat.getNodeId() || !isRecent(known));
    if (isNewest) {
      entries.put(heartbeat.getNodeId(), new Entry(heartbeat, round));
    }
    return isNewest;
  }

  private boolean isRecent(Entry entry) {
    return round - entry.receivedRound <= MAX_AGE_ROUNDS;
  }
}
