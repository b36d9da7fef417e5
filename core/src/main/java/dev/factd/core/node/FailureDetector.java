package dev.factd.core.node;

import com.google.common.collect.Sets;
import dev.factd.core.api.EventLoop;
import dev.factd.core.placement.DemotionPolicy;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.NodeHealth;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Grades nodes by how long they have been silent. Runs on the node loop of every node. */
final class FailureDetector {
  private static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(7);

  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final long deadNodeTimeoutNanos;
  private final Map<Integer, Long> silenceStartNanos = new HashMap<>();

  /** The nodes whose last heartbeat had is_serving. */
  private final Set<Integer> servingNodeIds = new HashSet<>();

  FailureDetector(EventLoop loop, LeaderDirectory directory, long deadNodeTimeoutMillis) {
    this.loop = loop;
    this.directory = directory;
    this.deadNodeTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(deadNodeTimeoutMillis);
  }

  void recordHeartbeat(int nodeId, boolean isServing) {
    if (isServing) {
      servingNodeIds.add(nodeId);
    } else {
      servingNodeIds.remove(nodeId);
    }
    silenceStartNanos.put(nodeId, loop.getNanoTime());
  }

  /** Restarts all timeouts. Silence proves nothing while this node is on the minority side. */
  void resetTimeouts() {
    silenceStartNanos.clear();
    servingNodeIds.clear();
  }

  DemotionPolicy createDemotionPolicy(ClusterLayout layout) {
    Set<Integer> silentIds =
        Layouts.listNodeIds(layout).stream()
            .filter(id -> getHealth(id).isSilent())
            .collect(Collectors.toSet());
    return new DemotionPolicy(
        layout.getReplicaCount(),
        silentIds,
        Sets.difference(servingNodeIds, silentIds).immutableCopy());
  }

  NodeHealth getHealth(int nodeId) {
    long now = loop.getNanoTime();
    long silenceNanos = now - silenceStartNanos.computeIfAbsent(nodeId, _ -> now);
    if (directory.getReadyNanos(nodeId) >= 0) {
      return NodeHealth.READY;
    }
    if (silenceNanos > deadNodeTimeoutNanos) {
      return NodeHealth.DEAD;
    }
    return silenceNanos > Math.min(UNREACHABLE_NANOS, deadNodeTimeoutNanos / 2)
        ? NodeHealth.UNREACHABLE
        : NodeHealth.UNREADY;
  }
}
