package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import java.util.List;
import java.util.stream.IntStream;

/** The root group of a large cluster. The writes need no shard, which has only three replicas. */
class RootVoterTest {
  @SeededTest
  void writesOutlastTwoVotersThatFailTogether(long seed) {
    try (TestCluster context = startCluster(seed, 5)) {
      assertThat(listVoters(context)).hasSize(5);

      List.of(0, 1).forEach(context.cluster::crashNode);

      assertWriteSucceeds(context);
      List.of(0, 1).forEach(context.cluster::startNode);
    }
  }

  @SeededTest
  void learnersReplaceSilentVotersWithinSeconds(long seed) {
    try (TestCluster context = startCluster(seed, 7)) {
      List.of(0, 1).forEach(context.cluster::crashNode);

      context.runFor(15_000);

      assertThat(listVoters(context)).containsExactly(2, 3, 4, 5, 6);
      List.of(2, 3).forEach(context.cluster::crashNode);
      assertWriteSucceeds(context);
      List.of(0, 1, 2, 3).forEach(context.cluster::startNode);
    }
  }

  @SeededTest
  void voterRestartsBesideTwoFailedOnes(long seed) {
    try (TestCluster context = startCluster(seed, 6)) {
      List.of(0, 1).forEach(context.cluster::crashNode);
      context.runFor(15_000);

      context.cluster.crashNode(4);
      context.cluster.startNode(4);

      context.runFor(10_000);
      assertThat(context.getReplica(4, TestCluster.ROOT_GROUP).describeRecovery()).isEmpty();
      assertWriteSucceeds(context);
      List.of(0, 1).forEach(context.cluster::startNode);
    }
  }

  private static void assertWriteSucceeds(TestCluster context) {
    WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
    long version = context.callWithRetries(api -> api.write(write)).getVersion();
    assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
  }

  private static List<Integer> listVoters(TestCluster context) {
    return context.cluster.getConsensus().getCommittedMembers(TestCluster.ROOT_GROUP).voters();
  }

  private static TestCluster startCluster(long seed, int nodeCount) {
    TestCluster context =
        new TestCluster(
            seed,
            new ClusterSettings(
                nodeCount,
                0,
                3,
                2,
                1,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, 5 * SECOND, 40, /* isTransferEnabled= */ true)));
    IntStream.range(0, nodeCount).forEach(context::waitUntilReady);
    return context;
  }
}
