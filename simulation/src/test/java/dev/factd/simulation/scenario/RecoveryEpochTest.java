package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recoveries may lose writes, so these tests do not close the cluster, which runs the oracle. */
class RecoveryEpochTest {
  @Test
  @ExpectedToFail(
      value = "A recovery commits a survivor's uncommitted entries with their old versions",
      withExceptions = OpenBugException.class)
  void recoveryGivesNoVersionASecondNotice() {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    ManualWorker oldWorker = new ManualWorker(context, SHARD_LEADER);
    Job job = oldWorker.takeJob();
    context.runFor(100);
    context.network.dropMessages(matchNode(SHARD_LEADER, SHARD_GROUP));
    var _ = oldWorker.startCommit(job);
    context.runFor(100);
    context.electLeader(SHARD_GROUP, 1);
    context.putEvidence("rate", 2);
    ManualWorker worker = new ManualWorker(context, 1);
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    Notice committed = context.collectNotices("quote").getFirst();
    RecoveryChecker checker = new RecoveryChecker(context.cluster.getHistory(), context.catalog);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    checker.recordCrash();
    context.healNetwork();

    context.cluster.startWithRecoveryFlag(SHARD_LEADER, Set.of(SHARD_LEADER));
    context.waitUntilReady(SHARD_LEADER);

    List<Notice> notices = context.collectNotices("quote");
    assertBugIsFixed(() -> assertThat(notices).contains(committed));
  }

  @Test
  @ExpectedToFail(
      value = "Trusted replicas wait for the entry that ended a move, although no disk has it",
      withExceptions = OpenBugException.class)
  void trustedShardLogsFromBeforeAMoveElectALeader() {
    TestCluster context = TestCluster.startWithSpareNode(1, 3);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    context.defineQuote();
    context.runFor(100);
    Map<Integer, Disk> oldDisks =
        Map.of(0, consensus.copyDisk(0), 1, consensus.copyDisk(1), 3, new Disk());
    ChangeMembershipRequest replacement =
        ChangeMembershipRequest.newBuilder()
            .setRemove(2)
            .setAdd(ClusterSettings.createNodeInfo(3))
            .build();
    context.transport.retryCall(api -> api.changeMembership(replacement), _ -> {});
    context.waitUntil(() -> !context.cluster.getNode(2).getProcess().isRunning());
    context.runFor(1_000);
    List.of(0, 1, 3).forEach(context.cluster::crashNode);
    // Node 3 had no replica of the shard before the move.
    oldDisks.forEach(
        (nodeId, oldDisk) ->
            consensus.replaceDisk(
                nodeId, consensus.copyDisk(nodeId).replaceLog(SHARD_GROUP, oldDisk)));

    List.of(0, 1, 3).forEach(nodeId -> context.cluster.startWithRecoveryFlag(nodeId, Set.of()));
    context.runFor(60_000);

    NodeStatus status = context.getStatus(0);
    assertThat(status.getTopology().hasRootLeader()).isTrue();
    assertBugIsFixed(() -> assertThat(status.getIsReady()).isTrue());
  }
}
