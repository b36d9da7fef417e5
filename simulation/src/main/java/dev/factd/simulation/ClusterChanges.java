package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutState;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes some seeds use a rolling upgrade, and the changes that a cluster makes by itself. They must
 * end before the final state is computed.
 */
final class ClusterChanges {
  private static final long MAX_ROLLOUT_NANOS = 90 * Scheduler.SECOND;
  private static final long SLOW_LINK_BYTES_PER_SECOND = 200_000;

  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final Workload workload;
  private final boolean hasExpiries;
  private final boolean hasRollouts;
  private final boolean areRolloutsSlow;
  private final boolean hasDefiningReads;
  private final @Nullable RollingUpgrade upgrade;

  ClusterChanges(
      long seed,
      RandomGraph.Shape shape,
      SimulatedCluster cluster,
      ClientTransport transport,
      Workload workload) {
    scheduler = cluster.getScheduler();
    areRolloutsSlow =
        shape == RandomGraph.Shape.LARGE
            && cluster.getSettings().raft().linkBytesPerSecond() <= SLOW_LINK_BYTES_PER_SECOND;
    this.transport = transport;
    this.workload = workload;
    hasExpiries = seed % 6 == 1;
    hasRollouts = seed % 11 % 4 == 2;
    hasDefiningReads = seed % 13 % 4 == 1;
    // A suspended duplicate could not finish a planned stop.
    upgrade = seed % 19 % 5 == 3 && seed % 7 != 0 ? new RollingUpgrade(cluster, transport) : null;
  }

  void start() {
    if (upgrade != null) {
      upgrade.start();
    }
    if (hasExpiries) {
      workload.startExpiringFeed();
    }
    if (hasRollouts) {
      workload.startRollouts();
    }
    if (hasDefiningReads) {
      workload.startDefiningReads();
    }
  }

  /** Call after the load has stopped. */
  void waitUntilDone(Convergence convergence, List<String> evidenceKeys) {
    if (upgrade != null) {
      upgrade.waitUntilDone(convergence);
    }
    if (hasExpiries) {
      GetRequest request = GetRequest.newBuilder().addAllKeys(evidenceKeys).build();
      convergence.waitUntilEmpty(
          CLUSTER_CONVERGES,
          "records do not expire",
          () ->
              call(convergence, api -> api.getEvidence(request)).getRecordsList().stream()
                  .filter(EvidenceRecord::hasTtlRemainingMs)
                  .toList());
    }
    if (hasRollouts && areRolloutsSlow) {
      waitForSlowRollouts(convergence);
    } else if (hasRollouts) {
      for (Rollout rollout : findRunningRollouts(convergence)) {
        waitForRollout(convergence, rollout.getFunction());
      }
    }
  }

  /** Wide aggregates are repaired after every step, so each tenth has a timeout of its own. */
  private void waitForRollout(Convergence convergence, String function) {
    for (int tenth = 1; tenth <= 11; tenth++) {
      int percent = 10 * tenth;
      waitForAdvance(convergence, function, movedPercent -> movedPercent >= percent);
    }
  }

  /** Waits until the rollout has ended, or {@code isReached} accepts its moved percentage. */
  private void waitForAdvance(Convergence convergence, String function, DoublePredicate isReached) {
    convergence.waitUntilEmpty(
        CLUSTER_CONVERGES,
        "rollouts do not advance",
        () ->
            findRunningRollouts(convergence).stream()
                .filter(rollout -> rollout.getFunction().equals(function))
                .filter(rollout -> !isReached.test(rollout.getMovedPercent()))
                .toList());
  }

  /**
   * Every rollout must keep moving facts until it ends. With wide aggregates and a slow network
   * that takes thousands of seconds, so an operator then pauses those that have just advanced.
   */
  private void waitForSlowRollouts(Convergence convergence) {
    long deadlineNanos = scheduler.getTimeNanos() + MAX_ROLLOUT_NANOS;
    for (List<Rollout> running = findRunningRollouts(convergence);
        !running.isEmpty();
        running = findRunningRollouts(convergence)) {
      boolean isOverdue = scheduler.getTimeNanos() > deadlineNanos;
      for (Rollout earlier : running) {
        waitForAdvance(
            convergence, earlier.getFunction(), percent -> percent > earlier.getMovedPercent());
        if (isOverdue) {
          workload.pauseRollout(earlier.getFunction());
        }
      }
      scheduler.runFor(Scheduler.SECOND);
    }
  }

  private List<Rollout> findRunningRollouts(Convergence convergence) {
    workload.removeAbandonedSubscription(
        convergence.fetchStatuses().stream()
            .flatMap(status -> status.getShardsList().stream())
            .toList());
    return call(convergence, NodeApi::listFunctions).getFunctionsList().stream()
        .map(FunctionInfo::getRollout)
        .filter(rollout -> rollout.getState() == RolloutState.ROLLOUT_STATE_RUNNING)
        .toList();
  }

  /** Runs after all earlier calls have ended. */
  private <R> R call(Convergence convergence, Function<NodeApi, CompletableFuture<R>> call) {
    convergence.waitForCalls();
    CompletableFuture<R> response = new CompletableFuture<>();
    transport.retryCall(call, response::complete);
    convergence.waitForCalls();
    return response.join();
  }
}
