package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NodeApi;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.table.WorkCounter;
import dev.factd.protocol.Change;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.VersionedKey;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Requests and changes on large data. The scheduler fails a test if one task exceeds {@link
 * Scheduler#MAX_TASK_STEP_COUNT}. The load bypasses the oracle.
 */
class LongTaskTest {
  private static final int SUBTOTAL_COUNT = 32;
  private static final int COSTS_PER_SUBTOTAL = 8_192;
  private static final int COST_COUNT = SUBTOTAL_COUNT * COSTS_PER_SUBTOTAL;
  private static final int SHARE_COUNT = 200;

  private final TestCluster context = startCluster();

  @Test
  void taskAboveTheBudgetFailsTheSimulation() {
    context
        .cluster
        .getNode(0)
        .getShardLoop(0)
        .execute(() -> WorkCounter.addSteps(Scheduler.MAX_TASK_STEP_COUNT + 1));

    assertThatThrownBy(() -> context.runFor(10)).hasMessageStartingWith("TASK_IS_SHORT");
  }

  @Test
  void wideTotalIsExplained() {
    defineWideTotal();
    long version = writeChange(Writer.createPut("cost/77", 2)).getVersion();

    ExplainResponse response =
        context.waitFor(getApi().explain(ExplainRequest.newBuilder().setKey("total").build()));

    assertThat(response.getTransitiveEvidenceList().stream().map(VersionedKey::getKey).toList())
        .isEqualTo(
            IntStream.range(0, COST_COUNT).mapToObj(index -> "cost/" + index).sorted().toList());
    assertThat(response.getStaleCausesList())
        .singleElement()
        .matches(cause -> cause.getKey().equals("cost/77") && cause.getCurrentVersion() == version);
  }

  @Test
  void dependentsBehindAWideTotalAreListedAndAwaited() {
    defineWideTotal();

    for (int index = 77; index < COST_COUNT; index += COST_COUNT / 3) {
      String key = "cost/" + index;
      assertThat(Inspections.listDependents(context, KeyKind.KEY_KIND_EVIDENCE, key))
          .hasSize(SHARE_COUNT + 2);
      long revision = writeChange(Writer.createPut(key, 2)).getRevision();
      assertThat(Inspections.waitForRepairs(context, revision, 50_000).getIsDone()).isTrue();
    }
  }

  @Test
  void wideTotalIsRepairedAfterDeletesAndAnInvalidation() {
    defineWideTotal();

    waitForRepairs(writeChange(Change.newBuilder().setDeleteEvidence("cost/77").build()));
    context.runFor(2 * NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS);
    waitForRepairs(writeChange(Change.newBuilder().setInvalidateFact("subtotal/3").build()));
    writeChange(Change.newBuilder().setDeleteFact("subtotal/5").build());
    context.runFor(2 * NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS);

    assertThat(context.lookupFact(0, "share/0").getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_STALE);
  }

  @Test
  @ExpectedToFail(
      value = "the first check of a closure reads the versions of all its entries in one task",
      withExceptions = OpenBugException.class)
  void newLeaderChecksAWideTotalInShortTasks() {
    defineWideTotal();
    WriteResponse write = writeChange(Writer.createPut("cost/78", 2));

    assertBugIsFixed(
        () -> {
          context.electLeader(TestCluster.SHARD_GROUP, 1);
          waitForRepairs(write);
        });
  }

  @Test
  void excessOfLargeGetsIsRefusedBesideSmallerOnes() {
    context.cluster.getNode(1).getNodeLoop().setTaskDuration(MILLISECOND);
    GetRequest largeGet = createGet(Limits.MAX_BATCH_COUNT);
    List<CompletableFuture<GetResponse>> largeGets = new ArrayList<>();
    List<CompletableFuture<GetResponse>> smallGets = new ArrayList<>();

    for (int count = 0; count < 40; count++) {
      Stream.generate(() -> getApi().getEvidence(largeGet)).limit(20).forEach(largeGets::add);
      smallGets.add(getApi().getEvidence(createGet(100)));
      context.runFor(50);
    }

    assertThat(smallGets).allMatch(get -> context.waitFor(get).getRecordsCount() == 100);
    assertThat(largeGets)
        .anyMatch(
            get ->
                get.isCompletedExceptionally()
                    && get.exceptionNow().toString().contains("reads of evidence are queued"));
  }

  @Test
  void cancelledGetIsNotRead() {
    CompletableFuture<GetResponse> get = getApi().getEvidence(createGet(1_000), () -> true);

    assertThatThrownBy(() -> context.waitFor(get)).hasMessageContaining("until its deadline");
  }

  @Test
  @ExpectedToFail(
      value = "every node applies a staged write in one task",
      withExceptions = OpenBugException.class)
  void largestStagedWriteIsAppliedInShortTasks() {
    WriteRequest.Builder publication = WriteRequest.newBuilder().setMaxHoldMs(0);
    for (int part = 0; part < SUBTOTAL_COUNT; part++) {
      Change.Builder put = Change.newBuilder();
      put.getPutBuilder()
          .setKey(SystemKeys.getStageKey(1, part))
          .setValue(
              StagedChanges.newBuilder().addAllChanges(createPuts(part)).build().toByteString())
          .setTtlMs(600_000);
      writeChange(put.build());
    }
    publication.getStageBuilder().setId(1).setPartCount(SUBTOTAL_COUNT);

    CompletableFuture<WriteResponse> write = getApi().write(publication.build());

    assertBugIsFixed(() -> context.waitFor(write));
    assertThat(write.join().getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  /** A thread that serves hundreds of busy shards gives each a turn that late. */
  @Test
  @ExpectedToFail(
      value = "a follower cannot tell a saturated thread of its leader from a stuck one",
      withExceptions = OpenBugException.class)
  void leaderWhoseThreadIsSaturatedKeepsItsTerm() {
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    Replica leader = context.getReplica(TestCluster.SHARD_LEADER, TestCluster.SHARD_GROUP);
    long term = leader.getVotingTerm();

    // The loop of the shard's Raft replica is the last one.
    context
        .cluster
        .getNode(TestCluster.SHARD_LEADER)
        .getProcess()
        .getLoops()
        .getLast()
        .setTaskDuration(2 * SECOND);
    context.putEvidence("rate", 2);
    context.runFor(20_000);

    assertBugIsFixed(
        () ->
            assertThat(context.getReplica(0, TestCluster.SHARD_GROUP).getVotingTerm())
                .isEqualTo(term));
  }

  /** Each share reads a total of subtotals, each of which reads its own costs. */
  private void defineWideTotal() {
    for (int index = 0; index < SUBTOTAL_COUNT; index++) {
      context.waitFor(
          getApi().write(WriteRequest.newBuilder().addAllChanges(createPuts(index)).build()));
    }
    context.startWorker();
    for (int index = 0; index < SUBTOTAL_COUNT; index++) {
      int firstIndex = index * COSTS_PER_SUBTOTAL;
      defineFact(
          "subtotal/" + index,
          COSTS_PER_SUBTOTAL,
          offset -> Key.ofEvidence("cost/" + (firstIndex + offset)));
    }
    defineFact("total", SUBTOTAL_COUNT, index -> Key.ofFact("subtotal/" + index));
    for (int index = 0; index < SHARE_COUNT; index++) {
      defineFact("share/" + index, 1, _ -> Key.ofFact("total"));
    }
    context.waitUntilValid("share/" + (SHARE_COUNT - 1));
    context.runFor(1_000);
  }

  private void defineFact(String key, int inputCount, IntFunction<Key> inputFactory) {
    List<Key> inputs = IntStream.range(0, inputCount).mapToObj(inputFactory).toList();
    context.defineFact(
        key, TestCluster.createProgram(Integer.MAX_VALUE, 1, inputs.toArray(Key[]::new)), inputs);
  }

  private static List<Change> createPuts(int subtotalIndex) {
    return IntStream.range(0, COSTS_PER_SUBTOTAL)
        .mapToObj(
            offset -> Writer.createPut("cost/" + (subtotalIndex * COSTS_PER_SUBTOTAL + offset), 1))
        .toList();
  }

  private static GetRequest createGet(int keyCount) {
    return GetRequest.newBuilder()
        .addAllKeys(IntStream.range(0, keyCount).mapToObj(index -> "cost/" + index).toList())
        .build();
  }

  private WriteResponse writeChange(Change change) {
    return context.waitFor(getApi().write(context.createWrite(change)));
  }

  private void waitForRepairs(WriteResponse write) {
    assertThat(Inspections.waitForRepairs(context, write.getRevision(), 50_000).getIsDone())
        .isTrue();
  }

  private NodeApi getApi() {
    return context.cluster.getNode(1).getApi();
  }

  /** The nodes take no snapshots, which a real node writes on another thread. */
  private static TestCluster startCluster() {
    TestCluster context =
        new TestCluster(
            1,
            new ClusterSettings(
                3,
                0,
                3,
                1,
                1,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, 5 * SECOND, 10_000_000, false)));
    context.electLeader(TestCluster.ROOT_GROUP, 0);
    context.electLeader(TestCluster.SHARD_GROUP, TestCluster.SHARD_LEADER);
    IntStream.range(0, 3).forEach(context::waitUntilReady);
    return context;
  }
}
