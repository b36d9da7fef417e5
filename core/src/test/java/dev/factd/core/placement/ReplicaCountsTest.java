package dev.factd.core.placement;

import static dev.factd.core.placement.LayoutPlanner.computeFinalLayout;
import static dev.factd.core.placement.TestLayouts.addNode;
import static dev.factd.core.placement.TestLayouts.createNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.node.InitialLayout;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ChangeMembershipRequest;
import org.junit.jupiter.api.Test;

class ReplicaCountsTest {
  /** Three nodes with one replica, as format 3 stores them. */
  private static final ClusterLayout UPGRADED_LAYOUT =
      InitialLayout.createLayout(TestLayouts.createLayout(3, 0).getNodesList(), 4, 1, 0);

  @Test
  void upgradedClusterKeepsItsCountUntilANodeIsAdded() {
    assertThat(computeFinalLayout(UPGRADED_LAYOUT)).isEqualTo(UPGRADED_LAYOUT);

    ClusterLayout grown = computeFinalLayout(addNode(UPGRADED_LAYOUT, createNode(3, "", "")));

    assertThat(grown.getVotersList()).hasSize(3);
    assertThat(grown.getShardsList()).allMatch(shard -> shard.getReplicasCount() == 3);
    assertThat(ReplicaCounts.getReachedCount(grown)).isEqualTo(3);
  }

  @Test
  void explicitCountDoesNotRise() {
    ClusterLayout layout = addNode(setCount(UPGRADED_LAYOUT, 1), createNode(3, "", ""));

    assertThat(computeFinalLayout(layout).getReplicaCount()).isEqualTo(1);
  }

  @Test
  void invalidCountsAreRefused() {
    ClusterLayout layout = setCount(UPGRADED_LAYOUT, 3);

    assertThatThrownBy(() -> setCount(layout, 1)).hasMessageContaining("cannot be lowered to 1");
    assertThatThrownBy(() -> setCount(layout, 4)).hasMessageContaining("must be 1, 3 or 5");
    assertThatThrownBy(() -> setCount(layout, 5)).hasMessageContaining("the cluster has 3");
  }

  private static ClusterLayout setCount(ClusterLayout layout, int replicaCount) {
    return MembershipChanges.applyRequest(
            layout, ChangeMembershipRequest.newBuilder().setReplicaCount(replicaCount).build())
        .orElseThrow();
  }
}
