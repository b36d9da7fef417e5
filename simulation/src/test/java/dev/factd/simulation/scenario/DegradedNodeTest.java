package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Degradation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Faults that leave a node running, but slow or partly unreachable. */
class DegradedNodeTest {
  @SeededTest
  void writesAndForwardedLookupsPassABrokenLinkWithoutAnElection(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      long term = context.getReplica(0, ROOT_GROUP).getVotingTerm();
      context.network.dropMessages(
          (senderId, receiverId, _) -> senderId == 0 && receiverId == SHARD_LEADER);

      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      context.runFor(10_000);
      context.putEvidence("rate", 2);

      assertThat(context.lookupFact(SHARD_LEADER, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      assertThat(context.getReplica(0, ROOT_GROUP).getVotingTerm()).isEqualTo(term);
    }
  }

  /** The outgoing leader would transfer its leadership back, since it must remove itself. */
  @SeededTest
  void slowNodeHandsNoLeadershipToAVoterThatIsBeingReplaced(long seed) {
    try (TestCluster context = startCluster(seed, 1)) {
      context.electLeader(ROOT_GROUP, 2);
      context.electLeader(SHARD_GROUP, 0);
      context.network.setSendDelay(1, 50 * MILLISECOND);
      context.runFor(5_000);
      assertThat(context.getStatus(0).getTopology().getSlowNodesList()).containsExactly(1);
      Replica outgoing = context.getReplica(0, SHARD_GROUP);
      ChangeMembershipRequest replacement =
          ChangeMembershipRequest.newBuilder()
              .setRemove(0)
              .setAdd(ClusterSettings.createNodeInfo(3))
              .build();

      context.callWithRetries(api -> api.changeMembership(replacement));
      context.waitUntil(context.getReplica(1, SHARD_GROUP)::isLeader);

      assertThat(context.scheduler.runUntil(outgoing::isLeader, 10 * SECOND)).isFalse();
      assertThat(context.getReplica(2, SHARD_GROUP).getCommittedMembers().voters())
          .containsExactly(1, 2, 3);
    }
  }

  @SeededTest
  void slowNodeLosesItsLeadershipsAndRegainsItsShard(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.electLeader(SHARD_GROUP, 0);

      throttleNode(context, 0, 2_500);

      assertThat(context.getReplica(0, ROOT_GROUP).isLeader()).isFalse();
      assertThat(context.getReplica(0, SHARD_GROUP).isLeader()).isFalse();
      assertThat(context.getStatus(0).getDegradation())
          .isEqualTo(Degradation.DEGRADATION_SLOW_RESPONSES);
      assertThat(context.getStatus(1).getTopology().getSlowNodesList()).containsExactly(0);
      context.waitUntil(context.getReplica(0, SHARD_GROUP)::isLeader);
    }
  }

  @SeededTest
  void clientsAvoidARestartedNodeUntilItIsReady(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.network.dropMessages(TestCluster.matchNode(2, SHARD_GROUP));
      context.cluster.crashNode(2);
      context.cluster.startNode(2);
      context.runFor(2_000);
      assertThat(context.getStatus(0).getTopology().getSlowNodesList()).containsExactly(2);

      context.healNetwork();
      context.waitUntilReady(2);
      context.runFor(500);

      assertThat(context.getStatus(0).getTopology().getSlowNodesList()).isEmpty();
    }
  }

  @SeededTest
  void leadershipsStayIfAllNodesAreSlow(long seed) {
    try (TestCluster context = startCluster(seed)) {
      long term = context.getReplica(0, ROOT_GROUP).getVotingTerm();

      context.network.setQuality(new Network.Quality(40 * MILLISECOND, 0, 0, 0));
      context.runFor(20_000);

      assertThat(context.getReplica(0, ROOT_GROUP).getVotingTerm()).isEqualTo(term);
    }
  }

  @SeededTest
  void nodeWhoseWorkerDoesNotRespondHandsItsShardToANodeWithWorkers(long seed) {
    try (TestCluster context = startCluster(seed)) {
      context.electLeader(SHARD_GROUP, 0);
      new ManualWorker(context, 0).stopHeartbeats();
      List<ManualWorker> workers =
          List.of(new ManualWorker(context, 1), new ManualWorker(context, 2));
      context.runFor(5_000);
      assertThat(context.getReplica(0, SHARD_GROUP).isLeader()).as("with an idle worker").isTrue();

      context.defineFact("constant");
      context.runFor(3_000);

      assertThat(workers).anyMatch(ManualWorker::hasJob);
    }
  }

  @Test
  void leaderThatItsScanSlowsCompletesItBeforeTheHandover() {
    try (TestCluster context = startCluster(1)) {
      context.electLeader(SHARD_GROUP, 0);
      // The scan must outlast the detection of the degradation.
      for (int first = 0; first < 64_000; first += 16_000) {
        DefineRequest definitions =
            context.createDefineRequest(
                IntStream.range(first, first + 16_000).mapToObj(i -> "f" + i).toList());
        context.callWithRetries(api -> api.define(definitions));
      }
      context.runFor(1_000);
      context.cluster.getNode(1).getShardLoop(0).setTaskDuration(8 * MILLISECOND);
      context.electLeader(SHARD_GROUP, 1);
      context.network.setSendDelay(1, 50 * MILLISECOND);

      long staleCount = 0;
      long degradedScanMillis = 0;
      while (context.getReplica(1, SHARD_GROUP).isLeader()) {
        assertThat(context.scheduler.getTimeNanos()).isLessThan(120 * SECOND);
        NodeStatus status = context.getStatus(1);
        LeaderStatus leader = status.getShards(0).getLeader();
        staleCount = Math.max(staleCount, leader.getStaleCount());
        if (leader.getIsScanning() && status.getDegradation() != Degradation.DEGRADATION_NONE) {
          degradedScanMillis += 10;
        }
        context.runFor(10);
      }

      assertThat(degradedScanMillis).isPositive();
      // The last poll may precede the last pages.
      assertThat(staleCount).isGreaterThan(63_000);
    }
  }

  /** Starts three nodes that transfer leaderships. Node 0 leads the root group. */
  static TestCluster startCluster(long seed) {
    return startCluster(seed, 0);
  }

  private static TestCluster startCluster(long seed, int spareNodeCount) {
    TestCluster context =
        new TestCluster(
            seed,
            new ClusterSettings(
                3,
                spareNodeCount,
                3,
                1,
                1,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, 5 * SECOND, 40, true)));
    context.electLeader(ROOT_GROUP, 0);
    return context;
  }

  /** Lets a node run for a fifth of the time. */
  private static void throttleNode(TestCluster context, int nodeId, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 65) {
      context.cluster.getNode(nodeId).getProcess().pause(52 * MILLISECOND);
      context.runFor(65);
    }
  }
}
