package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An operator who repeats 'factd node trust-disks' after a power cycle, while nodes restart. */
final class TrustCommand {
  private static final long TIMEOUT_NANOS = 40 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final List<Integer> runningIds;
  private final long earlierEpoch;
  private int remainingRestartCount;

  TrustCommand(
      SimulatedCluster cluster, ClientTransport transport, Collection<Integer> runningIds) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.runningIds = List.copyOf(runningIds);
    earlierEpoch = cluster.getConsensus().beginLossOfEntries();
    remainingRestartCount = scheduler.drawElement(List.of(0, 0, 1, 3));
  }

  /**
   * Returns whether the root group has started an epoch. It does not if no group waits.
   *
   * @param mustServe whether every shard must then serve, although the missing nodes stay down
   */
  boolean run(boolean mustServe) {
    repeatUntil(() -> hasEpoch() || (remainingRestartCount == 0 && isServing()));
    if (mustServe) {
      CLUSTER_CONVERGES.checkProgress(
          repeatUntil(this::isServing),
          () -> "trust-disks does not end every wait: " + fetchStatuses());
    }
    return hasEpoch();
  }

  private boolean repeatUntil(BooleanSupplier condition) {
    long endNanos = scheduler.getTimeNanos() + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getTimeNanos() > endNanos) {
        return false;
      }
      transport.sendCall(
          scheduler.drawElement(runningIds),
          api -> api.trustDisks(TrustDisksRequest.getDefaultInstance()).handle((_, _) -> true),
          _ -> {});
      scheduler.runFor(scheduler.drawLogUniform(100 * MILLISECOND, 8 * SECOND));
      if (remainingRestartCount > 0 && scheduler.drawBoolean(0.3)) {
        remainingRestartCount--;
        int nodeId = scheduler.drawElement(runningIds);
        cluster.crashNode(nodeId);
        cluster.startNode(nodeId);
        endNanos = scheduler.getTimeNanos() + TIMEOUT_NANOS;
      }
    }
    return true;
  }

  private boolean hasEpoch() {
    return runningIds.stream()
        .anyMatch(id -> cluster.getNode(id).getApi().getRecoveryEpoch() >= earlierEpoch);
  }

  private boolean isServing() {
    List<NodeStatus> statuses = fetchStatuses();
    return statuses.size() == runningIds.size()
        && statuses.stream()
            .allMatch(
                status ->
                    status.getIsReady()
                        && status.getTopology().getShardsList().stream()
                            .allMatch(ShardInfo::hasLeader));
  }

  private List<NodeStatus> fetchStatuses() {
    List<NodeStatus> statuses = new ArrayList<>();
    runningIds.forEach(id -> transport.sendCall(id, api -> api.getStatus(), statuses::add));
    scheduler.runUntil(() -> statuses.size() == runningIds.size(), SECOND);
    return statuses;
  }
}
