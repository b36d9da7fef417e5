package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.placement.NodeHealth;
import dev.factd.core.root.LeaderDirectory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Grades nodes by how long they have been silent. Runs on the node loop of every node. */
final class FailureDetector {
  private static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final long deadNodeTimeoutNanos;
  private final Map<Integer, Long> silenceStartNanos = new HashMap<>();

  FailureDetector(EventLoop loop, LeaderDirectory directory, long deadNodeTimeoutMillis) {
    this.loop = loop;
    this.directory = directory;
    this.deadNodeTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(deadNodeTimeoutMillis);
  }

  void recordHeartbeat(int nodeId) {
    silenceStartNanos.put(nodeId, loop.getNanoTime());
  }

  /** Restarts all timeouts. Silence proves nothing while this node is on the minority side. */
  void resetTimeouts() {
    silenceStartNanos.clear();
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
    return silenceNanos > UNREACHABLE_NANOS ? NodeHealth.UNREACHABLE : NodeHealth.UNREADY;
  }
}
