package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts while one of three nodes is down. */
class DemotionTest {
  @SeededTest
  void nodesRestartBesideADeadNodeEvenWithAnOldOrEmptyDisk(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      Disk oldDisk = context.cluster.getConsensus().copyDisk(1);
      context.cluster.crashNode(2);
      context.runFor(10_000);
      assertVoters(context, 0, 1);

      for (Disk disk : List.of(oldDisk, new Disk())) {
        long version = putRate(context);
        context.cluster.crashNode(1);
        context.cluster.getConsensus().replaceDisk(1, disk);
        startAndWaitUntilReady(context, 1);
        assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
      }
      context.cluster.crashNode(0);
      startAndWaitUntilReady(context, 0, 1);
      assertThat(context.explainFact("quote").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);

      startAndWaitUntilReady(context, 2);
      assertVoters(context, 0, 1, 2);
    }
  }

  /** An overloaded cluster has such interruptions more often than every 7 s. */
  @SeededTest
  void deadNodeIsDemotedAlthoughBarriersKeepTimingOut(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.crashNode(2);

      for (int count = 0; count < 3; count++) {
        context.runFor(3_000);
        context.network.dropMessages(matchNode(1));
        context.runFor(2_500);
        assertThat(getStatus(context, 0).getIsReady()).isFalse();
        context.healNetwork();
      }
      context.runFor(2_000);

      assertVoters(context, 0, 1);
    }
  }

  /** While both were down, an operator may have forced node 2 to continue without them. */
  @SeededTest
  void votersThatHaveAllRestartedWaitForTheDemotedNode(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.crashNode(2);
      context.runFor(10_000);
      long version = putRate(context);
      context.cluster.crashNode(0);
      context.cluster.crashNode(1);
      context.cluster.startNode(0);
      context.cluster.startNode(1);

      context.runFor(15_000);

      for (int nodeId : List.of(0, 1)) {
        assertThat(getStatus(context, nodeId).getRoot().getRecoveryDetail())
            .contains("waiting for the demoted nodes [2]");
      }
      startAndWaitUntilReady(context, 0, 1, 2);
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  /** An operator may have forced the silent learners to continue without the voters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void votersThatHaveAllRestartedWaitForHalfOfTheLearners(int learnerCount) {
    try (TestCluster context = TestCluster.startWithLearners(1, learnerCount)) {
      List<Integer> nodeIds = IntStream.range(0, 3 + learnerCount).boxed().toList();
      nodeIds.forEach(context::waitUntilReady);
      long version = putRate(context);
      context.runFor(1_000);
      nodeIds.forEach(context.cluster::crashNode);
      int lastNeededId = 2 + Math.ceilDiv(learnerCount, 2);
      nodeIds.subList(0, lastNeededId).forEach(context.cluster::startNode);

      context.runFor(15_000);

      for (int voterId : List.of(0, 1, 2)) {
        assertThat(getStatus(context, voterId).getRoot().getRecoveryDetail())
            .contains("1 of the nodes " + nodeIds.subList(lastNeededId, nodeIds.size()));
      }
      startAndWaitUntilReady(context, lastNeededId);
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  @SeededTest
  void votersThatHaveAllRestartedAdmitAWipedLearner(long seed) {
    try (TestCluster context = TestCluster.startWithLearners(seed, 1)) {
      List.of(0, 1, 2, 3).forEach(context::waitUntilReady);
      long version = putRate(context);
      context.runFor(1_000);
      List.of(0, 1, 2, 3).forEach(context.cluster::crashNode);
      context.cluster.getConsensus().replaceDisk(3, new Disk());

      startAndWaitUntilReady(context, 0, 1, 2, 3);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  @SeededTest
  void votersThatHaveAllRestartedDoNotWaitForANodeThatNeverStarted(long seed) {
    try (TestCluster context = TestCluster.startWithSpareNode(seed, 3)) {
      context.cluster.crashNode(3);
      long version = putRate(context);
      ChangeMembershipRequest addition =
          ChangeMembershipRequest.newBuilder().setAdd(ClusterSettings.createNodeInfo(3)).build();
      context.callWithRetries(api -> api.changeMembership(addition));
      context.runFor(5_000);
      List.of(0, 1, 2).forEach(context.cluster::crashNode);

      startAndWaitUntilReady(context, 0, 1, 2);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
      startAndWaitUntilReady(context, 3);
    }
  }

  /** The layout drops the node, which then exits, before the root group's configuration does. */
  @SeededTest
  void votersThatHaveAllRestartedDoNotWaitForARemovedLearner(long seed) {
    try (TestCluster context = TestCluster.startWithLearners(seed, 1)) {
      List.of(0, 1, 2, 3).forEach(context::waitUntilReady);
      long version = putRate(context);
      ChangeMembershipRequest removal = ChangeMembershipRequest.newBuilder().setRemove(3).build();
      context.callWithRetries(api -> api.changeMembership(removal));
      context.waitUntil(
          () -> context.cluster.getConsensus().getSavedLayout(0).getRemovedNodesList().contains(3));
      List.of(0, 1, 2, 3).forEach(context.cluster::crashNode);

      startAndWaitUntilReady(context, 0, 1, 2);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  /** The voters have received the removal, and stop before they have saved that layout. */
  @SeededTest
  void votersThatHaveAllRestartedDoNotWaitForALearnerWhoseRemovalNoneHasSaved(long seed) {
    try (TestCluster context = TestCluster.startWithLearners(seed, 1)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      List.of(0, 1, 2, 3).forEach(context::waitUntilReady);
      ChangeMembershipRequest removal = ChangeMembershipRequest.newBuilder().setRemove(3).build();
      context.transport.retryCall(api -> api.changeMembership(removal), _ -> {});
      context.waitUntil(() -> consensus.getSavedLayout(0).getLeavingNodesList().contains(3));
      ClusterLayout leavingLayout = consensus.getSavedLayout(0);
      context.waitUntil(
          () ->
              IntStream.range(0, 4)
                  .anyMatch(id -> consensus.getSavedLayout(id).getRemovedNodesList().contains(3)));
      List.of(0, 1, 2, 3).forEach(context.cluster::crashNode);
      List.of(0, 1, 2).forEach(nodeId -> consensus.saveLayout(nodeId, leavingLayout));

      startAndWaitUntilReady(context, 0, 1, 2);
    }
  }

  @Test
  void trustedDiskWithoutAMajorityNamesTheRemedy() {
    try (TestCluster context = new TestCluster(1)) {
      putRate(context);
      List.of(0, 1, 2).forEach(context.cluster::crashNode);

      context.cluster.startWithRecoveryFlag(0, Set.of());
      context.runFor(15_000);

      assertThat(getStatus(context, 0).getRoot().getRecoveryDetail())
          .contains("nodes [1, 2] have reported no replica", "--force-members");
    }
  }

  /** Neither disk shows the demotion, and node 0 has the only other copy of the write. */
  @SeededTest
  void demotedNodeAndOldDiskFormNoMajority(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      Disk oldDisk = context.cluster.getConsensus().copyDisk(1);
      context.network.dropMessages(matchNode(2));
      context.runFor(10_000);
      long version = putRate(context);
      context.cluster.crashNode(0);
      context.cluster.crashNode(1);
      context.cluster.getConsensus().replaceDisk(1, oldDisk);
      context.healNetwork();

      assertWaitsForNodeZero(context);

      startAndWaitUntilReady(context, 0, 1, 2);
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  @SeededTest
  void silenceWithoutACommittedDemotionEndsNoWait(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.crashNode(0);
      context.cluster.crashNode(1);
      assertWaitsForNodeZero(context);
      assertVoters(context, 0, 1, 2);

      startAndWaitUntilReady(context, 0, 1, 2);
    }
  }

  @SeededTest
  void pausedNodeIsReadyOnlyOnceItIsPromotedAgain(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.getNode(2).getProcess().pause(9 * SECOND);
      context.runFor(8_990);
      assertVoters(context, 0, 1);
      startAndWaitUntilReady(context, 2);
      assertVoters(context, 0, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {ROOT_GROUP, SHARD_GROUP})
  void nodeIsNotReadyWhileItsDemotionIsUncommitted(int groupId) {
    try (TestCluster context = new TestCluster(1)) {
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      context.electLeader(groupId, 0);
      context.runFor(1_000);
      Replica leader = context.getReplica(0, groupId);
      context.cluster.getNode(2).getProcess().pause(8 * SECOND);
      // The demotion needs node 1, whose acknowledgement is delayed as by a slow sync.
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              channel == groupId
                  && senderId == 1
                  && !leader.getMembership().previousVoters().isEmpty());
      context.runFor(11_500);
      assertThat(leader.getMembership().members().voters()).containsExactly(0, 1);
      assertVoters(context, 0, 1, 2);

      assertThat(getStatus(context, 2).getIsReady()).isFalse();

      context.network.releaseMessages();
      context.waitUntilReady(2);
      assertThat(leader.getMembership().members().voters()).containsExactly(0, 1, 2);
      assertVoters(context, 0, 1, 2);
    }
  }

  @SeededTest
  void nodeWhoseDiskHangsIsDemotedAndNotReady(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.getNode(1).reportDiskStall();
      context.network.dropMessages(matchNode(1, ROOT_GROUP, SHARD_GROUP));
      context.runFor(10_000);

      assertVoters(context, 0, 2);
      assertThat(getStatus(context, 1).getIsReady()).isFalse();
      context.cluster.crashNode(2);
      startAndWaitUntilReady(context, 2);
    }
  }

  /** A demotion of node 1 would need node 2 for every later commit. */
  @SeededTest
  void writesResumeAfterADiskStallDuringWhichAnotherNodeFailed(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.cluster.getNode(1).reportDiskStall();
      context.runFor(1_000);
      context.cluster.crashNode(2);
      context.runFor(9_000);
      context.cluster.getNode(1).endDiskStall();
      context.runFor(3_000);

      long version = putRate(context);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
      assertVoters(context, 0, 1);
    }
  }

  @SeededTest
  void nodesStayReadyWhileAllDisksAreStalled(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Integer> nodeIds = List.of(0, 1, 2);
      nodeIds.forEach(context::waitUntilReady);
      nodeIds.forEach(nodeId -> context.cluster.getNode(nodeId).reportDiskStall());
      context.runFor(10_000);

      assertThat(nodeIds).allMatch(nodeId -> getStatus(context, nodeId).getIsReady());
      assertThat(nodeIds).allMatch(nodeId -> getStatus(context, nodeId).getIsDiskStalled());
      assertVoters(context, 0, 1, 2);
    }
  }

  @SeededTest
  void nodeThatKeepsFailingToStartIsDemoted(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.waitUntilReady(1);
      // It sends heartbeats, but never catches up.
      context.network.dropMessages(matchNode(1, SHARD_GROUP));
      for (int startCount = 0; startCount < 5; startCount++) {
        context.cluster.crashNode(1);
        context.runFor(2_000);
        context.cluster.startNode(1);
        context.runFor(1_000);
      }
      assertVoters(context, 0, 2);

      context.healNetwork();
      context.waitUntilReady(1);
      assertVoters(context, 0, 1, 2);
    }
  }

  /** A restarted replica cannot tell this history from one in which its disk is an old copy. */
  @Test
  @ExpectedToFail(
      value = "a restarted voter of three needs both others until the failed one is demoted",
      withExceptions = OpenBugException.class)
  void nodeRestartsJustAfterAnotherHasFailed() {
    try (TestCluster context = new TestCluster(1)) {
      context.cluster.crashNode(0);
      context.cluster.crashNode(1);
      context.cluster.startNode(1);
      context.runFor(60_000);

      NodeStatus status = getStatus(context, 1);
      assertBugIsFixed(() -> assertThat(status.getIsReady()).isTrue());
    }
  }

  @Test
  @ExpectedToFail(
      value = "the root group has no takeover, so two voters need each other for a promotion",
      withExceptions = OpenBugException.class)
  void secondRootVoterFailsBeforeADemotedNodeReturns() {
    try (TestCluster context = new TestCluster(1)) {
      context.network.dropMessages(matchNode(1));
      context.runFor(10_000);
      assertVoters(context, 0, 2);
      context.cluster.crashNode(2);
      context.healNetwork();
      context.runFor(60_000);

      NodeStatus status = getStatus(context, 0);
      assertBugIsFixed(() -> assertThat(status.getIsReady()).isTrue());
    }
  }

  @Test
  @ExpectedToFail(
      value = "voters that have all restarted cannot rule out a recovery on the demoted node",
      withExceptions = OpenBugException.class)
  void bothVotersRestartBesideADeadNode() {
    try (TestCluster context = new TestCluster(1)) {
      context.cluster.crashNode(2);
      context.runFor(10_000);
      context.cluster.crashNode(0);
      context.cluster.crashNode(1);
      List.of(0, 1).forEach(context.cluster::startNode);
      context.runFor(60_000);

      List<NodeStatus> statuses = List.of(getStatus(context, 0), getStatus(context, 1));
      assertBugIsFixed(() -> assertThat(statuses).allMatch(NodeStatus::getIsReady));
    }
  }

  @Test
  @ExpectedToFail(
      value = "an empty disk may have replaced that of a recovery on the demoted node",
      withExceptions = OpenBugException.class)
  void bothVotersRestartBesideADemotedNodeWithAnEmptyDisk() {
    try (TestCluster context = new TestCluster(1)) {
      restartBothVotersBesideAWipedNode(context);

      NodeStatus status = getStatus(context, 0);
      assertBugIsFixed(() -> assertThat(status.getIsReady()).isTrue());
    }
  }

  /** An added node that never started is such a learner if release 0.4.0 has added it. */
  @Test
  @ExpectedToFail(
      value = "voters that have all restarted cannot rule out a recovery on the only learner",
      withExceptions = OpenBugException.class)
  void allVotersRestartBesideADeadLearner() {
    try (TestCluster context = TestCluster.startWithLearners(1, 1)) {
      List.of(0, 1, 2, 3).forEach(context::waitUntilReady);
      context.cluster.crashNode(3);
      context.runFor(10_000);
      List.of(0, 1, 2).forEach(context.cluster::crashNode);
      List.of(0, 1, 2).forEach(context.cluster::startNode);
      context.runFor(30_000);

      NodeStatus status = getStatus(context, 0);
      assertBugIsFixed(() -> assertThat(status.getIsReady()).isTrue());
    }
  }

  @SeededTest
  void allVotersRestartAfterOneHasLostItsLayout(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      long version = putRate(context);
      List.of(0, 1, 2).forEach(context.cluster::crashNode);
      context.cluster.getConsensus().saveLayout(2, ClusterLayout.getDefaultInstance());

      startAndWaitUntilReady(context, 0, 1, 2);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  /** The dropped nodes give the survivor their old layout, but its log shows the recovery. */
  @SeededTest
  void survivorThatHasLostItsLayoutRevivesNoDroppedNode(long seed) {
    TestCluster context = new TestCluster(seed);
    List.of(0, 1, 2).forEach(context::waitUntilReady);
    putRate(context);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.cluster.startWithRecoveryFlag(2, Set.of(2));
    context.waitUntilReady(2);
    context.cluster.crashNode(2);
    context.cluster.getConsensus().saveLayout(2, ClusterLayout.getDefaultInstance());

    List.of(0, 1, 2).forEach(context.cluster::startNode);

    assertThat(
            context.scheduler.runUntil(
                () ->
                    context.cluster.getConsensus().getReplicas().stream()
                        .anyMatch(replica -> replica.getNodeId() != 2 && replica.isLeader()),
                30 * SECOND))
        .as("a dropped node leads")
        .isFalse();
  }

  @SeededTest
  void flagOnTheEmptyDemotedNodeEndsTheWaitOfTheVoters(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      long version = restartBothVotersBesideAWipedNode(context);
      assertThat(getStatus(context, 0).getRoot().getRecoveryDetail())
          .contains("demoted nodes [2]", "with --trust-disk if they have lost their disks");

      context.cluster.crashNode(2);
      context.cluster.startNode(2, true);

      startAndWaitUntilReady(context, 0, 1, 2);
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  /** Node 0 cannot tell this from a partition during which the others have removed node 2. */
  @SeededTest
  void wipedNodeWaitsForAnOperatorWhileAnotherRestarts(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      long version = putRate(context);
      context.cluster.crashNode(1);
      context.restartWithDisk(2, new Disk());

      assertOnlyFlagAdmitsNodeTwo(context);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  @Test
  void wipedNodeWaitsForAnOperatorAfterALongOutageOfTwoNodes() {
    try (TestCluster context = new TestCluster(1)) {
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      long version = putRate(context);
      context.cluster.crashNode(1);
      context.cluster.crashNode(2);
      context.runFor(40_000);
      context.cluster.getConsensus().replaceDisk(2, new Disk());

      assertOnlyFlagAdmitsNodeTwo(context);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  @SeededTest
  void admittedDirectoryNeedsNoOperatorAfterARestartOfAllNodes(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      long version = putRate(context);
      context.restartWithDisk(2, new Disk());
      context.waitUntilReady(2);
      List.of(0, 1, 2).forEach(context.cluster::crashNode);

      startAndWaitUntilReady(context, 0, 1, 2);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  private static void assertOnlyFlagAdmitsNodeTwo(TestCluster context) {
    List.of(1, 2).forEach(context.cluster::startNode);
    context.runFor(15_000);
    assertThat(getStatus(context, 2).getRoot().getRecoveryDetail())
        .contains("the new data directories of nodes [2]", "--trust-disk");
    context.cluster.crashNode(2);
    context.cluster.startNode(2, true);
    startAndWaitUntilReady(context, 0, 1, 2);
  }

  /** Returns the version of a write that followed the demotion of node 2. */
  private static long restartBothVotersBesideAWipedNode(TestCluster context) {
    context.cluster.crashNode(2);
    context.runFor(10_000);
    long version = putRate(context);
    context.cluster.crashNode(0);
    context.cluster.crashNode(1);
    context.cluster.getConsensus().replaceDisk(2, new Disk());
    List.of(0, 1, 2).forEach(context.cluster::startNode);
    context.runFor(15_000);
    return version;
  }

  private static void assertWaitsForNodeZero(TestCluster context) {
    context.cluster.startNode(1);
    context.runFor(15_000);
    assertThat(getStatus(context, 1).getRoot().getRecoveryDetail()).contains("nodes [0]");
    assertThat(getStatus(context, 2).getIsReady()).isFalse();
  }

  private static long putRate(TestCluster context) {
    WriteRequest write =
        context.createWrite(
            Writer.createPut("rate", context.cluster.getScheduler().getTimeNanos()));
    return context.callWithRetries(api -> api.write(write)).getVersion();
  }

  private static void startAndWaitUntilReady(TestCluster context, Integer... nodeIds) {
    List.of(nodeIds).forEach(context.cluster::startNode);
    List.of(nodeIds).forEach(context::waitUntilReady);
  }

  private static NodeStatus getStatus(TestCluster context, int nodeId) {
    return context.waitFor(context.getApi(nodeId).getStatus());
  }

  private static void assertVoters(TestCluster context, Integer... expectedIds) {
    for (int groupId : List.of(ROOT_GROUP, SHARD_GROUP)) {
      assertThat(context.cluster.getConsensus().getCommittedMembers(groupId).voters())
          .containsExactly(expectedIds);
    }
  }
}
