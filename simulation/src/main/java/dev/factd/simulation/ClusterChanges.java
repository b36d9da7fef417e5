package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;

import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes some seeds use the changes that a cluster makes by itself. They must end before the final
 * state is computed.
 */
final class ClusterChanges {
  private final ClientTransport transport;
  private final Workload workload;
  private final boolean hasExpiries;

  ClusterChanges(long seed, ClientTransport transport, Workload workload) {
    this.transport = transport;
    this.workload = workload;
    hasExpiries = seed % 6 == 1;
  }

  void start() {
    if (hasExpiries) {
      workload.startExpiringFeed();
    }
  }

  /** Call after the load has stopped. */
  void waitUntilDone(Convergence convergence, List<String> evidenceKeys) {
    if (!hasExpiries) {
      return;
    }
    GetRequest request = GetRequest.newBuilder().addAllKeys(evidenceKeys).build();
    convergence.waitForCalls();
    convergence.waitUntilEmpty(
        CLUSTER_CONVERGES,
        "records do not expire",
        () -> {
          CompletableFuture<GetResponse> response = new CompletableFuture<>();
          transport.retryCall(api -> api.getEvidence(request), response::complete);
          convergence.waitForCalls();
          return response.join().getRecordsList().stream()
              .filter(EvidenceRecord::hasTtlRemainingMs)
              .toList();
        });
  }
}
