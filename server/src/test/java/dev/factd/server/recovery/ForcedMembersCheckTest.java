package dev.factd.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 are the root voters. Only the learner, node 3, responds to the probe, as ready. */
final class ForcedMembersCheckTest {
  private static final long CLUSTER_UID = 7;

  @AutoClose private final FakeMembers members = new FakeMembers();

  @Test
  void servingUnlistedNodePreventsTheRecovery() {
    assertThatThrownBy(() -> checkSurvivors(0, 1))
        .isInstanceOf(RecoveryRefusedException.class)
        .hasMessageContainingAll("would drop the nodes [2, 3]", "node 3 at 127.0.0.1:");
  }

  @Test
  void servingSurvivorRevealsAnUnreachableMajority() {
    assertThatThrownBy(() -> checkSurvivors(0, 3)).isInstanceOf(RecoveryRefusedException.class);
  }

  @Test
  void servingSurvivorPreventsARecoveryWithAMajority() {
    assertThatThrownBy(() -> checkSurvivors(0, 1, 3))
        .hasMessageContaining("would drop the nodes [2], but the cluster is still serving");
  }

  @Test
  void servingSurvivorPreventsARecoveryWithAllNodes() {
    assertThatThrownBy(() -> checkSurvivors(0, 1, 2, 3))
        .hasMessageContaining("would recompute every fact, but the cluster is still serving");
  }

  @Test
  void survivorsThatWaitForThisNodeDoNotPreventTheRecovery() throws IOException {
    ClusterLayout.Builder layout = ClusterLayout.newBuilder().setClusterUid(CLUSTER_UID);
    for (int voterId : List.of(0, 1, 2)) {
      layout.addVoters(voterId).addNodes(members.startNode(voterId, CLUSTER_UID, false));
    }

    assertThatCode(() -> ForcedMembersCheck.checkSurvivors(0, Set.of(0, 1, 2), layout.build()))
        .doesNotThrowAnyException();
  }

  @Test
  void nodeWithReplicasAndNoLayoutNeedsTheMembersInItsOptions() throws IOException {
    ClusterLayout noLayout = ClusterLayout.getDefaultInstance();
    List<NodeInfo> nodes = List.of(members.createStoppedNode(0), members.createStoppedNode(1));

    assertThatThrownBy(() -> ForcedMembersCheck.selectLayout(noLayout, List.of(), true))
        .isInstanceOf(RecoveryRefusedException.class)
        .hasMessageContaining("no intact layout file");
    assertThat(ForcedMembersCheck.selectLayout(noLayout, nodes, true).getNodesList())
        .isEqualTo(nodes);
    assertThat(ForcedMembersCheck.selectLayout(noLayout, List.of(), false)).isEqualTo(noLayout);
  }

  private void checkSurvivors(Integer... survivorIds) throws IOException {
    ClusterLayout.Builder layout = ClusterLayout.newBuilder().setClusterUid(CLUSTER_UID);
    for (int voterId : List.of(0, 1, 2)) {
      layout.addVoters(voterId).addNodes(members.createStoppedNode(voterId));
    }
    layout.addNodes(members.startNode(3, CLUSTER_UID, true));
    ForcedMembersCheck.checkSurvivors(0, Set.of(survivorIds), layout.build());
  }
}
