package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.CpuReport;
import dev.factd.protocol.FactStatus;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaderships follow the CPU time that the nodes report. */
class LeaderBalanceTest {
  private static final int NODE_COUNT = 6;
  private static final List<Long> EVEN_COUNTS = List.of(3L, 3L, 3L, 3L, 3L, 3L);

  @SeededTest
  void slowNodeSpreadsItsShardsBeyondItsNeighborsAndRegainsThem(long seed) {
    try (TestCluster context = startCluster(seed)) {
      reportLosses(context, true, 0, 0, 0, 0, 60, 0);
      context.runFor(3_000);

      assertThat(countLeaderships(context).get(4)).isZero();
      assertThat(countLeaderships(context)).containsExactlyInAnyOrder(0L, 3L, 3L, 4L, 4L, 4L);

      long termSum = sumTerms(context);
      reportLosses(context, false, 0, 0, 0, 0, 60, 0);
      context.runFor(10_000);
      assertThat(sumTerms(context)).as("while the node is still slow").isEqualTo(termSum);

      reportLosses(context, false, 0, 0, 0, 0, 0, 0);
      context.runFor(3_000);
      assertThat(countLeaderships(context)).isEqualTo(EVEN_COUNTS);
    }
  }

  @SeededTest
  void newRootLeaderKeepsTheAssignment(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.electLeader(TestCluster.ROOT_GROUP, 0);
      reportLosses(context, true, 0, 0, 0, 0, 60, 0);
      context.runFor(3_000);
      long termSum = sumTerms(context);

      context.electLeader(TestCluster.ROOT_GROUP, 1);
      context.runFor(5_000);

      assertThat(sumTerms(context)).isEqualTo(termSum);
    }
  }

  @SeededTest
  void saturatedRootLeaderMovesOnlyToAMuchFasterVoter(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.electLeader(TestCluster.ROOT_GROUP, 0);
      reportLosses(context, true, 0, 20, 0, 0, 0, 0);
      CpuReport.Builder saturated = CpuReport.newBuilder().setIsNodeThreadSaturated(true);
      context.cluster.getNode(0).setCpuReport(saturated.setLostPercent(20).build());
      context.runFor(25_000);
      assertThat(context.getReplica(0, TestCluster.ROOT_GROUP).isLeader()).isTrue();

      context.cluster.getNode(0).setCpuReport(saturated.setLostPercent(45).build());
      context.runFor(3_000);

      assertThat(context.getReplica(2, TestCluster.ROOT_GROUP).isLeader()).isTrue();
    }
  }

  @SeededTest
  void evenlySaturatedAndIdleClustersHaveNoElection(long seed) {
    try (TestCluster context = startCluster(seed)) {
      long termSum = sumTerms(context);

      reportLosses(context, true, 50, 55, 48, 52, 45, 50);
      context.runFor(5_000);
      reportLosses(context, false, 0, 0, 0, 0, 60, 0);
      context.runFor(5_000);

      assertThat(sumTerms(context)).isEqualTo(termSum);
    }
  }

  @Test
  void shardThatMakesEachLeaderSeemSlowStopsMoving() {
    try (TestCluster context = startSingleShard()) {
      long termSum = sumTerms(context);

      reportLossOfTheLeader(context, 300);

      assertThat(sumTerms(context) - termSum).isBetween(1L, 7L);
    }
  }

  @Test
  void moveWaitsForALongRun() {
    try (TestCluster context = startSingleShard()) {
      context.defineFact("report", TestCluster.createProgram(Integer.MAX_VALUE, 40_000));
      context.startWorker();
      context.runFor(5_000);
      long termSum = sumTerms(context);

      reportLossOfTheLeader(context, 34);
      assertThat(sumTerms(context)).isEqualTo(termSum);

      reportLossOfTheLeader(context, 4);
      assertThat(sumTerms(context)).isGreaterThan(termSum);
      assertThat(context.lookupFact(0, "report").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_VALID);
    }
  }

  private static TestCluster startSingleShard() {
    TestCluster context = DegradedNodeTest.startCluster(1);
    context.runFor(6_000);
    return context;
  }

  private static void reportLossOfTheLeader(TestCluster context, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        boolean isLeader = context.getReplica(nodeId, TestCluster.SHARD_GROUP).isLeader();
        context
            .cluster
            .getNode(nodeId)
            .setCpuReport(
                CpuReport.newBuilder()
                    .setLostPercent(isLeader ? 25 : 14)
                    .setAreShardThreadsBusy(isLeader)
                    .build());
      }
      context.runFor(1_000);
    }
  }

  private static TestCluster startCluster(long seed) {
    TestCluster context =
        new TestCluster(
            seed,
            new ClusterSettings(
                NODE_COUNT,
                0,
                3,
                3 * NODE_COUNT,
                1,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, 5 * SECOND, 40, /* isTransferEnabled= */ true)));
    IntStream.range(0, NODE_COUNT).forEach(context::waitUntilReady);
    context.runFor(6_000);
    assertThat(countLeaderships(context)).isEqualTo(EVEN_COUNTS);
    return context;
  }

  private static void reportLosses(TestCluster context, boolean isBusy, int... lostPercents) {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      context
          .cluster
          .getNode(nodeId)
          .setCpuReport(
              CpuReport.newBuilder()
                  .setLostPercent(lostPercents[nodeId])
                  .setAreShardThreadsBusy(isBusy)
                  .build());
    }
  }

  private static List<Replica> listShardLeaders(TestCluster context) {
    return context.cluster.getConsensus().getReplicas().stream()
        .filter(replica -> replica.getGroupId() != LeaderDirectory.ROOT_GROUP && replica.isLeader())
        .toList();
  }

  private static List<Long> countLeaderships(TestCluster context) {
    List<Replica> leaders = listShardLeaders(context);
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(id -> leaders.stream().filter(leader -> leader.getNodeId() == id).count())
        .toList();
  }

  private static long sumTerms(TestCluster context) {
    return listShardLeaders(context).stream().mapToLong(Replica::getVotingTerm).sum();
  }
}
