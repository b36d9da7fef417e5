package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.VersionedKey;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A shard leader whose node has missed revisions neither undoes nor anticipates them. */
class LaggingEvidenceTest {
  private static final Change DELETE_RATE = Change.newBuilder().setDeleteEvidence("rate").build();
  private static final int LAGGING_NODE = 1;

  @SeededTest
  void leaderWithOldRedefinitionDoesNotRecreateDeletedFact(long seed) {
    try (TestCluster context = createCluster(seed, 1)) {
      context.deleteRedefinedQuoteUnseenBy(LAGGING_NODE);
      compactRootLog(context);

      electLaggingNode(context);

      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  @SeededTest
  void leaderWithDroppedRowDoesNotRecommitReaderOfAbsentKey(long seed) {
    try (TestCluster context = createCluster(seed, 1)) {
      context.putEvidence("rate", 1);
      context.runFor(200);
      context.network.dropMessages(matchNode(LAGGING_NODE, ROOT_GROUP, PEER_CHANNEL));
      context.writeChange(DELETE_RATE);
      compactRootLog(context);
      // A wide closure becomes a segment, whose staleness a replica remembers.
      Stream<Key> otherInputs = IntStream.range(0, 100).mapToObj(i -> Key.ofEvidence("price" + i));
      context.defineFact(
          "quote",
          Stream.concat(Stream.of(Key.ofEvidence("rate")), otherInputs).toArray(Key[]::new));
      context.startWorker();
      long version = context.waitUntilValid("quote").getVersion();

      electLaggingNode(context);

      assertThat(context.waitUntilValid("quote").getVersion()).isEqualTo(version);
      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void deposedLeaderWithoutSweepDoesNotReportStaleInputAsValid(long seed) {
    try (TestCluster context = createCluster(seed, 2)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      context.electLeader(SHARD_GROUP + 1, 0);
      context.putEvidence("rate", 1);
      context.defineFact(cost, Key.ofEvidence("rate"));
      ManualWorker costWorker = new ManualWorker(context, SHARD_LEADER);
      costWorker.commitJob(costWorker.takeJob());
      costWorker.close();
      context.defineFact(quote, Key.ofFact(cost));
      context.runFor(200);

      // The request for the status of cost is held until its receiver has been deposed.
      context.network.holdMessages(matchNode(SHARD_LEADER, PEER_CHANNEL));
      context.network.dropMessages(matchNode(SHARD_LEADER, ROOT_GROUP, SHARD_GROUP));
      context.writeChange(DELETE_RATE);
      ManualWorker quoteWorker = new ManualWorker(context, 0);
      context.runFor(200);
      context.electLeader(SHARD_GROUP, 1);
      compactRootLog(context);
      context.network.dropMessages(matchNode(SHARD_LEADER, SHARD_GROUP));
      context.runFor(200);
      // The returning node's higher term deposes the root leader.
      context.electLeader(ROOT_GROUP, 0);
      context.runFor(300);
      context.network.holdMessages(Network.Filter.NONE);
      context.runFor(300);
      context.network.releaseMessages();
      context.runFor(500);

      assertThat(context.getReplica(SHARD_LEADER, SHARD_GROUP).isLeader()).isTrue();
      assertThat(quoteWorker.hasJob()).as("a run has read the stale input").isFalse();
      assertThat(context.lookupFact(0, quote).getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void deposedLeaderWithoutSweepDoesNotAnswerWaitingLookupAsValid(long seed) {
    try (TestCluster context = createClusterWithStaleQuote(seed)) {
      CompletableFuture<LookupResult> lookup = context.startLookup(SHARD_LEADER, "quote", 1_000);
      context.runFor(100);

      // The wait ends during the pause.
      pauseShardLeader(context);
      deposeShardLeaderAndSweep(context);

      assertThat(context.waitFor(lookup).getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void deposedLeaderWithoutSweepDoesNotExplainOrScanFactAsValid(long seed) {
    try (TestCluster context = createClusterWithStaleQuote(seed)) {
      // Both requests pass the leadership check, which does not need the shard loop.
      pauseShardLeader(context);
      NodeApi api = context.getApi(SHARD_LEADER);
      var explanation = api.explain(ExplainRequest.newBuilder().setKey("quote").build());
      var scan = api.scanFacts(ScanFactsRequest.getDefaultInstance());
      context.runFor(20);

      deposeShardLeaderAndSweep(context);

      assertThat(context.waitFor(explanation).getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(context.waitFor(scan).getFacts(0).getResult().getStatus())
          .isEqualTo(FACT_STATUS_STALE);
    }
  }

  private static TestCluster createClusterWithStaleQuote(long seed) {
    TestCluster context = createCluster(seed, 1);
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    worker.commitJob(worker.takeJob());
    worker.close();
    context.putEvidence("rate", 2);
    return context;
  }

  @SeededTest
  void scanListsNoFactWhoseDeleteTheLeaderHasNotYetLogged(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      // More deletes than the leader logs in one step.
      WriteRequest.Builder deletes = WriteRequest.newBuilder();
      for (int index = 0; index < 1_000; index++) {
        context.defineFact("quote/" + index, Key.ofEvidence("rate"));
        deletes.addChanges(Change.newBuilder().setDeleteFact("quote/" + index));
      }
      // A further attempt of the last define may still be in flight, and would create the fact
      // again.
      context.runFor(100);
      pauseShardLeader(context);
      context.waitFor(context.getApi(0).write(context.writer.assignWriteId(deletes)));

      ScanFactsResponse response =
          context.callWithRetries(api -> api.scanFacts(ScanFactsRequest.getDefaultInstance()));

      assertThat(response.getFactsList()).isEmpty();
    }
  }

  private static void pauseShardLeader(TestCluster context) {
    context.cluster.getNode(SHARD_LEADER).getShardLoop(0).pause(900 * MILLISECOND);
  }

  /**
   * Deletes the rate and drops its tombstone. The leader resumes before it hears of a successor.
   */
  private static void deposeShardLeaderAndSweep(TestCluster context) {
    context.network.dropMessages(
        (senderId, receiverId, channel) ->
            matchNode(SHARD_LEADER, SHARD_GROUP).matches(senderId, receiverId, channel)
                || (senderId == 1 && receiverId == SHARD_LEADER));
    context.writeChange(DELETE_RATE);
    context.electLeader(SHARD_GROUP, 1);
    context.runFor(500);
    assertThat(context.getStatus(0).getTombstoneCount()).isZero();
    context.runFor(400);
    context.healNetwork();
  }

  /** Each round stops the leader at a later point between a write and the early cutoff. */
  @SeededTest
  void earlyCutoffNamesNoRevisionBeforeThatOfItsInputs(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      String quote = context.findKey("quote", 0);
      String cost = context.findKey("cost", 1);
      context.electLeader(SHARD_GROUP + 1, 0);
      context.putEvidence("markup", 1);
      context.defineFact(cost, createProgram(1, 1, Key.ofEvidence("rate")));
      context.defineFact(quote, Key.ofEvidence("markup"), Key.ofFact(cost));
      context.startWorker();
      context.waitUntilValid(quote);
      SimulatedNode leader = context.cluster.getNode(SHARD_LEADER);

      for (int round = 0; round < 100; round++) {
        context.putEvidence("markup", 1);
        context.scheduler.runFor(150 * MICROSECOND * round);
        leader.getShardLoop(0).pause(200 * MILLISECOND);
        context.runFor(20);
        leader.getNodeLoop().pause(300 * MILLISECOND);
        context.putEvidence("rate", round);
        context.runFor(400);

        long version = context.waitUntilValid(quote).getVersion();
        List<VersionedKey> closure = context.explainFact(quote).getTransitiveEvidenceList();
        context.waitUntil(
            () -> context.cluster.getHistory().getNotices(quote).containsKey(version));
        long revision = context.cluster.getHistory().getNotices(quote).get(version).getRevision();
        assertThat(closure).isNotEmpty().allMatch(input -> input.getVersion() <= revision);
      }
    }
  }

  private static TestCluster createCluster(long seed, int shardCount) {
    return new TestCluster(seed, shardCount, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 200);
  }

  /** Afterwards a lagging root replica catches up from a snapshot that has no tombstone. */
  private static void compactRootLog(TestCluster context) {
    context.runFor(1_000);
    assertThat(context.getStatus(0).getTombstoneCount()).isZero();
    for (int value = 0; value < 100; value++) {
      context.putEvidence("padding", value);
      context.runFor(10);
    }
  }

  /** The node leads shard 0 for 500 ms before its evidence table catches up. */
  private static void electLaggingNode(TestCluster context) {
    context.electLeader(SHARD_GROUP, LAGGING_NODE);
    context.runFor(500);
    context.network.dropMessages(matchNode(LAGGING_NODE, PEER_CHANNEL));
    context.runFor(500);
    context.healNetwork();
    context.runFor(1_000);
  }
}
