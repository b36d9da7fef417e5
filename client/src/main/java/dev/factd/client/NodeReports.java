package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the status of every node in a topology. */
final class NodeReports {
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private NodeReports() {}

  static CompletableFuture<List<NodeReport>> readReports(
      Cluster cluster, CompletableFuture<Topology> topologyFuture, long timeoutNanos) {
    return topologyFuture.thenComposeAsync(
        topology -> {
          cluster.acceptTopology(topology);
          List<CompletableFuture<NodeReport>> reports = new ArrayList<>();
          for (NodeInfo info : cluster.getTopology().getNodesList()) {
            NodeConnection node = cluster.findNode(info.getId());
            if (node != null) {
              reports.add(readReport(info, node, Math.min(timeoutNanos, MAX_TIMEOUT_NANOS)));
            }
          }
          return AsyncFactdClient.collectResults(reports);
        },
        task -> {
          if (!cluster.execute(task)) {
            throw Failures.createClosed();
          }
        });
  }

  private static CompletableFuture<NodeReport> readReport(
      NodeInfo info, NodeConnection node, long timeoutNanos) {
    CompletableFuture<NodeReport> report = new CompletableFuture<>();
    node.callOnce(
        FactdGrpc.getGetNodeStatusMethod(),
        GetNodeStatusRequest.getDefaultInstance(),
        timeoutNanos,
        (response, status) ->
            report.complete(
                new NodeReport(
                    info,
                    response,
                    response == null ? Failures.describeStatus(node.getAddress(), status) : null)));
    return report;
  }
}
