package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.transport.Lane;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnopenedGroupTest {
  private static final int GROUP_ID = 7;
  private static final long CALL_ID = 42;

  /** A recovered layout lacks the replica of node 2, which the group's log still has as a voter. */
  @Test
  void restartedVotersDoNotWaitForAQuarantinedReplica(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(3, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1);
      cluster.getNode(2).node().consensus.quarantineGroup(cluster.groupId);

      cluster.startNodes(0, 1);

      TestCluster.await()
          .until(() -> cluster.getState(0).isCaughtUp && cluster.getState(1).isCaughtUp);
      assertThat(cluster.getState(0).getValues()).isEqualTo(cluster.committedValues);
    }
  }

  @Test
  void nodeRefusesTheProbeOfAGroupThatItHasNotOpened(@TempDir Path directory) throws Exception {
    Map<Integer, String> addresses =
        Map.of(
            0, "127.0.0.1:" + TestCluster.findFreePort(),
            1, "127.0.0.1:" + TestCluster.findFreePort());
    CompletableFuture<byte[]> payload = new CompletableFuture<>();
    RaftSettings settings = RaftSettings.createDefault();
    TestNode leader =
        new TestNode(
            0, addresses, directory.resolve("0"), settings, payload::completeExceptionally);
    TestNode restarted =
        new TestNode(
            1, addresses, directory.resolve("1"), settings, payload::completeExceptionally);
    try {
      leader.transport.setHandler(
          GroupChannel.TRANSPORT_CHANNEL, (senderId, bytes) -> payload.complete(bytes));
      AppendEntriesRequest probe =
          AppendEntriesRequest.newBuilder()
              .setGroupId("")
              .setServerId("")
              .setPeerId("")
              .setTerm(1)
              .setPrevLogTerm(0)
              .setPrevLogIndex(0)
              .setCommittedIndex(0)
              .build();
      byte[] request = new Frame(GROUP_ID, CALL_ID, false, probe).encode();

      // Messages are lost until the nodes have connected.
      TestCluster.await()
          .until(
              () -> {
                leader.transport.send(1, Lane.BULK, GroupChannel.TRANSPORT_CHANNEL, request);
                return payload.isDone();
              });

      Frame response = Frame.decode(payload.join());
      assertThat(response)
          .extracting(Frame::groupId, Frame::callId, Frame::isResponse)
          .containsExactly(GROUP_ID, CALL_ID, true);
      assertThat(response.message()).isInstanceOf(ErrorResponse.class);
    } finally {
      leader.crash();
      restarted.crash();
    }
  }
}
