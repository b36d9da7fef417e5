package dev.factd.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.placement.LeaderPlanner.NodeLoad;
import dev.factd.core.placement.LeaderPlanner.ShardLeadership;
import dev.factd.core.wire.LeaderMove;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uses the founding layout, in which shard s is on the nodes s, s + 1 and s + 2 of a ring. */
class LeaderPlannerTest {
  private static final int NODE_COUNT = 24;
  private static final int SHARD_COUNT = 3 * NODE_COUNT;

  private final Map<Integer, NodeLoad> nodes = new TreeMap<>();
  private final int[] leaderIds =
      IntStream.range(0, SHARD_COUNT).map(s -> s % NODE_COUNT).toArray();
  private final int[] backlogCounts = new int[SHARD_COUNT];

  LeaderPlannerTest() {
    IntStream.range(0, NODE_COUNT).forEach(id -> setCapacity(id, 1));
  }

  @Test
  void threeDistantSlowNodesLeaveNoOtherWithMoreThanFourShards() {
    List.of(2, 8, 14).forEach(id -> setCapacity(id, 0.15));

    assertThat(applyPlan()).hasSizeLessThan(20);

    assertThat(List.of(2, 8, 14)).allMatch(id -> countLeaderships(id) == 0);
    assertThat(nodes.keySet()).allMatch(id -> countLeaderships(id) <= 4);
    assertThat(applyPlan()).isEmpty();
  }

  @Test
  void moderatelySlowNodeKeepsSomeShards() {
    setCapacity(7, 0.5);

    assertThat(applyPlan()).hasSize(1);

    assertThat(countLeaderships(7)).isEqualTo(2);
  }

  @Test
  void neighborsOfFailedNodesPassOnTheirOwnShards() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      leaderIds[shard] = leaderIds[shard] < 2 ? 2 : leaderIds[shard];
    }
    List.of(0, 1).forEach(id -> nodes.put(id, new NodeLoad(1, 0, false, false, "down")));

    applyPlan();

    assertThat(countLeaderships(2)).isLessThanOrEqualTo(5);
    assertThat(countLeaderships(0) + countLeaderships(1)).isZero();
  }

  @Test
  void nodeThatLagsInAStormSharesItsBacklogWhateverTheCause() {
    Arrays.fill(backlogCounts, 40_000);
    assertThat(applyPlan()).as("while all have a backlog").isEmpty();
    Arrays.setAll(backlogCounts, shard -> leaderIds[shard] == 9 ? 12_000 : 0);
    assertThat(applyPlan()).as("with a backlog that ends soon").isEmpty();
    Arrays.setAll(backlogCounts, shard -> leaderIds[shard] == 9 ? 30_000 : 0);

    applyPlan();

    assertThat(countLeaderships(9)).isEqualTo(1);
  }

  @Test
  void onlyShardsThatLagOrHaveAVerySlowLeaderMoveInAStorm() {
    Arrays.fill(backlogCounts, 30_000);
    setCapacity(7, 0.5);
    assertThat(applyPlan()).isEmpty();

    setCapacity(7, 0.2);

    assertThat(applyPlan()).isNotEmpty().allMatch(move -> move.getSourceId() == 7);
  }

  @Test
  void nodeThatLaggedInAStormStartsTheNextWithFewerShardsUntilThatIsForgotten() {
    LagPenalties penalties = new LagPenalties();
    Arrays.setAll(backlogCounts, shard -> leaderIds[shard] == 9 ? 40_000 : 15_000);
    backlogCounts[3] = 1_000_000;
    penalties.recordBacklogs(listLeaderships(), 3);
    Arrays.fill(backlogCounts, 0);
    penalties.recordBacklogs(listLeaderships(), 10);
    IntStream.range(0, NODE_COUNT).forEach(id -> setCapacity(id, penalties.getCapacityFactor(id)));

    assertThat(applyPlan()).singleElement().matches(move -> move.getSourceId() == 9);

    penalties.recordBacklogs(listLeaderships(), 300);
    assertThat(penalties.getCapacityFactor(9)).isGreaterThan(0.99);
  }

  @Test
  void shardWithALastingBacklogDoesNotCirculate() {
    backlogCounts[9] = 1_000_000;

    applyPlan();

    assertThat(leaderIds[9]).isEqualTo(9);
    assertThat(applyPlan()).isEmpty();
  }

  @Test
  void busyRootLeaderGivesAShardToAFasterNode() {
    setCapacity(1, 1.25);
    assertThat(applyPlan()).isEmpty();

    nodes.put(0, new NodeLoad(1, 1, true, true, "0"));

    assertThat(applyPlan()).hasSize(1);
    assertThat(countLeaderships(0)).isEqualTo(2);
  }

  @Test
  void nodesOnTheSameCoresOnlyReturnShards() {
    nodes.replaceAll((id, _) -> new NodeLoad(id == 3 ? 0.1 : 1, 0, true, true, "shared"));
    leaderIds[3] = 4;

    assertThat(applyPlan()).singleElement().matches(LeaderMove::getIsReturn);
    assertThat(applyPlan()).isEmpty();
  }

  @Test
  void planningEndsAndIdleNodesOfEqualCapacityRegainTheirShards() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      IntStream.range(0, NODE_COUNT).forEach(id -> setCapacity(id, random.nextDouble(0.1, 1)));
      Arrays.setAll(backlogCounts, _ -> random.nextInt(4) == 0 ? random.nextInt(50_000) : 0);
      assertThat(IntStream.range(0, 20).anyMatch(_ -> applyPlan().isEmpty())).isTrue();
    }
    Arrays.fill(backlogCounts, 0);
    nodes.replaceAll((id, _) -> new NodeLoad(1, 0, false, true, id.toString()));

    assertThat(IntStream.range(0, 20).anyMatch(_ -> applyPlan().isEmpty())).isTrue();

    assertThat(IntStream.range(0, SHARD_COUNT)).allMatch(s -> leaderIds[s] == s % NODE_COUNT);
  }

  private void setCapacity(int nodeId, double capacity) {
    nodes.put(nodeId, new NodeLoad(capacity, 0, true, true, Integer.toString(nodeId)));
  }

  private long countLeaderships(int nodeId) {
    return Arrays.stream(leaderIds).filter(id -> id == nodeId).count();
  }

  private List<LeaderMove> applyPlan() {
    List<LeaderMove> moves = LeaderPlanner.planMoves(nodes, listLeaderships());
    for (LeaderMove move : moves) {
      assertThat(move.getSourceId()).isEqualTo(leaderIds[move.getShard()]);
      assertThat(describeShard(move.getShard()).candidateIds()).contains(move.getDestinationId());
      leaderIds[move.getShard()] = move.getDestinationId();
    }
    return moves;
  }

  private List<ShardLeadership> listLeaderships() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(this::describeShard).toList();
  }

  private ShardLeadership describeShard(int shard) {
    List<Integer> replicaIds =
        IntStream.range(shard, shard + 3).mapToObj(index -> index % NODE_COUNT).toList();
    return new ShardLeadership(
        shard, leaderIds[shard], replicaIds.getFirst(), replicaIds, backlogCounts[shard]);
  }
}
