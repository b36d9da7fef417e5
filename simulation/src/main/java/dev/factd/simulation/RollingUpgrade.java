package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.core.placement.FeatureLevel;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Restarts one node at a time with a planned stop, on the next release or on the current one again,
 * and tries to finalize after each step. It waits for no readiness, so its restarts overlap the
 * other faults.
 */
final class RollingUpgrade {
  private static final int OLD_LEVEL = FeatureLevel.MAX_SUPPORTED;
  private static final int NEW_LEVEL = OLD_LEVEL + 1;
  private static final long HANDOVER_TIMEOUT_NANOS = 5 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final Set<Integer> everUpgradedIds = new HashSet<>();
  private boolean mayGoBack = true;
  private boolean isFinalized;
  private boolean isDone;

  RollingUpgrade(SimulatedCluster cluster, ClientTransport transport) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
  }

  void start() {
    cluster.setOutdatedBuildHandler(this::upgradeStoppedNode);
    scheduleStep();
  }

  void waitUntilDone(Convergence convergence) {
    mayGoBack = false;
    CLUSTER_CONVERGES.checkProgress(
        scheduler.runUntil(() -> isDone, 120 * SECOND), () -> "the upgrade is not finalized");
    cluster.installBuildEverywhere(NEW_LEVEL);
    convergence.waitUntilReady();
    convergence.waitUntilEmpty(
        CLUSTER_CONVERGES,
        "nodes lack the feature level",
        () ->
            convergence.fetchStatuses().stream()
                .filter(status -> status.getTopology().getFeatureLevel() != NEW_LEVEL)
                .toList());
  }

  private void scheduleStep() {
    scheduler.schedule(scheduler.drawLogUniform(20 * MILLISECOND, SECOND), this::runStep);
  }

  private void runStep() {
    List<Integer> oldIds = listNodeIds(OLD_LEVEL);
    List<Integer> newIds = listNodeIds(NEW_LEVEL);
    if (mayGoBack && !newIds.isEmpty() && scheduler.drawBoolean(0.25)) {
      restartNode(scheduler.drawElement(newIds), OLD_LEVEL);
    } else if (!oldIds.isEmpty()) {
      restartNode(scheduler.drawElement(oldIds), NEW_LEVEL);
    } else if (mayGoBack || !isFinalized) {
      scheduleStep();
    } else {
      isDone = true;
      return;
    }
    sendFinalizeRequest();
  }

  private List<Integer> listNodeIds(int maxFeatureLevel) {
    return cluster.getNodes().stream()
        .filter(node -> node.getMaxFeatureLevel() == maxFeatureLevel)
        .map(SimulatedNode::getNodeId)
        .toList();
  }

  private void restartNode(int nodeId, int maxFeatureLevel) {
    scheduler.trace(() -> "node " + nodeId + " changes to feature level " + maxFeatureLevel);
    SimulatedNode node = cluster.getNode(nodeId);
    CompletableFuture<Void> handover = node.getApi().prepareToStop();
    node.getProcess().addCrashListener(() -> handover.complete(null));
    scheduler.schedule(
        node.getProcess().isRunning() ? HANDOVER_TIMEOUT_NANOS : 0, () -> handover.complete(null));
    var _ = handover.thenRun(() -> scheduler.schedule(0, () -> stopNode(nodeId, maxFeatureLevel)));
  }

  private void stopNode(int nodeId, int maxFeatureLevel) {
    cluster.crashNode(nodeId);
    installBuild(nodeId, maxFeatureLevel);
    scheduler.schedule(
        scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND),
        () -> {
          cluster.startNode(nodeId);
          scheduleStep();
        });
  }

  private void installBuild(int nodeId, int maxFeatureLevel) {
    cluster.installBuild(nodeId, maxFeatureLevel);
    if (maxFeatureLevel == NEW_LEVEL) {
      everUpgradedIds.add(nodeId);
    }
  }

  /** Only a node that went back, or was no member at the time, may stop for the level. */
  private void upgradeStoppedNode(int nodeId) {
    CLUSTER_CONVERGES.check(
        everUpgradedIds.contains(nodeId) || cluster.getSettings().spareNodeCount() > 0,
        () -> "the feature level rose although node " + nodeId + " never supported it");
    installBuild(nodeId, NEW_LEVEL);
    scheduler.schedule(
        scheduler.drawLogUniform(MILLISECOND, SECOND), () -> cluster.startNode(nodeId));
  }

  private void sendFinalizeRequest() {
    ChangeMembershipRequest request =
        ChangeMembershipRequest.newBuilder().setFeatureLevel(NEW_LEVEL).build();
    transport.sendCall(
        cluster.drawNodeId(),
        api -> api.changeMembership(request).handle((_, error) -> error == null),
        isAccepted -> isFinalized |= isAccepted);
  }
}
