package dev.factd.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.NodeInfo;
import dev.factd.server.security.GenerateCredentialsCommand;
import dev.factd.server.security.NodeCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class MemberProbeTest {
  private static final long CLUSTER_UID = -7;
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);

  @AutoClose private final FakeMembers members = new FakeMembers();

  @Test
  void oneReadyNodeShowsThatTheClusterIsAlive() throws IOException {
    NodeInfo learner = members.startNode(3, CLUSTER_UID, true);

    MemberProbe.Result result =
        MemberProbe.probeNodes(List.of(members.createStoppedNode(1), learner), CLUSTER_UID);

    assertThat(result.isClusterAlive(VOTER_IDS)).isTrue();
    assertThat(result.describeRunningNodes()).isEqualTo("node 3 at " + learner.getClientAddress());
  }

  @Test
  void unreadyNodesCountOnlyAsAMajorityOfTheVoters() throws IOException {
    List<NodeInfo> nodes =
        List.of(members.startNode(2, CLUSTER_UID, false), members.startNode(3, CLUSTER_UID, false));

    MemberProbe.Result result = MemberProbe.probeNodes(nodes, CLUSTER_UID);

    assertThat(result.runningNodes()).isEqualTo(nodes);
    assertThat(result.isClusterAlive(VOTER_IDS)).isFalse();
    assertThat(result.isClusterAlive(List.of(1, 2, 3))).isTrue();
  }

  @Test
  void pausedVotersCountAsRunning() throws IOException {
    List<NodeInfo> nodes = List.of(members.createPausedNode(1), members.createPausedNode(2));

    MemberProbe.Result result = MemberProbe.probeNodes(nodes, CLUSTER_UID);

    assertThat(result.readyNodes()).isEmpty();
    assertThat(result.isClusterAlive(VOTER_IDS)).isTrue();
  }

  @Test
  void nodesOfAnotherClusterAndEmptyNodesDoNotCount() throws IOException {
    List<NodeInfo> nodes = List.of(members.startNode(1, 8, true), members.startNode(2, 0, false));

    assertThat(MemberProbe.probeNodes(nodes, CLUSTER_UID).runningNodes()).isEmpty();
    assertThat(MemberProbe.probeNodes(nodes, 0).runningNodes()).isEqualTo(nodes);
  }

  @Test
  void securedNodeIsFoundWithoutCredentials(@TempDir Path directory) throws Exception {
    new CommandLine(new GenerateCredentialsCommand())
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute("--directory", directory.toString(), "--nodes", "1=127.0.0.1:1:2");
    NodeInfo node =
        members.startNode(
            1, CLUSTER_UID, true, new NodeCredentials(directory.resolve("node-1"), 1));

    assertThat(MemberProbe.probeNodes(List.of(node), CLUSTER_UID).readyNodes())
        .containsExactly(node);
  }
}
