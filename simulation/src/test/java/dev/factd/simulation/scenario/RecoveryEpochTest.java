package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.Condition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries may lose writes, so these tests do not close the cluster, which runs the oracle. */
class RecoveryEpochTest {
  @Test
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

    assertThat(context.lookupFact(SHARD_LEADER, "quote").getVersion())
        .isGreaterThan(committed.getVersion());
    assertThat(context.collectNotices("quote")).containsExactly(committed);
    assertSubscriberMustResynchronize(context, SHARD_LEADER);
  }

  @Test
  void recoveryGivesASupersededCommitNoHigherVersion() {
    TestCluster context = new TestCluster(1);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    // Otherwise the two followers could commit before the leader's disk has the entry.
    context.network.dropMessages(matchNode(1, SHARD_GROUP));
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    // The subscriber's acknowledgement, which would confirm the commit, is not in the log yet.
    Disk oldDisk = consensus.copyDisk(SHARD_LEADER);
    context.healNetwork();
    long revision = context.putEvidence("rate", 2).getRevision();
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    Notice latest = context.collectNotices("quote").getLast();
    assertThat(latest.getRevision()).isGreaterThanOrEqualTo(revision);
    RecoveryChecker checker = new RecoveryChecker(context.cluster.getHistory(), context.catalog);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    checker.recordCrash();
    // The root log keeps the new rate, and the shard's log ends with the first commit.
    consensus.replaceDisk(
        SHARD_LEADER, consensus.copyDisk(SHARD_LEADER).replaceLog(SHARD_GROUP, oldDisk));

    context.cluster.startWithRecoveryFlag(SHARD_LEADER, Set.of(SHARD_LEADER));
    context.waitUntilReady(SHARD_LEADER);

    LookupResult recovered = context.lookupFact(SHARD_LEADER, "quote");
    assertThat(recovered.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    assertThat(recovered.getVersion()).isGreaterThan(latest.getVersion());
    assertThat(context.collectNotices("quote")).endsWith(latest);
    resynchronizeSubscriber(context, SHARD_LEADER);

    ManualWorker newWorker = new ManualWorker(context, SHARD_LEADER);
    assertThat(newWorker.commitJob(newWorker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    Notice recomputed = context.collectNotices("quote").getLast();
    assertThat(recomputed.getVersion()).isGreaterThan(recovered.getVersion());
    assertThat(recomputed.getIsWithdrawn() || recomputed.getIsUnchanged()).isFalse();
  }

  private static String assertSubscriberMustResynchronize(TestCluster context, int leaderId) {
    context.runFor(1_000);
    String name =
        context.getStatus(leaderId).getShards(0).getLeader().getSubscriptions(0).getName();
    SubscribeRequest request = SubscribeRequest.newBuilder().setName(name).build();
    assertThatThrownBy(() -> context.waitFor(context.getApi(leaderId).subscribe(request)))
        .hasMessageContaining("resynchronization required");
    return name;
  }

  private static void resynchronizeSubscriber(TestCluster context, int leaderId) {
    String name = assertSubscriberMustResynchronize(context, leaderId);
    NodeApi api = context.getApi(leaderId);
    // A stream that opened between the two calls would get NOT_FOUND.
    context.auditSubscriber.setAbsent(true);
    context.runFor(10);
    context.waitFor(api.unsubscribe(UnsubscribeRequest.newBuilder().setName(name).build()));
    context.waitFor(api.subscribe(SubscribeRequest.newBuilder().setName(name).build()));
    context.auditSubscriber.setAbsent(false);
    context.runFor(500);
  }

  @Test
  void factThatIsRedefinedAfterTheLossOfItsFirstCommitIsWithdrawn() {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    context.runFor(100);
    Disk oldDisk = context.cluster.getConsensus().copyDisk(0);
    ManualWorker oldWorker = new ManualWorker(context, SHARD_LEADER);
    assertThat(oldWorker.commitJob(oldWorker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    assertThat(context.collectNotices("quote")).hasSize(1);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.cluster.getConsensus().replaceDisk(0, oldDisk);
    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);
    resynchronizeSubscriber(context, 0);

    context.redefineFact("quote");
    context.runFor(100);
    ManualWorker worker = new ManualWorker(context, 0);
    context.waitFor(
        worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));

    assertThat(context.collectNotices("quote"))
        .extracting(Notice::getIsWithdrawn)
        .containsExactly(false, true);
  }

  @Test
  void waitForALostWriteFails() {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    context.runFor(100);
    Disk oldDisk = context.cluster.getConsensus().copyDisk(0);
    long lostRevision = context.putEvidence("rate", 2).getRevision();
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.cluster.getConsensus().replaceDisk(0, oldDisk);
    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);
    long newRevision = context.putEvidence("rate", 3).getRevision();
    ManualWorker worker = new ManualWorker(context, 0);
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);

    assertThatThrownBy(() -> context.waitFor(startWait(context, 0, lostRevision)))
        .hasMessageContaining("may have lost that write");
    assertThat(context.waitFor(startWait(context, 0, newRevision)).getIsDone()).isTrue();
  }

  /** The write changes nothing, but the last commit has read the lost value. */
  @Test
  void waitForARepeatedValueCoversACommitFromBeforeTheRecovery() {
    TestCluster context = new TestCluster(1);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    context.defineQuote();
    long keptVersion = context.getEvidence("rate").getVersion();
    context.putEvidence("other", 1);
    context.runFor(100);
    Disk oldDisk = consensus.copyDisk(0);
    context.putEvidence("rate", 2);
    ManualWorker oldWorker = new ManualWorker(context, SHARD_LEADER);
    assertThat(oldWorker.commitJob(oldWorker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    context.runFor(1_000);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    consensus.replaceDisk(0, consensus.copyDisk(0).replaceLog(ROOT_GROUP, oldDisk));
    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);

    WriteResponse repeated = context.putEvidence("rate", 1);
    CompletableFuture<RepairProgress> wait = startWait(context, 0, repeated.getRevision());
    context.runFor(2_000);

    assertThat(repeated.getVersion()).isEqualTo(keptVersion);
    assertThat(wait).isNotDone();
    ManualWorker worker = new ManualWorker(context, 0);
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    assertThat(context.waitFor(wait).getIsDone()).isTrue();
  }

  private static CompletableFuture<RepairProgress> startWait(
      TestCluster context, int nodeId, long revision) {
    WaitForRepairsRequest request =
        WaitForRepairsRequest.newBuilder().setRevision(revision).setWaitMs(60_000).build();
    return context.getApi(nodeId).waitForRepairs(request, Cancellation.NONE);
  }

  @Test
  void versionOfALostWriteSatisfiesNoCondition() {
    TestCluster context = new TestCluster(1);
    long keptVersion = context.putEvidence("kept", 1).getVersion();
    context.runFor(100);
    context.network.dropMessages(matchNode(0));
    // The deposed leader appends one entry for each key, so one of them has the lost revision.
    List<String> keys = List.of("first", "second", "third", "fourth");
    WriteRequest.Builder lostWrite = WriteRequest.newBuilder();
    for (String key : keys) {
      var _ = context.getApi(0).write(context.createWrite(Writer.createPut(key, 1)));
      context.runFor(20);
      lostWrite.addChanges(Writer.createPut(key, 2));
    }
    context.electLeader(ROOT_GROUP, 1);
    long lostVersion =
        context
            .waitFor(context.getApi(1).write(context.writer.assignWriteId(lostWrite)))
            .getVersion();
    assertThat(lostVersion).isLessThanOrEqualTo(keptVersion + keys.size());
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.healNetwork();

    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);

    for (String key : keys) {
      long version = context.getEvidence(key).getVersion();
      assertThat(putIfVersion(context, key, lostVersion))
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED);
      assertThat(version).isPositive();
      assertThat(putIfVersion(context, key, version)).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
    assertThat(context.getEvidence("kept").getVersion()).isEqualTo(keptVersion);
  }

  private static WriteOutcome putIfVersion(TestCluster context, String key, long version) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .addChanges(Writer.createPut(key, 3))
            .addConditions(Condition.newBuilder().setKey(key).setVersion(version));
    return context
        .waitFor(context.getApi(0).write(context.writer.assignWriteId(request)))
        .getOutcome();
  }

  /** The recovered layout abandons the move, whose destination already is the only voter. */
  @Test
  void forcedShardContinuesFromTheDestinationOfAnAbandonedMove() {
    long answerCount =
        LongStream.rangeClosed(1, 30).filter(RecoveryEpochTest::forceAfterAbandonedMove).count();

    assertThat(answerCount).as("runs in which the source has answered").isGreaterThanOrEqualTo(3);
  }

  /** The source's disk is from during the move, so each of the two disks has one voter: itself. */
  @ParameterizedTest
  @CsvSource({"1, 0", "3, 1500", "7, 1500", "5, 2100", "1, 2500", "1, 3000", "9, 4500", "8, 10000"})
  void trustedSourceAndDestinationOfAMoveContinueOneLog(long seed, int startIntervalMillis) {
    assertTrustedHostsOfAMoveKeepADefinition(seed, startIntervalMillis, 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 500", "3, 3000"})
  void trustedHostsOfAMoveThatCannotReachEachOtherContinueOneLog(
      long seed, int startIntervalMillis) {
    assertTrustedHostsOfAMoveKeepADefinition(seed, startIntervalMillis, 15_000);
  }

  private static void assertTrustedHostsOfAMoveKeepADefinition(
      long seed, int startIntervalMillis, int partitionMillis) {
    TestCluster context = TestCluster.startWithSpareNode(seed, 1);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    context.defineQuote();
    ChangeMembershipRequest replacement =
        ChangeMembershipRequest.newBuilder()
            .setRemove(0)
            .setAdd(ClusterSettings.createNodeInfo(1))
            .build();
    context.transport.retryCall(api -> api.changeMembership(replacement), _ -> {});
    context.waitUntil(() -> !consensus.getCommittedMembers(SHARD_GROUP).learners().isEmpty());
    Disk oldDisk = consensus.copyDisk(0);
    context.network.dropMessages((_, _, channel) -> channel == ROOT_GROUP);
    context.waitUntil(() -> consensus.getCommittedMembers(SHARD_GROUP).voters().equals(List.of(1)));
    List.of(0, 1).forEach(context.cluster::crashNode);
    context.healNetwork();
    consensus.replaceDisk(0, oldDisk);
    if (partitionMillis > 0) {
      context.network.dropMessages((_, _, channel) -> channel == SHARD_GROUP);
      context.scheduler.schedule(partitionMillis * Scheduler.MILLISECOND, context::healNetwork);
    }

    context.cluster.startWithRecoveryFlag(0, Set.of());
    context.scheduler.schedule(
        startIntervalMillis * Scheduler.MILLISECOND,
        () -> context.cluster.startWithRecoveryFlag(1, Set.of()));
    context.defineFact("late");
    context.runFor(30_000);

    assertThat(context.lookupFact(1, "late").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
  }

  @SeededTest
  void acceptedLossCoversNoLaterDefinition(long seed) {
    TestCluster context = new TestCluster(seed);
    List<Integer> nodeIds = List.of(0, 1, 2);
    context.defineQuote();
    context.runFor(2_000);
    loseShardLogs(context, nodeIds);
    nodeIds.forEach(
        id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(nodeIds), List.of(0)));
    context.defineFact("late");

    loseShardLogs(context, nodeIds);
    nodeIds.forEach(context.cluster::startNode);
    context.runFor(20_000);

    assertThat(context.lookupFact(0, "late").getStatus()).isEqualTo(FactStatus.FACT_STATUS_REFUSED);
  }

  private static void loseShardLogs(TestCluster context, List<Integer> nodeIds) {
    SimulatedConsensus consensus = context.cluster.getConsensus();
    nodeIds.forEach(context.cluster::crashNode);
    nodeIds.forEach(
        id ->
            consensus.replaceDisk(id, consensus.copyDisk(id).replaceLog(SHARD_GROUP, new Disk())));
  }

  /** It would apply to a later recovery that loses the split of that shard. */
  @SeededTest
  void acceptedLossOfANonexistentShardEndsWithTheRecovery(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Integer> nodeIds = List.of(0, 1, 2);
      context.defineQuote();
      nodeIds.forEach(context.cluster::crashNode);

      nodeIds.forEach(
          id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(nodeIds), List.of(1)));
      nodeIds.forEach(context::waitUntilReady);
      context.runFor(2_000);

      assertThat(context.cluster.getConsensus().getSavedLayout(0).getAcceptedLossShardsList())
          .isEmpty();
    }
  }

  /** Returns whether the move's source has answered. Its removal goes on, so it may exit first. */
  private static boolean forceAfterAbandonedMove(long seed) {
    TestCluster context = TestCluster.startWithSpareNode(seed, 1);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    Disk oldDisk = consensus.copyDisk(0);
    context.defineQuote();
    ChangeMembershipRequest replacement =
        ChangeMembershipRequest.newBuilder()
            .setRemove(0)
            .setAdd(ClusterSettings.createNodeInfo(1))
            .build();
    context.transport.retryCall(api -> api.changeMembership(replacement), _ -> {});
    context.waitUntil(() -> consensus.getCommittedMembers(SHARD_GROUP).voters().equals(List.of(1)));
    List.of(0, 1).forEach(context.cluster::crashNode);
    consensus.replaceDisk(0, consensus.copyDisk(0).replaceLog(SHARD_GROUP, oldDisk));

    List.of(0, 1).forEach(nodeId -> context.cluster.startWithRecoveryFlag(nodeId, Set.of(0, 1)));
    SimulatedProcess source = context.cluster.getNode(0).getProcess();
    List<FactStatus> answers = new ArrayList<>();
    for (int millis = 0; millis < 20_000 && source.isRunning(); millis += 10) {
      var _ =
          context.startLookup(0, "quote", 0).thenAccept(result -> answers.add(result.getStatus()));
      context.runFor(10);
    }
    answers.removeIf(FactStatus.FACT_STATUS_REFUSED::equals);
    context.waitUntilReady(1);

    assertThat(answers)
        .as("the source's answers with seed %d", seed)
        .isSubsetOf(FactStatus.FACT_STATUS_STALE);
    assertThat(context.waitFor(context.startLookup(1, "quote", 1_000)).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_STALE);
    return !answers.isEmpty();
  }

  /** Node 0 is gone, and only the last node has its disk. It is a learner or a voter. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void forcedRootGroupContinuesAlthoughMostListedVotersAreEmpty(int replicaCount) {
    TestCluster context =
        replicaCount == 3
            ? TestCluster.startWithLearners(1, 1)
            : TestCluster.startWithSpareNodes(1, replicaCount, 0);
    int nodeCount = context.cluster.getNodes().size();
    IntStream.range(0, nodeCount).forEach(context::waitUntilReady);
    context.putEvidence("rate", 1);
    ByteString value = context.getEvidence("rate").getValue();
    context.runFor(1_000);
    IntStream.range(0, nodeCount).forEach(context.cluster::crashNode);
    List<Integer> survivorIds = IntStream.range(1, nodeCount).boxed().toList();
    for (int nodeId : survivorIds.subList(0, survivorIds.size() - 1)) {
      context.cluster.getConsensus().replaceDisk(nodeId, new Disk());
    }

    survivorIds.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(survivorIds)));

    context.waitUntil(
        () -> survivorIds.stream().allMatch(id -> context.cluster.getNode(id).hasCaughtUp()));
    assertThat(context.getEvidence("rate").getValue()).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void trustedShardLogsFromBeforeAMoveElectALeader(int startIntervalMillis) {
    TestCluster context = stopWithShardLogsFromBeforeAMove();

    for (int nodeId : List.of(0, 3, 1)) {
      context.cluster.startWithRecoveryFlag(nodeId, Set.of());
      context.runFor(startIntervalMillis);
    }

    List.of(0, 1, 3).forEach(context::waitUntilReady);
    assertThat(context.lookupFact(3, "quote").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
  }

  @Test
  void shardLogsFromBeforeAMoveWaitWithoutAFlagAndNameTheRemedy() {
    TestCluster context = stopWithShardLogsFromBeforeAMove();

    List.of(0, 1, 3).forEach(context.cluster::startNode);
    context.runFor(20_000);

    assertThat(context.getStatus(0).getShards(0).getReplica().getRecoveryDetail())
        .contains("lack log entries that the layout names", "--force-members");
  }

  /** Node 3 has replaced node 2. The root logs have that move, and no shard log has it. */
  private static TestCluster stopWithShardLogsFromBeforeAMove() {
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
    return context;
  }
}
