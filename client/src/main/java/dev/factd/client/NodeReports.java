package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Reads the status of every node in a topology. */
final class NodeReports {
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private NodeReports() {}

  /** With {@code isPinned}, the result has only the node that sent the status. */
  static CompletableFuture<List<NodeReport>> readReports(
      Cluster cluster,
      boolean isPinned,
      CompletableFuture<NodeStatus> statusFuture,
      long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    return statusFuture.thenCompose(
        status -> {
          Topology topology = status.getTopology();
          cluster.execute(() -> cluster.acceptMembers(topology));
          // The node that answered may lag behind the others, or may not have joined yet.
          Topology known = cluster.getTopology();
          Topology newest = topology.getRevision() >= known.getRevision() ? topology : known;
          if (newest.getNodesCount() == 0) {
            NodeInfo info = NodeInfo.newBuilder().setId(topology.getNodeId()).build();
            return CompletableFuture.completedFuture(List.of(new NodeReport(info, status, null)));
          }
          long remainingNanos = Math.min(deadlineNanos - System.nanoTime(), MAX_TIMEOUT_NANOS);
          return BulkCalls.collectResults(
              newest.getNodesList().stream()
                  .filter(info -> !isPinned || info.getId() == topology.getNodeId())
                  .map(info -> readReport(cluster, info, remainingNanos))
                  .toList());
        });
  }

  private static CompletableFuture<NodeReport> readReport(
      Cluster cluster, NodeInfo info, long timeoutNanos) {
    CompletableFuture<NodeReport> report = new CompletableFuture<>();
    NodeReport timeoutReport =
        new NodeReport(info, null, info.getClientAddress() + ": DEADLINE_EXCEEDED: no response");
    Future<?> timer = Timers.schedule(() -> report.complete(timeoutReport), timeoutNanos);
    cluster.execute(
        () -> {
          NodeConnection node = cluster.findNode(info.getId());
          if (node != null) {
            node.readOnAnyRoute(
                FactdGrpc.getGetNodeStatusMethod(),
                GetNodeStatusRequest.getDefaultInstance(),
                timeoutNanos,
                (response, status) -> {
                  timer.cancel(false);
                  report.complete(new NodeReport(info, response, status.getDescription()));
                });
          }
        });
    return report;
  }
}
