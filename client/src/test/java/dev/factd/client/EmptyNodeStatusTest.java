package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Topology;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmptyNodeStatusTest extends ClientTestBase {
  /** Either endpoint may answer a client first. */
  private static final int MAX_CLIENT_COUNT = 100;

  @Test
  void statusListsAllNodesAlthoughOneEndpointHasAnEmptyDisk() throws IOException {
    Server emptyNode =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new EmptyNodeService())
            .build()
            .start();
    try {
      cluster.topologyDelay = Duration.ofMillis(200);
      List<String> endpoints = new ArrayList<>(cluster.getOptions(0).endpoints());
      endpoints.add(0, "127.0.0.1:" + emptyNode.getPort());

      for (int count = 0; count < MAX_CLIENT_COUNT; count++) {
        try (FactdClient client = FactdClient.connect(ClientOptions.of(endpoints))) {
          List<NodeReport> reports = client.getNodeStatuses();
          assertThat(reports).hasSizeGreaterThanOrEqualTo(3);
        }
      }
    } finally {
      emptyNode.shutdownNow();
    }
  }

  private static final class EmptyNodeService extends FactdGrpc.FactdImplBase {
    @Override
    public void getTopology(GetTopologyRequest request, StreamObserver<Topology> responses) {
      responses.onError(Status.UNAVAILABLE.asException());
    }

    @Override
    public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeStatus> responses) {
      responses.onNext(
          NodeStatus.newBuilder().setTopology(Topology.newBuilder().setNodeId(3)).build());
      responses.onCompleted();
    }
  }
}
