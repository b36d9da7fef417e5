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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes some seeds use a rolling upgrade, and the changes that a cluster makes by itself. They must
 * end before the final state is computed.
 */
final class ClusterChanges {
  /**
   * One recomputation of a large graph may need a whole timeout. A rollout causes about one with
   * each of its minimum steps of 1, 8, 64, 512 and 1,024 buckets.
   */
  private static final int MAX_RECOMPUTATION_COUNT = 5;

  private final ClientTransport transport;
  private final Workload workload;
  private final boolean hasGuards;
  private BooleanSupplier mayHaveGuard = () -> false;
  private final boolean hasExpiries;
  private final boolean hasRollouts;
  private final long rolloutTimeoutNanos;
  private final boolean hasDefiningReads;
  private final @Nullable RollingUpgrade upgrade;

  ClusterChanges(
      long seed,
      RandomGraph.Shape shape,
      SimulatedCluster cluster,
      ClientTransport transport,
      Workload workload) {
    rolloutTimeoutNanos =
        Convergence.STEP_TIMEOUT_NANOS
            * (shape == RandomGraph.Shape.LARGE ? MAX_RECOMPUTATION_COUNT : 1);
    this.transport = transport;
    this.workload = workload;
    hasGuards = Simulation.hasGuards(seed);
    hasExpiries = hasGuards || seed % 6 == 1;
    hasRollouts = hasGuards || seed % 11 % 4 == 2;
    hasDefiningReads = hasGuards || seed % 13 % 4 == 1;
    // A suspended duplicate could not finish a planned stop.
    upgrade = seed % 19 % 5 == 3 && seed % 7 != 0 ? new RollingUpgrade(cluster, transport) : null;
  }

  void start() {
    if (upgrade != null) {
      upgrade.start();
    }
    if (hasGuards) {
      mayHaveGuard = workload.startGuards();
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
    convergence.waitUntilEmpty(
        CLUSTER_CONVERGES,
        "a write gets no response",
        () -> mayHaveGuard.getAsBoolean() ? List.of("the end of a guard") : List.of());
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
    if (hasRollouts) {
      convergence.waitUntilEmpty(
          CLUSTER_CONVERGES,
          "rollouts do not end",
          rolloutTimeoutNanos,
          () -> findRunningRollouts(convergence));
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
