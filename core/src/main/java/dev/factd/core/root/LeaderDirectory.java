package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader of each group and the health of each node, from heartbeats. It only guides routing.
 * Runs on the node loop; any thread may call {@link #getLeaderId} and {@link #getLeadership}.
 */
public final class LeaderDirectory {
  public static final int ROOT_GROUP = 0;
  public static final int NO_LEADER = -1;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Leader(int nodeId, Leadership leadership) {}

  private static final class Peer {
    long heardNanos;
    long readySinceNanos;
    boolean isReady;
    boolean skipsReservedIndexes;
  }

  private final EventLoop loop;
  private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final List<IntConsumer> listeners = new ArrayList<>();

  public LeaderDirectory(EventLoop loop) {
    this.loop = loop;
  }

  public static int getGroupId(int shard) {
    return shard + 1;
  }

  public static int getShard(int groupId) {
    return groupId - 1;
  }

  /** {@code listener} gets the id of each group that has a new leader or term. */
  public void addListener(IntConsumer listener) {
    listeners.add(listener);
  }

  public int getLeaderId(int groupId) {
    Leader leader = leaders.get(groupId);
    return leader == null ? NO_LEADER : leader.nodeId();
  }

  public @Nullable Leadership getLeadership(int groupId) {
    Leader leader = leaders.get(groupId);
    return leader == null ? null : leader.leadership();
  }

  /** Returns how long the node has been ready without interruption, or -1. */
  public long getReadyNanos(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null || !peer.isReady ? -1 : loop.getNanoTime() - peer.readySinceNanos;
  }

  /** False while a node of 0.1.0 runs, whose reads and notices could have a reserved index. */
  boolean mayReserveIndex() {
    return peers.values().stream().allMatch(peer -> peer.skipsReservedIndexes);
  }

  public void recordHeartbeat(int nodeId, Heartbeat heartbeat) {
    Peer peer = peers.computeIfAbsent(nodeId, _ -> new Peer());
    peer.heardNanos = loop.getNanoTime();
    if (!peer.isReady) {
      peer.readySinceNanos = peer.heardNanos;
    }
    peer.isReady = heartbeat.getIsReady();
    peer.skipsReservedIndexes = heartbeat.getSkipsReservedIndexes();
    List<Integer> ledGroups =
        heartbeat.getLeadershipsList().stream().map(Leadership::getGroupId).toList();
    leaders
        .values()
        .removeIf(
            leader ->
                leader.nodeId() == nodeId && !ledGroups.contains(leader.leadership().getGroupId()));
    for (Leadership leadership : heartbeat.getLeadershipsList()) {
      Leadership known = getLeadership(leadership.getGroupId());
      if (known == null || leadership.getTerm() >= known.getTerm()) {
        leaders.put(leadership.getGroupId(), new Leader(nodeId, leadership));
      }
      if (known == null || leadership.getTerm() > known.getTerm()) {
        listeners.forEach(listener -> listener.accept(leadership.getGroupId()));
      }
    }
  }

  /** Forgets the claims of silent nodes. */
  public void tick() {
    long now = loop.getNanoTime();
    if (peers.values().removeIf(peer -> now - peer.heardNanos > TIMEOUT_NANOS)) {
      leaders.values().removeIf(leader -> !peers.containsKey(leader.nodeId()));
    }
  }
}
