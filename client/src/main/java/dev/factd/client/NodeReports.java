package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.Statuses;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.Topology;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the status of every node in a topology, and sets a node's stop reservation in it. */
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
          CompletableFuture<Topology> members =
              isPinned || hasData(newest)
                  ? CompletableFuture.completedFuture(newest)
                  : findMembers(cluster, newest, Math.min(timeoutNanos / 2, MAX_TIMEOUT_NANOS));
          return members.thenCompose(
              found -> readMembers(cluster, isPinned, status, found, deadlineNanos));
        });
  }

  /** Sends {@code request} to one node, with one attempt. */
  static CompletableFuture<Void> reserveStop(
      Cluster cluster, NodeInfo node, ReserveStopRequest request, long timeoutNanos) {
    return callNode(
            cluster,
            node,
            FactdGrpc.getReserveStopMethod(),
            request,
            timeoutNanos,
            (response, status) -> status)
        .thenAccept(
            status -> {
              if (!status.isOk()) {
                throw FactdException.fromStatus(status);
              }
            });
  }

  /** A node with an empty disk knows at most the founding nodes. */
  private static boolean hasData(Topology topology) {
    return topology.getClusterUid() != 0 || topology.getRevision() > 0;
  }

  /** Waits for the other endpoints. Returns {@code fallback} if none of them has data either. */
  private static CompletableFuture<Topology> findMembers(
      Cluster cluster, Topology fallback, long timeoutNanos) {
    CompletableFuture<Topology> result = new CompletableFuture<>();
    Future<?> timer = Timers.schedule(() -> result.complete(fallback), timeoutNanos);
    Cluster.Listener listener =
        new Cluster.Listener() {
          @Override
          public void onChange() {
            Topology members = cluster.getMemberTopology();
            if (hasData(members) || !cluster.isConnecting()) {
              result.complete(members.getNodesCount() > 0 ? members : fallback);
            }
          }

          @Override
          public void onClose() {
            result.complete(fallback);
          }
        };
    cluster.execute(() -> cluster.addListener(listener));
    return result.whenComplete(
        (unusedTopology, unusedError) -> {
          timer.cancel(false);
          cluster.execute(() -> cluster.removeListener(listener));
        });
  }

  private static CompletableFuture<List<NodeReport>> readMembers(
      Cluster cluster, boolean isPinned, NodeStatus status, Topology members, long deadlineNanos) {
    int answeringId = status.getTopology().getNodeId();
    if (members.getNodesCount() == 0) {
      NodeInfo info = NodeInfo.newBuilder().setId(answeringId).build();
      return CompletableFuture.completedFuture(List.of(new NodeReport(info, status, null)));
    }
    long remainingNanos = Math.min(deadlineNanos - System.nanoTime(), MAX_TIMEOUT_NANOS);
    return BulkCalls.collectResults(
        members.getNodesList().stream()
            .filter(info -> !isPinned || info.getId() == answeringId)
            .map(info -> readReport(cluster, info, remainingNanos))
            .toList());
  }

  private static CompletableFuture<NodeReport> readReport(
      Cluster cluster, NodeInfo info, long timeoutNanos) {
    return callNode(
        cluster,
        info,
        FactdGrpc.getGetNodeStatusMethod(),
        GetNodeStatusRequest.getDefaultInstance(),
        timeoutNanos,
        (response, status) -> new NodeReport(info, response, status.getDescription()));
  }

  /** {@code converter} gets a null response if the one attempt has failed. */
  private static <Q, R, T> CompletableFuture<T> callNode(
      Cluster cluster,
      NodeInfo info,
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutNanos,
      BiFunction<@Nullable R, Status, T> converter) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Status timeout =
        Statuses.addContext(
            info.getClientAddress(), Status.DEADLINE_EXCEEDED.withDescription("no response"));
    Future<?> timer =
        Timers.schedule(() -> result.complete(converter.apply(null, timeout)), timeoutNanos);
    cluster.execute(
        () -> {
          NodeConnection node = cluster.findNode(info.getId());
          if (node != null) {
            node.readOnAnyRoute(
                method,
                request,
                timeoutNanos,
                (response, status) -> {
                  timer.cancel(false);
                  result.complete(converter.apply(response, status));
                });
          }
        });
    return result;
  }
}
