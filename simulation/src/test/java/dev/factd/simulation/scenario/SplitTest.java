package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Subscriber;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.TimingModel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 splits, and gives {@link #MOVED_KEYS} to shard 1. */
class SplitTest {
  private static final int CHILD_GROUP = 2;
  private static final List<String> MOVED_KEYS =
      createKeys(20).stream().filter(key -> new ShardMap(1, 2).getShard(key) == 1).toList();
  private static final String KEY = MOVED_KEYS.getFirst();

  @SeededTest
  void movedFactKeepsItsCommitAndItsUnacknowledgedNotice(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      Subscriber subscriber = context.startSubscriber("billing");
      subscriber.setAbsent(true);
      context.startWorker();
      defineMovedFact(context);
      context.waitUntilValid(KEY);
      ExplainResponse before = context.explainFact(KEY);

      splitShards(context, 2);

      assertThat(context.explainFact(KEY)).isEqualTo(before.toBuilder().setShard(1).build());
      assertThat(context.getStatus(0).getShardsList())
          .extracting(ShardStatus::getFactCount)
          .containsExactly(0L, 1L);
      context.putEvidence("rate", 2);
      assertThat(context.waitUntilValid(KEY).getVersion()).isGreaterThan(before.getVersion());
      assertThat(context.explainFact(KEY).getToken().getTerm())
          .isGreaterThan(before.getToken().getTerm());
      subscriber.setAbsent(false);
      assertThat(context.collectNotices(KEY)).hasSize(2);
      assertThat(subscriber.getMissingNotices()).isEmpty();
    }
  }

  @SeededTest
  void leaseFromBeforeTheSplitCannotCommit(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineMovedFact(context);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      worker.stopGrants();

      splitShards(context, 2);

      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
      assertThat(context.collectNotices(KEY)).isEmpty();
    }
  }

  @SeededTest
  void frozenFactStaysValidAndOtherRequestsWaitForTheChild(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitMovedFact(context);
      freezeAndStallChild(context);

      assertThat(context.lookupFact(0, KEY).getStatus()).isEqualTo(FACT_STATUS_VALID);
      context.putEvidence("rate", 2);
      CompletableFuture<LookupResult> lookup = context.startLookup(0, KEY, 0);
      CompletableFuture<DefineResponse> define =
          context.getApi(0).define(context.createDefineRequest(MOVED_KEYS.subList(1, 3)));
      CompletableFuture<?> subscribe =
          context.getApi(0).subscribe(SubscribeRequest.newBuilder().setName("late").build());
      context.runFor(100);
      assertThat(List.of(lookup, define, subscribe)).noneMatch(CompletableFuture::isDone);
      context.healNetwork();

      assertThat(context.waitFor(lookup).getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(context.waitFor(define).getCreatedCount()).isEqualTo(2);
      context.waitFor(subscribe);
      int childLeader = context.getStatus(0).getTopology().getShards(1).getLeader();
      assertThat(context.getStatus(childLeader).getShards(1).getLeader().getSubscriptionsList())
          .extracting(SubscriptionStatus::getName)
          .contains("late");
    }
  }

  @SeededTest
  void frozenFactIsValidOnANodeThatLacksItsCommit(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.network.holdMessages(TestCluster.matchNode(0, TestCluster.SHARD_GROUP));
      commitMovedFact(context);
      freezeAndStallChild(context);

      assertThat(context.lookupFact(0, KEY).getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void staleCountIsALowerBoundWhileFactsAreFrozen(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      defineMovedFact(context);
      freezeAndStallChild(context);
      context.runFor(500);

      assertThat(context.getStatus(SHARD_LEADER).getShards(0).getLeader().getIsScanning()).isTrue();
    }
  }

  @SeededTest
  void tombstoneOutlivesTheFreezeOfItsDependent(long seed) {
    try (TestCluster context =
        new TestCluster(seed, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 100)) {
      commitMovedFact(context);
      freezeAndStallChild(context);

      context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());
      context.runFor(1_000);

      assertThat(context.getStatus(0).getTombstoneCount()).isEqualTo(1);
      context.healNetwork();
      context.runFor(10_000);
      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
      assertThat(context.lookupFact(0, KEY).getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  @Test
  void scanThatSpansSplitsReturnsEachFactOnce() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = createKeys(10_000);
      DefineRequest definitions = context.createDefineRequest(keys);
      context.callWithRetries(api -> api.define(definitions));
      List<String> scannedKeys = new ArrayList<>();

      long cursor = 0;
      int shardCount = 1;
      do {
        ScanFactsRequest request = ScanFactsRequest.newBuilder().setCursor(cursor).build();
        ScanFactsResponse page = context.callWithRetries(api -> api.scanFacts(request));
        page.getFactsList().forEach(fact -> scannedKeys.add(fact.getDefinition().getKey()));
        cursor = page.getNextCursor();
        splitShards(context, ++shardCount);
      } while (cursor != 0);

      assertThat(shardCount).isGreaterThan(3);
      assertThat(scannedKeys.stream().sorted().toList()).isEqualTo(keys.stream().sorted().toList());
    }
  }

  /** Other nodes lead 11 of the 16 shards, and a full page of each has 1 MiB. */
  @Test
  void scanOfManySplitShardsRequestsFewFullPages() {
    try (TestCluster context = new TestCluster(1)) {
      IntStream.rangeClosed(2, 16).forEach(shardCount -> splitShards(context, shardCount));
      List<String> keys = createKeys(640);
      for (List<String> batch : Lists.partition(keys, 32)) {
        DefineRequest.Builder request = context.createDefineRequest(batch).toBuilder();
        request.getDefinitionsBuilderList().forEach(SplitTest::addLongHints);
        context.callWithRetries(api -> api.define(request.build()));
      }
      LongAdder replyBytes = countScanReplyBytes(context);
      List<String> scannedKeys = new ArrayList<>();

      ScanFactsRequest.Builder request = ScanFactsRequest.newBuilder().setIncludeHints(true);
      do {
        // The limit is for one call, and callWithRetries can send two.
        ScanFactsResponse page = context.waitFor(context.getApi(0).scanFacts(request.build()));
        assertThat(replyBytes.sumThenReset()).isLessThan(9 << 20);
        page.getFactsList().forEach(fact -> scannedKeys.add(fact.getDefinition().getKey()));
        request.setCursor(page.getNextCursor());
      } while (request.getCursor() != 0);

      assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(keys);
    }
  }

  private static void addLongHints(Definition.Builder definition) {
    for (int index = 0; index < 128; index++) {
      definition
          .addInputHintsBuilder()
          .setKind(KeyKind.KEY_KIND_EVIDENCE)
          .setKey(index + "x".repeat(500));
    }
  }

  private static LongAdder countScanReplyBytes(TestCluster context) {
    LongAdder byteCount = new LongAdder();
    TimingModel timing = context.scheduler.getTiming();
    context.scheduler.setTiming(
        Reflection.newProxy(
            TimingModel.class,
            (_, method, arguments) -> {
              if (arguments != null
                  && arguments[arguments.length - 1] instanceof PeerMessage message) {
                byteCount.add(message.getShardReply().getScan().getSerializedSize());
              }
              return method.invoke(timing, arguments);
            }));
    return byteCount;
  }

  private static List<String> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> "quote/" + index).toList();
  }

  private static void defineMovedFact(TestCluster context) {
    context.putEvidence("rate", 1);
    context.defineFact(KEY, Key.ofEvidence("rate"));
  }

  private static void commitMovedFact(TestCluster context) {
    defineMovedFact(context);
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    worker.close();
  }

  private static void requestSplit(TestCluster context, int shardCount) {
    context.callWithRetries(
        api ->
            api.changeMembership(
                ChangeMembershipRequest.newBuilder().setShardCount(shardCount).build()));
  }

  private static void splitShards(TestCluster context, int shardCount) {
    requestSplit(context, shardCount);
    context.runFor(4_000);
    assertThat(context.getStatus(0).getTopology().getShardsCount()).isEqualTo(shardCount);
  }

  /** The child's leader asks for its facts, but can commit none until the network is healed. */
  private static void freezeAndStallChild(TestCluster context) {
    long term = getParentTerm(context);
    // The response may come after the child's first commit.
    var _ =
        context
            .getApi(0)
            .changeMembership(ChangeMembershipRequest.newBuilder().setShardCount(2).build());
    context.waitUntil(
        () ->
            context.cluster.getConsensus().getReplicas().stream()
                .anyMatch(
                    replica ->
                        replica.getGroupId() == CHILD_GROUP
                            && replica.isLeader()
                            && replica.hasCaughtUp()));
    context.network.dropMessages((_, _, channel) -> channel == CHILD_GROUP);
    while (getParentTerm(context) <= term) {
      assertThat(context.scheduler.getTimeNanos()).isLessThan(60 * Scheduler.SECOND);
    }
  }

  private static long getParentTerm(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getReplica().getTerm();
  }
}
