package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Faults during and after a raise of the replica count. */
class ReplicaCountTest {
  private static final int SHARD_COUNT = 4;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeThatHasGrownToThreeSurvivesALostDisk(int wipedId) {
    try (TestCluster context = startSingleNode(wipedId)) {
      addNodes(context, 1, 2);
      waitForVoterCount(context, 3);

      context.restartWithDisk(wipedId, new Disk());

      context.waitUntilReady(wipedId);
      assertFactsAreRepaired(context);
    }
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 24)
  void restartDuringTheRaiseNeedsNoOperator(int seed) {
    try (TestCluster context = startSingleNode(seed)) {
      addNodes(context, 1, 2);
      context.runFor(100L * seed);

      context.cluster.crashNode(seed % 3);
      context.runFor(seed % 2 == 0 ? 100 : 10_000);
      context.cluster.startNode(seed % 3);

      waitForVoterCount(context, 3);
      assertFactsAreRepaired(context);
    }
  }

  @SeededTest
  void diskFromBeforeTheRaiseCatchesUpBeforeItAnswers(long seed) {
    try (TestCluster context = startSingleNode(seed)) {
      context.runFor(3_000);
      Disk oldDisk = context.cluster.getConsensus().copyDisk(0);
      addNodes(context, 1, 2);
      waitForVoterCount(context, 3);
      long revision = context.putEvidence("rate", 2).getRevision();

      // The other nodes reconnect after their backoff.
      context.network.dropMessages(TestCluster.matchNode(0));
      context.restartWithDisk(0, oldDisk);
      context.runFor(1_000);
      assertThat(context.getStatus(0).getIsReady()).isFalse();
      context.healNetwork();

      context.waitUntilReady(0);
      assertThat(context.getStatus(0).getTopology().getRevision()).isGreaterThanOrEqualTo(revision);
      assertFactsAreRepaired(context);
    }
  }

  /** The copy is from the time of two nodes, or from the first 2 s after the third was added. */
  @ParameterizedTest
  @IntRangeSource(from = 0, to = 20)
  void isolatedCopyThatNamesOtherNodesAnswersNothing(int seed) {
    try (TestCluster context = startSingleNode(seed)) {
      addNodes(context, 1);
      context.runFor(3_000);
      Disk oldDisk = context.cluster.getConsensus().copyDisk(0);
      addNodes(context, 2);
      if (seed > 0) {
        context.runFor(100L * seed);
        oldDisk = context.cluster.getConsensus().copyDisk(0);
      }
      waitForVoterCount(context, 3);
      long revision = context.putEvidence("rate", 2).getRevision();

      context.network.dropMessages(TestCluster.matchNode(0));
      context.restartWithDisk(0, oldDisk);
      context.runFor(20_000);
      assertReadIsRefused(context);
      context.healNetwork();

      context.waitUntilReady(0);
      assertThat(context.getStatus(0).getTopology().getRevision()).isGreaterThanOrEqualTo(revision);
      assertFactsAreRepaired(context);
    }
  }

  @Test
  void onlyVoterWaitsUntilAnAddedNodeStarts() {
    try (TestCluster context = restartBesideAStoppedNode()) {
      context.cluster.startNode(1);

      context.waitUntilReady(0);
      assertFactsAreRepaired(context);
    }
  }

  /** The history is not checked, because the recovery interrupts its subscription. */
  @Test
  void trustedDiskEndsTheWaitForAnAddedNode() {
    TestCluster context = restartBesideAStoppedNode();
    context.cluster.crashNode(0);
    context.cluster.startWithRecoveryFlag(0, Set.of());

    context.waitUntilReady(0);
    assertFactsAreRepaired(context);
  }

  private static TestCluster restartBesideAStoppedNode() {
    TestCluster context = startSingleNode(1);
    context.cluster.crashNode(1);
    addNodes(context, 1);
    context.runFor(1_000);
    context.cluster.crashNode(0);
    context.cluster.startNode(0);
    context.runFor(20_000);
    assertReadIsRefused(context);
    assertThat(context.getStatus(0).getRoot().getRecoveryDetail())
        .contains("waiting for the layouts of nodes [1]");
    return context;
  }

  private static void assertReadIsRefused(TestCluster context) {
    var response =
        context
            .cluster
            .getNode(0)
            .getApi()
            .getEvidence(GetRequest.newBuilder().addKeys("rate").build());
    context.runFor(5_000);
    assertThat(response).isCompletedExceptionally();
  }

  @SeededTest
  void operatorRaisesTheCountToFive(long seed) {
    try (TestCluster context = startSingleNode(seed)) {
      addNodes(context, 1, 2, 3, 4);

      ChangeMembershipRequest request =
          ChangeMembershipRequest.newBuilder().setReplicaCount(5).build();
      context.callWithRetries(api -> api.changeMembership(request));
      waitForVoterCount(context, 5);

      List.of(1, 2).forEach(context.cluster::crashNode);
      context.runFor(15_000);
      assertFactsAreRepaired(context);
    }
  }

  @Test
  void nodeThatWasAddedButDoesNotRunRaisesNothing() {
    try (TestCluster context = startSingleNode(1)) {
      context.cluster.crashNode(2);
      addNodes(context, 1, 2);
      context.runFor(20_000);

      assertThat(context.getStatus(0).getTopology().getReplicaCount()).isEqualTo(1);
    }
  }

  private static TestCluster startSingleNode(long seed) {
    TestCluster context =
        new TestCluster(
            seed,
            new ClusterSettings(
                1,
                4,
                1,
                SHARD_COUNT,
                SHARD_COUNT,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                TestCluster.RAFT_SETTINGS,
                /* isReplicaCountExplicit= */ false));
    context.putEvidence("rate", 1);
    listKeys(context).forEach(key -> context.defineFact(key, Key.ofEvidence("rate")));
    context.startWorker();
    listKeys(context).forEach(context::waitUntilValid);
    return context;
  }

  private static List<String> listKeys(TestCluster context) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> context.findKey("quote", shard))
        .toList();
  }

  private static void addNodes(TestCluster context, int... nodeIds) {
    for (int nodeId : nodeIds) {
      ChangeMembershipRequest request =
          ChangeMembershipRequest.newBuilder()
              .setAdd(ClusterSettings.createNodeInfo(nodeId))
              .build();
      context.callWithRetries(api -> api.changeMembership(request));
      context.cluster.getMemberIds().add(nodeId);
    }
  }

  private static void waitForVoterCount(TestCluster context, int expectedCount) {
    context.waitUntil(
        () ->
            IntStream.rangeClosed(ROOT_GROUP, SHARD_COUNT)
                .mapToObj(context.cluster.getConsensus()::getCommittedMembers)
                .allMatch(members -> members.voters().size() == expectedCount));
    context.runFor(1_000);
    context.cluster.getMemberIds().forEach(context::waitUntilReady);
  }

  private static void assertFactsAreRepaired(TestCluster context) {
    context.putEvidence("rate", 3);
    listKeys(context).forEach(context::waitUntilValid);
  }
}
