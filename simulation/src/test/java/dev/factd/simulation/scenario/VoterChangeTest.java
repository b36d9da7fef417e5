package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults during and after the replacement of a voter. */
class VoterChangeTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "3, 0", "3, 1", "5, 0", "5, 1"})
  void groupElectsALeaderIfOnlyTheOutgoingVoterHasItsRemoval(int replicaCount, int groupId) {
    try (TestCluster context = TestCluster.startWithSpareNode(1, replicaCount)) {
      Replica outgoing = context.getReplica(0, groupId);
      replaceNode(context, 0);
      Predicate<Replica> hasJointEntry =
          replica ->
              replica.getGroupId() == groupId
                  && !replica.getMembership().members().voters().contains(0);
      context.waitUntil(
          () -> context.cluster.getConsensus().getReplicas().stream().anyMatch(hasJointEntry));
      // The joint entry may overtake an earlier one, so node 0 can reject requests until it has it.
      context.network.dropMessages(
          (senderId, receiverId, channel) ->
              channel == groupId
                  && receiverId != 0
                  && (senderId != 0 || hasJointEntry.test(outgoing)));
      context.waitUntil(() -> hasJointEntry.test(outgoing));
      // It can win the election only with the entries that follow the joint entry too.
      context.runFor(600);
      dropGroupMessages(context, groupId, 20);
      // It leads in the joint configuration, and nobody receives the entry that ends it.
      outgoing.startElection();
      context.waitUntil(() -> outgoing.getMembership().previousVoters().isEmpty());
      assertThat(outgoing.isLeader()).isTrue();
      for (int nodeId = 1; nodeId <= replicaCount / 2; nodeId++) {
        context.cluster.crashNode(nodeId);
      }
      dropGroupMessages(context, groupId, 6_000);
      assertThat(hasLeader(context, groupId)).isFalse();

      context.runFor(20_000);

      assertThat(hasLeader(context, groupId)).isTrue();
      // One of the crashed nodes has been demoted.
      assertThat(context.cluster.getConsensus().getCommittedMembers(groupId).voters())
          .hasSize(Math.max(1, replicaCount - 1))
          .contains(replicaCount)
          .doesNotContain(0);
    }
  }

  @SeededTest
  void oldVotersThatForgotAMoveWaitForItsDestination(long seed) {
    try (TestCluster context = TestCluster.startWithSpareNode(seed, 3)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      context.electLeader(SHARD_GROUP, 1);
      Disk oldDisk = consensus.copyDisk(1);
      context.network.dropMessages(matchNode(0, SHARD_GROUP));
      context.defineQuote();
      replaceNode(context, 2);
      // The layout does not yet record the end of the move.
      context.waitUntil(() -> !consensus.getCommittedMembers(SHARD_GROUP).voters().contains(2));

      context.restartWithDisk(1, oldDisk);
      context.restartWithDisk(2, new Disk());
      dropGroupMessages(context, SHARD_GROUP, 20);
      context.network.dropMessages(matchNode(3, SHARD_GROUP));
      context.runFor(10_000);

      assertThat(hasLeader(context, SHARD_GROUP)).isFalse();
      assertThat(context.getReplica(1, SHARD_GROUP).describeRecovery()).contains("[3]");
      context.healNetwork();
      assertThat(context.explainFact("quote").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  /** The removed node starts as a founder again, beside a lagging voter and an empty one. */
  @SeededTest
  void wipedNodeThatWasReportedRemovedCannotReviveTheOldVoters(long seed) {
    try (TestCluster context = TestCluster.startWithSpareNode(seed, 3)) {
      BooleanSupplier isRemoved =
          () -> context.cluster.getConsensus().getSavedLayout(3).getRemovedNodesList().contains(2);
      context.network.dropMessages(matchNode(0));
      WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
      long version = context.callWithRetries(api -> api.write(write)).getVersion();
      replaceNode(context, 2);
      context.runFor(30_000);
      if (!isRemoved.getAsBoolean()) {
        context.healNetwork();
        context.waitUntil(isRemoved);
      }

      context.network.dropMessages(matchNode(3));
      context.restartWithDisk(1, new Disk());
      context.restartWithDisk(2, new Disk());
      context.runFor(10_000);

      assertThat(hasLeader(context, ROOT_GROUP)).isFalse();
      context.healNetwork();
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
    }
  }

  /** Node 0 misses the whole replacement, and node 1 forgets it. */
  @SeededTest
  void nodeThatWasCutOffDoesNotAdmitAWipedRemovedNode(long seed) {
    try (TestCluster context = TestCluster.startWithSpareNode(seed, 3)) {
      SimulatedConsensus consensus = context.cluster.getConsensus();
      List.of(0, 1, 2).forEach(context::waitUntilReady);
      Disk oldDisk = consensus.copyDisk(1);
      context.network.dropMessages(matchNode(0));
      replaceNode(context, 2);
      context.waitUntil(() -> consensus.getSavedLayout(2).getRemovedNodesList().contains(2));
      context.runFor(5_000);
      WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
      long version = context.callWithRetries(api -> api.write(write)).getVersion();

      context.network.dropMessages(matchNode(3));
      context.restartWithDisk(1, oldDisk);
      context.restartWithDisk(2, new Disk());
      assertNodeTwoIsNotAdmitted(context);
      // The directory now has the layout of node 0, and must still count as new.
      context.restartWithDisk(2, consensus.copyDisk(2));
      assertNodeTwoIsNotAdmitted(context);

      context.healNetwork();
      List.of(0, 1, 3).forEach(context::waitUntilReady);
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
      assertThat(context.cluster.getNode(2).getProcess().isRunning()).isFalse();
    }
  }

  /** Nodes 0 to 2 have the disks and get the messages that two ordinary restarts would cause. */
  @Test
  @ExpectedToFail(
      value = "old copies of two of three voters look like two ordinary restarts",
      withExceptions = OpenBugException.class)
  void oldCopiesOfARemovedNodeAndAMemberElectNoLeader() {
    TestCluster context = TestCluster.startWithSpareNode(1, 3);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    List.of(0, 1, 2).forEach(context::waitUntilReady);
    Disk memberCopy = consensus.copyDisk(1);
    Disk removedCopy = consensus.copyDisk(2);
    context.network.dropMessages(matchNode(0));
    replaceNode(context, 2);
    context.waitUntil(() -> consensus.getSavedLayout(2).getRemovedNodesList().contains(2));

    context.network.dropMessages(matchNode(3));
    context.restartWithDisk(1, memberCopy);
    context.restartWithDisk(2, removedCopy);

    // A leader of the former voters may replace a committed entry, which the simulation reports.
    assertBugIsFixed(
        () -> {
          context.runFor(10_000);
          assertThat(hasLeader(context, ROOT_GROUP)).isFalse();
        });
  }

  private static void assertNodeTwoIsNotAdmitted(TestCluster context) {
    context.runFor(10_000);
    assertThat(hasLeader(context, ROOT_GROUP)).isFalse();
    for (int nodeId : List.of(1, 2)) {
      assertThat(context.getReplica(nodeId, ROOT_GROUP).describeRecovery())
          .contains("no current majority can admit the new data directories of nodes [2]");
    }
    assertThat(context.waitFor(context.getApi(0).getStatus()).getIsReady()).isFalse();
  }

  private static void replaceNode(TestCluster context, int nodeId) {
    ChangeMembershipRequest request =
        ChangeMembershipRequest.newBuilder()
            .setRemove(nodeId)
            .setAdd(ClusterSettings.createNodeInfo(context.cluster.getSettings().nodeCount()))
            .build();
    context.callWithRetries(api -> api.changeMembership(request));
  }

  private static void dropGroupMessages(TestCluster context, int groupId, long durationMillis) {
    context.network.dropMessages((_, _, channel) -> channel == groupId);
    context.runFor(durationMillis);
    context.healNetwork();
  }

  private static boolean hasLeader(TestCluster context, int groupId) {
    return context.cluster.getConsensus().getReplicas().stream()
        .anyMatch(replica -> replica.getGroupId() == groupId && replica.isLeader());
  }
}
