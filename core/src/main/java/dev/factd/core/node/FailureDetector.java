package dev.factd.core.node;

import com.google.common.collect.Sets;
import dev.factd.core.api.EventLoop;
import dev.factd.core.placement.DemotionPolicy;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.NodeHealth;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Grades nodes by how long they have been silent. A node whose disk hangs, or that keeps failing to
 * start, answers no restarted replica, so it is silent in spite of its heartbeats. Runs on the node
 * loop of every node.
 */
final class FailureDetector {
  static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(7);
  private static final long UNRESPONSIVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One run of a node's process. */
  private static final class Run {
    long incarnation;
    long startNanos;
    boolean hasBeenReady;
    boolean isStopping;
    long diskWaitNanos;

    /** When a heartbeat last showed that the oldest disk operation had finished. */
    @Nullable Long diskProgressNanos;

    /** Whether the previous run ended before it was ready. */
    boolean followsFailedStart;
  }

  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final long deadNodeTimeoutNanos;
  private final Map<Integer, Long> silenceStartNanos = new HashMap<>();

  private final Map<Integer, Run> runs = new HashMap<>();

  /** The nodes whose last heartbeat had is_serving. */
  private final Set<Integer> servingNodeIds = new HashSet<>();

  private long lastTickNanos;

  FailureDetector(EventLoop loop, LeaderDirectory directory, long deadNodeTimeoutMillis) {
    this.loop = loop;
    lastTickNanos = loop.getNanoTime();
    this.directory = directory;
    this.deadNodeTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(deadNodeTimeoutMillis);
  }

  void recordHeartbeat(int nodeId, Heartbeat heartbeat) {
    if (heartbeat.getIsServing()) {
      servingNodeIds.add(nodeId);
    } else {
      servingNodeIds.remove(nodeId);
    }
    long nowNanos = loop.getNanoTime();
    Run run = recordRun(nodeId, heartbeat);
    if (run.hasBeenReady
        || !run.followsFailedStart
        || nowNanos - run.startNanos > getUnreachableTimeoutNanos()) {
      long diskWaitNanos = TimeUnit.MICROSECONDS.toNanos(heartbeat.getHealth().getDiskWaitMicros());
      silenceStartNanos.put(nodeId, nowNanos - diskWaitNanos);
      if (diskWaitNanos < run.diskWaitNanos) {
        run.diskProgressNanos = nowNanos;
      }
      run.diskWaitNanos = diskWaitNanos;
    }
  }

  private Run recordRun(int nodeId, Heartbeat heartbeat) {
    Run previous = runs.get(nodeId);
    Run run = previous;
    if (run == null || run.incarnation != heartbeat.getIncarnation()) {
      run = new Run();
      run.incarnation = heartbeat.getIncarnation();
      run.startNanos = loop.getNanoTime();
      run.followsFailedStart = previous != null && !previous.hasBeenReady;
      runs.put(nodeId, run);
    }
    run.hasBeenReady |= heartbeat.getIsReady();
    run.isStopping = heartbeat.getIsStopping();
    return run;
  }

  private long getUnreachableTimeoutNanos() {
    return Math.min(UNREACHABLE_NANOS, deadNodeTimeoutNanos / 2);
  }

  /**
   * Silence proves nothing while this node is on the minority side, so that time does not count.
   * Earlier silence does, or the short barrier timeouts of an overload would prevent every
   * demotion.
   */
  void tick(boolean isBarrierHealthy) {
    long nowNanos = loop.getNanoTime();
    long elapsedNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;
    if (isBarrierHealthy) {
      return;
    }
    // Running nodes get the time for a heartbeat once the barrier works again.
    long maxSilenceNanos = Math.max(0, getUnreachableTimeoutNanos() - UNRESPONSIVE_NANOS);
    silenceStartNanos.replaceAll(
        (_, startNanos) ->
            nowNanos - Math.clamp(nowNanos - startNanos - elapsedNanos, 0, maxSilenceNanos));
    servingNodeIds.clear();
    runs.clear();
  }

  /** {@code voterCount} is the intended number of voters of the groups that it is for. */
  DemotionPolicy createDemotionPolicy(ClusterLayout layout, int voterCount) {
    Set<Integer> silentIds =
        Layouts.listNodeIds(layout).stream()
            .filter(id -> getHealth(id).isSilent())
            .collect(Collectors.toSet());
    Set<Integer> unresponsiveIds =
        Layouts.listNodeIds(layout).stream()
            .filter(id -> silentIds.contains(id) || !isResponsive(id))
            .collect(Collectors.toSet());
    return new DemotionPolicy(
        voterCount,
        silentIds,
        unresponsiveIds,
        Sets.difference(servingNodeIds, silentIds).immutableCopy());
  }

  /** Returns whether the node has recently sent a heartbeat while its disk was not stalled. */
  boolean isResponsive(int nodeId) {
    long nowNanos = loop.getNanoTime();
    Run run = runs.get(nodeId);
    return nowNanos - silenceStartNanos.getOrDefault(nodeId, nowNanos) <= UNRESPONSIVE_NANOS
        || (run != null
            && run.diskProgressNanos != null
            && nowNanos - run.diskProgressNanos <= UNRESPONSIVE_NANOS);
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
    Run run = runs.get(nodeId);
    return silenceNanos > getUnreachableTimeoutNanos() || (run != null && run.isStopping)
        ? NodeHealth.UNREACHABLE
        : NodeHealth.UNREADY;
  }
}
