package dev.factd.core.root;

import com.google.common.collect.Lists;
import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.HealthReport;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.protocol.Degradation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    Heartbeat heartbeat = Heartbeat.getDefaultInstance();
    long lastHeartbeatNanos;
    long readySinceNanos;
    long healthySinceNanos;

    boolean isHealthy() {
      return heartbeat.getIsReady()
          && heartbeat.getHealth().getDegradation() == Degradation.DEGRADATION_NONE;
    }
  }

  private final EventLoop loop;
  private final Map<Integer, Leader> leaders = new ConcurrentHashMap<>();
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final List<IntConsumer> listeners = new ArrayList<>();
  private long changeCount;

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

  /** Returns a number that grows whenever the result of {@link #getLeadership} may have changed. */
  public long getChangeCount() {
    return changeCount;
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
    return peer == null || !peer.heartbeat.getIsReady()
        ? -1
        : loop.getNanoTime() - peer.readySinceNanos;
  }

  /** Returns how long the node has been ready and not degraded without interruption, or -1. */
  public long getHealthyNanos(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null || !peer.isHealthy() ? -1 : loop.getNanoTime() - peer.healthySinceNanos;
  }

  /** Returns the last heartbeat of {@code nodeId}, or the default instance if it is silent. */
  public Heartbeat getHeartbeat(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? Heartbeat.getDefaultInstance() : peer.heartbeat;
  }

  public int getLeadershipCount(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : peer.heartbeat.getLeadershipsCount();
  }

  /** Returns the nodes with a recent heartbeat, in ascending order. */
  public List<Integer> listLiveNodeIds() {
    return peers.keySet().stream().sorted().toList();
  }

  /** Returns the nodes that are degraded because they respond slowly, in ascending order. */
  public List<Integer> listSlowNodeIds() {
    return peers.entrySet().stream()
        .filter(
            peer ->
                peer.getValue().heartbeat.getHealth().getDegradation()
                    == Degradation.DEGRADATION_SLOW_RESPONSES)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns the reports of the ready nodes. */
  public List<HealthReport> listHealthReports() {
    return peers.values().stream()
        .map(peer -> peer.heartbeat)
        .filter(Heartbeat::getIsReady)
        .map(Heartbeat::getHealth)
        .toList();
  }

  public void recordHeartbeat(int nodeId, Heartbeat heartbeat) {
    Peer peer = peers.computeIfAbsent(nodeId, _ -> new Peer());
    peer.lastHeartbeatNanos = loop.getNanoTime();
    if (!peer.heartbeat.getIsReady()) {
      peer.readySinceNanos = peer.lastHeartbeatNanos;
    }
    if (!peer.isHealthy()) {
      peer.healthySinceNanos = peer.lastHeartbeatNanos;
    }
    Set<Integer> ledGroups =
        new HashSet<>(Lists.transform(heartbeat.getLeadershipsList(), Leadership::getGroupId));
    for (Leadership previous : peer.heartbeat.getLeadershipsList()) {
      if (!ledGroups.contains(previous.getGroupId())
          && getLeaderId(previous.getGroupId()) == nodeId) {
        leaders.remove(previous.getGroupId());
        changeCount++;
      }
    }
    peer.heartbeat = heartbeat;
    for (Leadership leadership : heartbeat.getLeadershipsList()) {
      Leadership known = getLeadership(leadership.getGroupId());
      if (known == null || leadership.getTerm() >= known.getTerm()) {
        leaders.put(leadership.getGroupId(), new Leader(nodeId, leadership));
        changeCount += leadership.equals(known) ? 0 : 1;
      }
      if (known == null || leadership.getTerm() > known.getTerm()) {
        listeners.forEach(listener -> listener.accept(leadership.getGroupId()));
      }
    }
  }

  /** Forgets the claims of silent nodes. */
  public void tick() {
    long now = loop.getNanoTime();
    if (peers.values().removeIf(peer -> now - peer.lastHeartbeatNanos > TIMEOUT_NANOS)) {
      leaders.values().removeIf(leader -> !peers.containsKey(leader.nodeId()));
      changeCount++;
    }
  }
}
