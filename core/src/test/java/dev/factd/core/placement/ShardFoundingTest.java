package dev.factd.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardFoundingTest {
  /** Shard 0 is on the nodes 0 to 2, and shard 1 on the nodes 2 to 4. */
  private static ClusterLayout.Builder createLayout() {
    ClusterLayout.Builder layout = ClusterLayout.newBuilder().setGeneration(1).setReplicaCount(3);
    for (int nodeId = 0; nodeId < 5; nodeId++) {
      layout.addNodesBuilder().setId(nodeId);
    }
    layout.addShardsBuilder().addAllReplicas(List.of(0, 1, 2));
    layout.addShardsBuilder().addAllReplicas(List.of(2, 3, 4));
    return layout;
  }

  private static ClusterLayout forceFirstNode(ClusterLayout layout, Integer... acceptedShards) {
    return ShardFounding.acceptLoss(
        MembershipChanges.dropLostNodes(layout, Set.of(0), List.of(0)), List.of(acceptedShards));
  }

  @Test
  void everySurvivorReportsItsFilesOfAShardWhoseLossIsAccepted() {
    ClusterLayout.Builder layout = createLayout();
    layout.addNodesBuilder().setId(5);
    layout.addNodesBuilder().setId(6);
    ClusterLayout recovered =
        MembershipChanges.dropLostNodes(layout.build(), Set.of(0, 1, 5, 6), List.of(0, 1));

    Placement placement = ShardFounding.acceptLoss(recovered, List.of(1)).getShards(1);

    assertThat(placement.getReplicasList()).containsExactly(0, 1, 5, 6);
    assertThat(placement.getTargetList()).containsExactly(0, 1, 5);
  }

  /** The replica of node 2 may be empty, and another survivor may have a copy of the files. */
  @Test
  void everySurvivorReportsItsFilesBesideASurvivingReplica() {
    ClusterLayout recovered =
        MembershipChanges.dropLostNodes(createLayout().build(), Set.of(0, 2), List.of(0, 2));

    Placement placement = ShardFounding.acceptLoss(recovered, List.of(1)).getShards(1);

    assertThat(placement.getReplicasList()).containsExactly(2, 0);
  }

  @Test
  void servingShardIsRecordedOnce() {
    ClusterLayout next =
        ShardFounding.planNextLayout(createLayout().build(), shard -> shard == 1).orElseThrow();

    assertThat(next.getShardsList()).map(ShardFounding::isFounded).containsExactly(false, true);
    assertThat(ShardFounding.planNextLayout(next, shard -> shard == 1)).isEmpty();
  }

  @Test
  void shardWithoutASurvivorIsPlacedAgainOnlyIfItsLossIsAccepted() {
    ClusterLayout founded =
        ShardFounding.planNextLayout(createLayout().build(), _ -> true).orElseThrow();
    assertThat(forceFirstNode(founded).getShards(1)).isEqualTo(founded.getShards(1));

    ClusterLayout accepted = forceFirstNode(founded, 1);

    assertThat(accepted.getShards(1).getReplicasList()).containsExactly(0);
    assertThat(accepted.getShardsList()).map(ShardFounding::isFounded).containsExactly(true, false);
    ClusterLayout serving = ShardFounding.planNextLayout(accepted, _ -> true).orElseThrow();
    assertThat(serving.getAcceptedLossShardsList()).isEmpty();
    assertThat(serving.getShardsList()).allMatch(ShardFounding::isFounded);
  }

  @Test
  void acceptedLossOutlastsAFurtherEpoch() {
    ClusterLayout accepted = forceFirstNode(createLayout().build(), 1);

    assertThat(ShardFounding.acceptLoss(accepted, List.of())).isEqualTo(accepted);
    assertThat(ShardFounding.acceptLoss(accepted, List.of(1))).isEqualTo(accepted);
  }

  @Test
  void termAheadOfTheClockOutlivesTheLossOfItsShard() {
    long doubledTerm = 3_600_000_000_000_000L;
    ClusterLayout split = createLayout().setFoundingShardCount(1).build();
    assertThat(TermFloors.planNextLayout(split, _ -> 5)).isEmpty();

    ClusterLayout recorded = TermFloors.planNextLayout(split, _ -> doubledTerm).orElseThrow();

    assertThat(TermFloors.planNextLayout(recorded, _ -> doubledTerm + 5)).isEmpty();
    assertThat(forceFirstNode(recorded, 1).getTermFloorsOrThrow(1)).isGreaterThan(doubledTerm + 5);
  }

  @Test
  void pendingShardWithoutASurvivorIsPlacedAgain() {
    ClusterLayout splitting =
        createLayout().setFoundingShardCount(1).setHasPendingShard(true).build();

    assertThat(forceFirstNode(splitting).getShards(1).getReplicasList()).containsExactly(0);
  }

  @Test
  void splitThatLacksNodesIsNotRemainingUnlessItsParentHasFrozen() {
    ClusterLayout splitting = createLayout().setTargetShardCount(4).build();
    ClusterLayout forced = forceFirstNode(splitting, 1);
    ClusterObservation observation =
        ClusterObservation.assumeConverged(forced, _ -> NodeHealth.READY);

    assertThat(SplitPlanner.hasRemainingSplit(splitting, 0)).isTrue();
    assertThat(SplitPlanner.hasRemainingSplit(forced, 0)).isFalse();
    assertThat(SplitPlanner.hasRemainingSplit(forced, 3)).isTrue();
    assertThat(
            SplitPlanner.planNextLayout(forced, observation, _ -> 3, () -> Optional.of(List.of())))
        .hasValueSatisfying(
            next -> assertThat(next.getShards(2).getReplicasList()).containsExactly(0));
  }
}
