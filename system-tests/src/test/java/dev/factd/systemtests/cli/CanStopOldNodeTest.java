package dev.factd.systemtests.cli;

import static dev.factd.systemtests.cli.CommandResult.runFactd;

import com.google.common.collect.ObjectArrays;
import dev.factd.cli.common.ExitStatus;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** The commands of a rolling upgrade on nodes of 0.6.0, which lack {@code ReserveStop}. */
class CanStopOldNodeTest {
  @Test
  void nodeWithoutReservationsIsApproved() throws IOException {
    runOnOldNodes("node", "can-stop", "1").assertStatus(ExitStatus.OK);
  }

  @Test
  void finalizeIsRefusedIfNoNodeIsUpgraded() throws IOException {
    runOnOldNodes("upgrade", "finalize").assertStatus(ExitStatus.CONFLICT);
  }

  private static CommandResult runOnOldNodes(String... arguments) throws IOException {
    OldNodeService service = new OldNodeService();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(service)
            .build()
            .start();
    try {
      service.address = "127.0.0.1:" + server.getPort();
      return runFactd(ObjectArrays.concat(arguments, "--endpoints=" + service.address));
    } finally {
      server.shutdownNow();
    }
  }

  /** Answers for node 0, and for node 1, which has no replica. */
  private static final class OldNodeService extends FactdGrpc.FactdImplBase {
    volatile String address = "";

    @Override
    public void getTopology(GetTopologyRequest request, StreamObserver<Topology> responses) {
      responses.onNext(createTopology());
      responses.onCompleted();
    }

    @Override
    public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeStatus> responses) {
      responses.onNext(
          NodeStatus.newBuilder().setIsReady(true).setTopology(createTopology()).build());
      responses.onCompleted();
    }

    @Override
    public void changeMembership(
        ChangeMembershipRequest request, StreamObserver<Topology> responses) {
      if (request.getFeatureLevel() > 0) {
        responses.onError(Status.FAILED_PRECONDITION.asException());
      } else {
        responses.onNext(createTopology());
        responses.onCompleted();
      }
    }

    private Topology createTopology() {
      return Topology.newBuilder()
          .setClusterUid(7)
          .addNodes(NodeInfo.newBuilder().setId(0).setClientAddress(address))
          .addNodes(NodeInfo.newBuilder().setId(1).setClientAddress(address))
          .addRootVoters(0)
          .addShards(ShardInfo.newBuilder().addReplicas(0))
          .build();
    }
  }
}
