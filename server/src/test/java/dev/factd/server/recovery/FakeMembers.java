package dev.factd.server.recovery;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.server.grpc.BufferLimits;
import dev.factd.server.grpc.GrpcServer;
import dev.factd.server.grpc.RelayInterceptor;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.NodeCredentials;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Real client ports in front of nodes that only report their readiness. */
final class FakeMembers implements Closeable {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final Closer resources = Closer.create();

  NodeInfo startNode(int nodeId, long clusterUid, boolean isReady) throws IOException {
    return startNode(nodeId, clusterUid, isReady, null);
  }

  NodeInfo startNode(
      int nodeId, long clusterUid, boolean isReady, @Nullable NodeCredentials credentials)
      throws IOException {
    NodeStatus status = NodeStatus.newBuilder().setIsReady(isReady).build();
    NodeApi node =
        Reflection.newProxy(NodeApi.class, (_, _, _) -> CompletableFuture.completedFuture(status));
    BufferLimits bufferLimits = new BufferLimits(() -> Long.MAX_VALUE);
    GrpcServer server =
        resources.register(
            new GrpcServer(
                ANY_PORT,
                resources.register(new EventLoops()),
                node,
                () -> clusterUid,
                () -> TermHistory.createWithoutTerms(0, 0),
                credentials == null ? Authorizer.ALLOW_ALL : credentials.getAuthorizer(),
                new RelayInterceptor(nodeId, node::getTopology, null, _ -> false, bufferLimits),
                bufferLimits,
                credentials == null ? null : credentials.createGrpcContext()));
    server.start();
    return createNodeInfo(nodeId, server.getPort());
  }

  /** Returns a node whose port is reserved, and refuses connections. */
  NodeInfo createStoppedNode(int nodeId) throws IOException {
    Socket socket = resources.register(new Socket());
    socket.bind(ANY_PORT);
    return createNodeInfo(nodeId, socket.getLocalPort());
  }

  /** Returns a node whose kernel accepts connections that no process reads. */
  NodeInfo createPausedNode(int nodeId) throws IOException {
    ServerSocket socket = resources.register(new ServerSocket());
    socket.bind(ANY_PORT);
    return createNodeInfo(nodeId, socket.getLocalPort());
  }

  private static NodeInfo createNodeInfo(int nodeId, int port) {
    return NodeInfo.newBuilder().setId(nodeId).setClientAddress("127.0.0.1:" + port).build();
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
