package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Replica;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Node 0 has started the root group's epoch, and the running voters 1 and 2 lack its snapshot. */
class UnstableEpochTest {
  private static final int LEARNER_ID = 3;

  @SeededTest
  void lookupReturnsNoVersionBelowThatOfANotice(long seed) {
    TestCluster context = startWithValidQuote(seed);

    startEpochOnNodeZero(context);
    // Node 1 runs its barriers with node 2.
    context.network.dropMessages(
        (senderId, receiverId, channel) ->
            channel == ROOT_GROUP || (senderId == 0 && receiverId == 1 && channel == PEER_CHANNEL));
    // The followers of the shard have stored a new commit, but still have the old one in memory.
    List.of(1, 2).forEach(nodeId -> context.getReplica(nodeId, SHARD_GROUP).delayApply(3 * SECOND));
    long noticeVersion = context.collectNotices("quote").getLast().getVersion();

    LookupResult result = context.lookupFact(1, "quote");
    assertThat(result.getStatus() == FACT_STATUS_VALID && result.getVersion() < noticeVersion)
        .as("%s follows the notice of version %s", result, noticeVersion)
        .isFalse();
    context.healNetwork();
    context.waitUntil(() -> context.cluster.getHistory().getNotices("quote").size() > 1);
    assertThat(context.waitUntilValid("quote").getVersion()).isGreaterThan(noticeVersion);
  }

  @SeededTest
  void lookupIsRefusedAfterAWriteThatOnlyTheEpochHasApplied(long seed) {
    TestCluster context = startWithValidQuote(seed);
    var _ = applyWriteOnlyOnNodeZero(context, context.createWrite(Writer.createPut("rate", 2)));

    assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
    context.healNetwork();
    context.waitUntilValid("quote");
  }

  @SeededTest
  void noBarrierPassesWhileTheSnapshotOfTheEpochIsQueued(long seed) {
    TestCluster context = startWithValidQuote(seed);
    var _ = applyWriteOnlyOnNodeZero(context, context.createWrite(Writer.createPut("rate", 2)));
    context.network.dropMessages(matchNode(0, PEER_CHANNEL));
    context.getReplica(0, ROOT_GROUP).startElection();
    for (int nodeId : List.of(1, 2)) {
      Replica replica = context.getReplica(nodeId, ROOT_GROUP);
      context.waitUntil(() -> RecoveryEpoch.isBetween(0, replica.getAppliedIndex()));
      long revision = context.getStatus(nodeId).getTopology().getRevision();
      assertThat(RecoveryEpoch.isBetween(0, revision)).isFalse();
    }

    var read = context.getApi(1).getEvidence(GetRequest.newBuilder().addKeys("rate").build());
    context.waitUntil(read::isDone);

    assertThat(read).isCompletedExceptionally();
    context.healNetwork();
    context.waitUntilValid("quote");
  }

  @SeededTest
  void writeIsNotAcknowledgedUntilAMajorityHasTheEpoch(long seed) {
    TestCluster context = startWithValidQuote(seed);
    WriteRequest write = context.createWrite(Writer.createPut("rate", 2));
    CompletableFuture<WriteResponse> pendingAttempt = applyWriteOnlyOnNodeZero(context, write);
    CompletableFuture<WriteResponse> retry = context.getApi(0).write(write);
    context.runFor(5_000);

    assertThat(pendingAttempt).isCompletedExceptionally();
    assertThat(retry).isCompletedExceptionally();
    context.healNetwork();
    WriteResponse response = context.callWithRetries(api -> api.write(write));
    assertThat(response.getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    assertThat(RecoveryEpoch.isBetween(0, response.getRevision())).isFalse();
  }

  /**
   * The epoch applies the committed entries of its log, although they may not be stable. Returns
   * the attempt that is pending at that time.
   */
  private static CompletableFuture<WriteResponse> applyWriteOnlyOnNodeZero(
      TestCluster context, WriteRequest write) {
    List.of(1, 2).forEach(nodeId -> context.getReplica(nodeId, ROOT_GROUP).delayApply(10 * SECOND));
    context.network.dropMessages(matchNode(0, PEER_CHANNEL));
    CompletableFuture<WriteResponse> attempt = context.getApi(0).write(write);
    context.runFor(100);
    startEpochOnNodeZero(context);
    context.network.dropMessages(matchNode(0));
    return attempt;
  }

  private static TestCluster startWithValidQuote(long seed) {
    TestCluster context = TestCluster.startWithLearners(seed, 1);
    List.of(0, 1, 2, LEARNER_ID).forEach(context::waitUntilReady);
    context.electLeader(ROOT_GROUP, 0);
    context.electLeader(SHARD_GROUP, 0);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(100);
    return context;
  }

  /** The learner's recovery flag raises the term, so every voter keeps running. */
  private static void startEpochOnNodeZero(TestCluster context) {
    context.cluster.crashNode(LEARNER_ID);
    context.cluster.startWithRecoveryFlag(LEARNER_ID, Set.of());
    Replica replica = context.getReplica(0, ROOT_GROUP);
    context.waitUntil(() -> !replica.isLeader());
    replica.startElection();
    context.waitUntil(() -> RecoveryEpoch.isBetween(0, replica.getLastPosition().index()));
  }
}
