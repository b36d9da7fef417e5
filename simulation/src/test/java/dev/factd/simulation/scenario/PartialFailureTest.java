package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Degradation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.consensus.Replica;
import dev.factd.transport.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One function of a node fails, while the node still answers heartbeats. */
class PartialFailureTest {
  @Test
  void writesResumeAfterTheRootLeaderHasLostItsBulkLane() {
    TestCluster context = startCluster();

    context.network.disconnectLane(0, Lane.BULK);

    assertWriteSucceedsWithin(context, 30 * SECOND);
  }

  @Test
  void nodeThatHasLostEntriesRegainsItsShardOnlyOnceItsLargePacketsArrive() {
    TestCluster context = startCluster();
    Replica preferred = context.getReplica(0, SHARD_GROUP);
    context.waitUntil(preferred::isLeader);
    SimulatedNode node = context.cluster.getNode(0);
    node.setMaxMessageBytes(1_400);
    node.reportLostEntries(true);
    context.waitUntil(() -> !preferred.isLeader());
    node.reportLostEntries(false);

    assertThat(context.scheduler.runUntil(preferred::isLeader, 60 * SECOND)).isFalse();
    assertThat(context.getStatus(0).getDegradation())
        .isEqualTo(Degradation.DEGRADATION_LARGE_PACKET_LOSS);

    node.setMaxMessageBytes(Integer.MAX_VALUE);
    assertThat(context.scheduler.runUntil(preferred::isLeader, 60 * SECOND)).isTrue();
  }

  @Test
  void repairsResumeAfterAShardLeaderHasLostItsBarrierLane() {
    TestCluster context = startCluster();
    context.electLeader(ROOT_GROUP, 1);
    context.electLeader(SHARD_GROUP, 0);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");

    context.network.disconnectLane(0, Lane.BARRIER);
    context.waitFor(context.getApi(1).write(context.createWrite(Writer.createPut("rate", 2))));
    context.runFor(45_000);

    FactStatus status = context.lookupFact(1, "quote").getStatus();
    assertThat(status).isEqualTo(FactStatus.FACT_STATUS_VALID);
  }

  /** The long task stands for a write of notices to {@code scratch/}, which that loop does. */
  @Test
  void statusNamesAHungDiskThatBlocksAShardLoop() {
    TestCluster context = startCluster();
    SimulatedNode node = context.cluster.getNode(2);
    node.reportDiskStall();
    node.getShardLoop(0).setTaskDuration(600 * SECOND);
    context.runFor(15_000);

    CompletableFuture<NodeStatus> status = context.getApi(2).getStatus();
    context.runFor(2_000);

    assertThat(status).isCompletedWithValueMatching(NodeStatus::getIsDiskStalled);
  }

  @Test
  void writesResumeWhenANodeReturnsWhoseDemotionBeganJustAfterASecondFailure() {
    TestCluster context = startCluster();
    context.network.dropMessages(matchNode(1));
    context.runFor(6_500);
    context.cluster.crashNode(2);
    context.runFor(5_000);

    context.healNetwork();

    assertWriteSucceedsWithin(context, 30 * SECOND);
  }

  @Test
  void statusShowsThatALeaderCommitsNothing() {
    TestCluster context = startCluster();
    List.of(1, 2).forEach(nodeId -> context.cluster.getNode(nodeId).getDrive().startHang());

    var _ = context.getApi(0).write(context.createWrite(Writer.createPut("rate", 1)));
    context.runFor(3_500);

    assertThat(context.getStatus(0).getRoot().getCommitWaitSeconds()).isEqualTo(3);
    List.of(1, 2).forEach(nodeId -> context.cluster.getNode(nodeId).getDrive().endHang());
    context.runFor(500);
    assertThat(context.getStatus(0).getRoot().getCommitWaitSeconds()).isZero();
  }

  /** The operations of the slow disk overlap, so one is always older than a second. */
  @Test
  void deadNodeIsDemotedBesideASlowDisk() {
    TestCluster context = startCluster();
    context.cluster.getNode(1).reportSlowDisk(3 * SECOND);

    context.cluster.crashNode(2);
    context.runFor(15_000);

    assertThat(context.cluster.getConsensus().getCommittedMembers(ROOT_GROUP).voters())
        .containsExactly(0, 1);
  }

  /** When one operation of 10 s ends, the next has been running for 5 s. */
  @Test
  void nodeIsNotReadyBetweenOverlappingDiskStalls() {
    TestCluster context = startCluster();
    context.cluster.getNode(1).reportSlowDisk(10 * SECOND);
    context.runFor(10_000);

    for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += 100) {
      assertThat(context.getStatus(1).getIsReady()).isFalse();
      assertThat(context.cluster.getConsensus().getCommittedMembers(ROOT_GROUP).voters())
          .containsExactly(0, 2);
      context.runFor(100);
    }

    context.cluster.getNode(1).endDiskStall();
    context.runFor(2_000);
    assertThat(context.getStatus(1).getIsReady()).isTrue();
  }

  /** The root group has no takeover, and an election would need the vote of the hung disk. */
  @Test
  void rootLeaderKeepsItsTermWhileTheDiskOfTheOnlyOtherVoterHangs() {
    TestCluster context = startCluster();
    context.cluster.crashNode(2);
    context.runFor(10_000);
    long term = context.getStatus(0).getRoot().getTerm();
    context.cluster.getNode(1).getDrive().startHang();
    context.cluster.startNode(2);
    var _ = context.getApi(0).write(context.createWrite(Writer.createPut("rate", 1)));

    context.runFor(15_000);
    context.cluster.getNode(1).getDrive().endHang();

    assertWriteSucceedsWithin(context, SECOND);
    assertThat(context.getStatus(0).getRoot().getTerm()).isEqualTo(term);
  }

  /** Node 0 leads the root group. */
  private static TestCluster startCluster() {
    TestCluster context = DegradedNodeTest.startCluster(1);
    List.of(0, 1, 2).forEach(context::waitUntilReady);
    context.putEvidence("rate", 0);
    return context;
  }

  private static void assertWriteSucceedsWithin(TestCluster context, long timeoutNanos) {
    WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
    CompletableFuture<Object> response = new CompletableFuture<>();
    context.transport.retryCall(_ -> context.getApi(1).write(write), response::complete);
    context.scheduler.runUntil(response::isDone, timeoutNanos);
    assertThat(response).isCompleted();
  }
}
