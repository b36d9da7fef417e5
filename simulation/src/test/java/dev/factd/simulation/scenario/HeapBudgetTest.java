package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Put;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.Result;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stale facts, leases, results and requests take a bounded part of the heap. */
class HeapBudgetTest {
  private static final int WINDOW_SIZE = 256;
  private static final int VALUE_BYTES = 100_000;

  /** A lookup may queue a repair, so one case leaves all facts but the last to the scan. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4 * WINDOW_SIZE})
  void staleFactsBeyondTheWindowGetTheirTasksLaterAndNoSweepMissesThem(int lookupCount) {
    try (TestCluster context = new TestCluster(1, 1, 1 << 30, 200)) {
      context.putEvidence("rate", 1);
      List<String> keys = defineQuotes(context, 4 * WINDOW_SIZE, Key.ofEvidence("rate"));
      commitAll(context, keys.size());
      setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);

      context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());
      context.runFor(3_000);

      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(2 * WINDOW_SIZE);
      assertThat(getLeaderStatus(context).getStaleCount()).isEqualTo(keys.size());
      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
      assertThat(keys.subList(keys.size() - lookupCount, keys.size()))
          .allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_STALE);

      context.startWorker();
      context.runFor(5_000);

      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 2);
      assertThat(getLeaderStatus(context).getIsScanning()).isFalse();
      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
    }
  }

  @Test
  void changedKeysCountTowardTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys =
          IntStream.range(0, WINDOW_SIZE / 2).mapToObj(index -> "quote/" + index).toList();
      keys.forEach(key -> context.defineFact(key, Key.ofEvidence("rate/" + key)));
      commitAll(context, keys.size());
      setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);

      keys.forEach(key -> context.putEvidence("rate/" + key, 1));

      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(WINDOW_SIZE / 3);
      context.startWorker();
      context.runFor(3_000);
      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 2);
      assertThat(getLeaderStatus(context).getIsScanning()).isFalse();
    }
  }

  /** The history has 40 bytes for each key of a write that overlaps an earlier one. */
  @Test
  void largeWriteHistoryHalvesTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      commitAll(context, defineQuotes(context, WINDOW_SIZE, Key.ofEvidence("rate")).size());
      WriteRequest.Builder deletes = WriteRequest.newBuilder();
      IntStream.range(0, 2_048)
          .forEach(index -> deletes.addChangesBuilder().setDeleteEvidence("row/" + index));
      WriteRequest.Builder request = context.writer.assignWriteId(deletes).toBuilder();
      request.getIdBuilder().setOverlapsEarlierWrite(true);
      context.waitFor(context.getApi(0).write(request.build()));
      setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);

      context.putEvidence("rate", 1);
      context.runFor(1_000);

      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(WINDOW_SIZE * 2 / 3);
    }
  }

  @Test
  void longQueueOfTombstonesIsSweptEarly() {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, 32 << 10);
      IntStream.range(0, 32).forEach(_ -> putAndDeleteRate(context));
      context.runFor(3_000);
      assertThat(context.getStatus(0).getTombstoneCount()).isOne();

      putAndDeleteRate(context);
      context.runFor(3_000);

      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
    }
  }

  private static void putAndDeleteRate(TestCluster context) {
    context.putEvidence("rate", 1);
    context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());
  }

  @Test
  void factsWithoutAWorkerAndTheirLookupsLeaveRoomForAnotherFunction() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("tax", 1);
      Program tax = new Program("tax", List.of(new Program.Read(Key.ofEvidence("vat"))), 1_000, 0);
      List<String> taxKeys = IntStream.range(0, 100).mapToObj(index -> "tax/" + index).toList();
      taxKeys.forEach(key -> context.defineFact(key, tax));
      List<String> keys = defineQuotes(context, 12 * WINDOW_SIZE, Key.ofEvidence("rate"));
      commitAll(context, keys.size() + taxKeys.size());
      context.functionVersions.remove(TestCluster.FUNCTION);
      context.startWorker();
      setHeapBytes(context, 8 * WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
      context.putEvidence("rate", 1);
      keys.forEach(key -> context.lookupFact(SHARD_LEADER, key));

      context.putEvidence("vat", 1);
      context.runFor(2_000);

      assertThat(getLeaderStatus(context).getTaskCount()).isLessThan(10 * WINDOW_SIZE);
      assertThat(taxKeys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 2);
    }
  }

  @Test
  void functionAtItsLimitOfLeasesDelaysNoOtherFunctionOfItsWorkers() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("report", 1);
      setHeapBytes(context, 8 * 300_000);
      List<Key> rows = IntStream.range(0, 500).mapToObj(row -> Key.ofEvidence("r" + row)).toList();
      List<Program.Step> steps = rows.stream().<Program.Step>map(Program.Read::new).toList();
      for (int index = 0; index < 10; index++) {
        context.defineFact("report/" + index, new Program("report", steps, 10, 20 * SECOND), rows);
      }
      context.startWorker();

      List<String> keys = defineQuotes(context, 50);
      context.runFor(2_000);

      assertThat(keys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 1);
    }
  }

  @Test
  void factIsRepairedWhileFailedFactsOfItsFunctionFillTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      Program failing =
          new Program(
              TestCluster.FUNCTION, List.of(new Program.FailIf(Key.ofEvidence("cost"), 7)), 10, 0);
      context.putEvidence("cost", 7);
      context.defineQuote();
      context.startWorker();
      IntStream.range(0, WINDOW_SIZE).forEach(index -> context.defineFact("f" + index, failing));
      setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
      assertThat(context.collectNotices("quote")).hasSize(1);

      context.putEvidence("rate", 2);
      context.runFor(3_000);

      assertThat(context.collectNotices("quote")).hasSize(2);
    }
  }

  @Test
  void unrelatedWaitEndsWhileFactsWithoutAWorkerExceedTheWindow() {
    try (TestCluster context = new TestCluster(1)) {
      commitAll(context, defineQuotes(context, 2 * WINDOW_SIZE, Key.ofEvidence("rate")).size());
      setHeapBytes(context, WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
      context.putEvidence("rate", 1);

      WaitForRepairsRequest request =
          WaitForRepairsRequest.newBuilder()
              .setRevision(context.putEvidence("unread", 1).getRevision())
              .setWaitMs(2_000)
              .build();
      RepairProgress progress =
          context.waitFor(context.getApi(0).waitForRepairs(request, Cancellation.NONE));

      assertThat(progress.getIsDone()).isTrue();
    }
  }

  @Test
  void factsWithoutAWorkerOnManyShardsLeaveRoomForAnotherFunction() {
    try (TestCluster context = new TestCluster(1, 24)) {
      context.functionVersions.put("tax", 1);
      Program tax = new Program("tax", List.of(new Program.Read(Key.ofEvidence("vat"))), 1_000, 0);
      List<String> taxKeys = IntStream.range(0, 20).mapToObj(index -> "tax/" + index).toList();
      taxKeys.forEach(key -> context.defineFact(key, tax));
      List<String> keys = defineQuotes(context, 36 * WINDOW_SIZE, Key.ofEvidence("rate"));
      context.startWorker();
      keys.forEach(context::waitUntilValid);
      taxKeys.forEach(context::waitUntilValid);
      // The worker reconnects without the function of the quotes.
      context.functionVersions.remove(TestCluster.FUNCTION);
      context.runFor(2_000);
      setHeapBytes(context, 8 * WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK);
      context.putEvidence("rate", 1);
      context.runFor(1_000);

      context.putEvidence("vat", 1);
      context.runFor(2_000);

      assertThat(taxKeys).allMatch(key -> context.cluster.getHistory().getNotices(key).size() == 2);
    }
  }

  @Test
  void functionAtItsLimitOfLeasesDelaysNoOtherFunctionOfTheSameWrite() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("report", 1);
      List<Key> rows = IntStream.range(0, 500).mapToObj(row -> Key.ofEvidence("r" + row)).toList();
      List<Program.Step> steps = rows.stream().<Program.Step>map(Program.Read::new).toList();
      for (int index = 0; index < 10; index++) {
        context.defineFact("report/" + index, new Program("report", steps, 10, 0), rows);
      }
      List<String> keys = defineQuotes(context, 50, rows.getFirst());
      commitAll(context, keys.size() + 10);
      setHeapBytes(context, 8 * 300_000);
      // This worker returns no result, so the reports keep their leases.
      new ManualWorker(context, SHARD_LEADER).setCapacity(100);

      context.putEvidence("r0", 1);
      context.runFor(2_000);

      long leaseCount = getLeaderStatus(context).getLeaseCount();
      assertThat(leaseCount).isPositive();
      assertThat(leaseCount).isGreaterThan(keys.size());
    }
  }

  @Test
  void leasesWithManyInputsAreGrantedAFewAtATime() {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, 8 * 45_000);
      List<Key> rows = IntStream.range(0, 500).mapToObj(row -> Key.ofEvidence("r" + row)).toList();
      for (int index = 0; index < 10; index++) {
        context.defineFact(
            "total/" + index, TestCluster.createProgram(10, 0, rows.toArray(Key[]::new)), rows);
      }

      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      context.runFor(200);

      assertThat(getLeaderStatus(context).getLeaseCount()).isBetween(3L, 4L);
      IntStream.range(0, 10).forEach(_ -> worker.commitJob(worker.takeJob()));
    }
  }

  @Test
  void burstOfLargeResultsIsRefusedInPartAndLimitsLaterLeases() {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, 80 * VALUE_BYTES);
      List<String> keys = defineQuotes(context, 12);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      List<Job> jobs = Stream.generate(worker::takeJob).limit(keys.size()).toList();

      // The barrier outlasts the arrival of all results.
      context.network.holdMessages(TestCluster.matchNode(SHARD_LEADER));
      List<CompletableFuture<Outcome>> outcomes =
          jobs.stream().map(job -> worker.sendResult(createLargeResult(job))).toList();
      context.runFor(20);
      context.network.releaseMessages();
      context.runFor(1_000);

      assertThat(outcomes)
          .map(CompletableFuture::join)
          .filteredOn(Outcome.OUTCOME_ACCEPTED::equals)
          .hasSize(3);
      assertThat(getLeaderStatus(context).getLeaseCount()).isBetween(3L, 4L);
      for (int count = 0; count < keys.size() - 3; count++) {
        assertThat(context.waitFor(worker.sendResult(createLargeResult(worker.takeJob()))))
            .isEqualTo(Outcome.OUTCOME_ACCEPTED);
      }
    }
  }

  /** A withdrawal logs the inputs, and the log may have 2 MiB of unapplied entries. */
  @Test
  void readersOfAFailedInputAreWithdrawnAsTheLogHasRoom() {
    try (TestCluster context = new TestCluster(1)) {
      int quoteCount = 100;
      context.defineFact(
          "base",
          new Program(
              TestCluster.FUNCTION,
              List.of(new Program.FailIf(Key.ofEvidence("rate"), 13)),
              1_000,
              0));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      List<String> keys =
          commitQuotes(context, worker, quoteCount, appendLongKeys(Key.ofFact("base")));
      setHeapBytes(context, 64 << 20);
      context.putEvidence("rate", 13);
      Job failingJob = worker.takeJob();
      // By then each quote has run, and waits for the base as a required input.
      context.runFor(15_000);
      context.network.setSendDelay(SHARD_LEADER, SECOND / 50);

      var _ = worker.startCommit(failingJob);
      context.waitUntil(() -> getLeaderStatus(context).getFunctions(0).getFailedCount() > 1);

      assertThat(getLeaderStatus(context).getFunctions(0).getFailedCount())
          .isLessThan(quoteCount / 4);
      context.runFor(2_000);
      assertThat(keys).allMatch(key -> context.collectNotices(key).getLast().getIsWithdrawn());
    }
  }

  @Test
  void sweepMarksLargeFactsInStepsThatFitTheLog() {
    assertRewritesFitTheLog(
        (context, _) -> context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build()));
  }

  @Test
  void largeFactsAreRedefinedInStepsThatFitTheLog() {
    assertRewritesFitTheLog(HeapBudgetTest::startRedefinition);
  }

  @Test
  void redefinitionLogsNoValue() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = defineQuotes(context, 100, Key.ofEvidence("rate"));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      keys.forEach(_ -> context.waitFor(worker.sendResult(createLargeResult(worker.takeJob()))));
      worker.close();
      setHeapBytes(context, 64 << 20);
      Replica leader = context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP);
      long firstIndex = leader.getLastPosition().index();

      startRedefinition(context, keys);
      context.runFor(1_000);

      // Each value would fill an entry.
      assertThat(leader.getLastPosition().index() - firstIndex).isBetween(1L, 3L);
      LookupRequest request =
          LookupRequest.newBuilder().addKeys(keys.getLast()).setIncludeStaleValue(true).build();
      assertThat(
              context
                  .waitFor(context.startLookup(0, request, Cancellation.NONE))
                  .getStaleValue()
                  .size())
          .isGreaterThan(VALUE_BYTES);
    }
  }

  @Test
  void lookupOfRedefinedLargeFactsAddsNothingToAFullLog() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitLargeFacts(context);
      long version = context.lookupFact(0, keys.getLast()).getVersion();
      Replica leader = context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP);
      context.network.holdMessages(TestCluster.matchNode(SHARD_LEADER, TestCluster.SHARD_GROUP));
      startRedefinition(context, keys);
      context.runFor(100);
      long lastIndex = leader.getLastPosition().index();

      List<CompletableFuture<LookupResult>> results =
          keys.stream().map(key -> context.startLookup(0, key, 0)).toList();
      context.runFor(100);

      assertThat(leader.getLastPosition().index()).isEqualTo(lastIndex);
      assertThat(results.getLast())
          .isCompletedWithValueMatching(result -> result.getVersion() == version);
      context.network.releaseMessages();
      assertThat(results)
          .allMatch(result -> context.waitFor(result).getStatus() == FACT_STATUS_STALE);
    }
  }

  @Test
  void defineOfRedefinedLargeFactsFitsTheLogAndSeesTheNewDefinitions() {
    List<String> conflictingKeys = new ArrayList<>();
    List<String> expectedKeys = new ArrayList<>();

    assertRewritesFitTheLog(
        (context, keys) -> {
          WriteRequest.Builder write = createRedefinition(context, keys);
          write.getChangesBuilderList().getLast().getRedefineFactBuilder().setFunction("other");
          expectedKeys.add(keys.getLast());
          DefineRequest.Builder request = DefineRequest.newBuilder();
          keys.forEach(key -> request.addDefinitions(getDefinitionWithoutHints(context, key)));
          var _ =
              context
                  .getApi(0)
                  .write(context.writer.assignWriteId(write))
                  .thenCompose(_ -> context.getApi(0).define(request.build()))
                  .thenAccept(
                      response -> conflictingKeys.addAll(response.getConflictingKeysList()));
        });

    assertThat(conflictingKeys).isEqualTo(expectedKeys);
  }

  @Test
  void explainOfRedefinedLargeFactsAddsNothingToAFullLog() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitLargeFacts(context);
      Replica leader = context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP);
      context.network.holdMessages(TestCluster.matchNode(SHARD_LEADER, TestCluster.SHARD_GROUP));
      startRedefinition(context, keys);
      context.runFor(100);
      long lastIndex = leader.getLastPosition().index();

      List<CompletableFuture<ExplainResponse>> responses =
          keys.stream()
              .map(
                  key -> context.getApi(0).explain(ExplainRequest.newBuilder().setKey(key).build()))
              .toList();
      context.runFor(100);

      long addedCount = leader.getLastPosition().index() - lastIndex;
      context.network.releaseMessages();
      assertThat(addedCount).isZero();
      assertThat(responses)
          .allMatch(response -> context.waitFor(response).getStatus() == FACT_STATUS_STALE);
    }
  }

  @Test
  void lookupSeesADeleteWhileTheLogIsFull() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitLargeFacts(context);
      WriteRequest.Builder request = createRedefinition(context, keys.subList(1, keys.size()));
      request.addChangesBuilder().setDeleteFact(keys.getFirst());
      context.network.holdMessages(TestCluster.matchNode(SHARD_LEADER, TestCluster.SHARD_GROUP));
      var _ = context.getApi(0).write(context.writer.assignWriteId(request));
      context.runFor(100);

      CompletableFuture<LookupResult> result = context.startLookup(0, keys.getFirst(), 0);
      context.runFor(100);
      context.network.releaseMessages();

      assertThat(context.waitFor(result).getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  /** A step of the scan logs 2 MiB, and starts only while the log has less than its 2 MiB. */
  @Test
  void newLeaderLogsRedefinitionsOfLargeFactsInSteps() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> keys = commitLargeFacts(context);
      context.network.dropMessages(TestCluster.matchNode(SHARD_LEADER, TestCluster.SHARD_GROUP));
      startRedefinition(context, keys);
      context.runFor(100);
      List<Replica> replicas =
          Stream.of(0, 1).map(id -> context.getReplica(id, TestCluster.SHARD_GROUP)).toList();
      long firstIndex = replicas.getFirst().getAppliedIndex();
      LongAccumulator maxUnappliedCount = new LongAccumulator(Math::max, 0);

      context.cluster.crashNode(SHARD_LEADER);
      context.waitUntil(
          () -> {
            replicas.forEach(
                replica -> maxUnappliedCount.accumulate(countUnappliedEntries(replica)));
            return replicas.getFirst().getAppliedIndex() > firstIndex + keys.size();
          });

      assertThat(maxUnappliedCount.get()).isLessThanOrEqualTo(Math.ceilDiv(4 << 20, VALUE_BYTES));
    }
  }

  private static void startRedefinition(TestCluster context, List<String> keys) {
    var _ =
        context.getApi(0).write(context.writer.assignWriteId(createRedefinition(context, keys)));
  }

  private static WriteRequest.Builder createRedefinition(TestCluster context, List<String> keys) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    for (String key : keys) {
      request.addChangesBuilder().setRedefineFact(getDefinitionWithoutHints(context, key));
    }
    return request;
  }

  private static Definition getDefinitionWithoutHints(TestCluster context, String key) {
    return context.catalog.getInitialDefinition(key).toBuilder().clearInputHints().build();
  }

  private static long countUnappliedEntries(Replica replica) {
    return replica.getLastPosition().index() - replica.getAppliedIndex();
  }

  /** Returns inputs that give a record {@link #VALUE_BYTES}, which every write of it logs. */
  private static List<Key> appendLongKeys(Key first) {
    return Stream.concat(
            Stream.of(first),
            IntStream.range(0, VALUE_BYTES / 1_000)
                .mapToObj(index -> Key.ofEvidence(index + "k".repeat(1_000))))
        .toList();
  }

  private static List<String> commitQuotes(
      TestCluster context, ManualWorker worker, int count, List<Key> inputs) {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> "quote/" + index).toList();
    Program program = TestCluster.createProgram(Integer.MAX_VALUE, 1, inputs.toArray(Key[]::new));
    for (String key : keys) {
      context.defineFact(key, program, inputs);
      worker.commitJob(worker.takeJob());
    }
    return keys;
  }

  /** Each record fills an entry, and the log may have 2 MiB of unapplied entries. */
  private static List<String> commitLargeFacts(TestCluster context) {
    context.putEvidence("rate", 1);
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    List<String> keys = commitQuotes(context, worker, 100, appendLongKeys(Key.ofEvidence("rate")));
    worker.close();
    setHeapBytes(context, 64 << 20);
    return keys;
  }

  private static void assertRewritesFitTheLog(
      BiConsumer<TestCluster, List<String>> rewriteStarter) {
    try (TestCluster context = new TestCluster(1, 1, 1 << 30, 200)) {
      List<String> keys = commitLargeFacts(context);
      Replica leader = context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP);
      long firstIndex = leader.getLastPosition().index();
      LongAccumulator maxUnappliedCount = new LongAccumulator(Math::max, 0);

      rewriteStarter.accept(context, keys);
      context.waitUntil(
          () -> {
            maxUnappliedCount.accumulate(countUnappliedEntries(leader));
            return leader.getAppliedIndex() >= firstIndex + keys.size();
          });

      assertThat(maxUnappliedCount.get()).isEqualTo(Math.ceilDiv(2 << 20, VALUE_BYTES));
      context.runFor(3_000);
      assertThat(keys).allMatch(key -> context.lookupFact(0, key).getStatus() == FACT_STATUS_STALE);
    }
  }

  @ParameterizedTest
  @CsvSource({"512, 8", "2048, 1"})
  void largeResultsShareALogEntryOnlyOnALargeHeap(long heapMib, int expectedEntryCount) {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, heapMib << 20);
      List<String> keys = defineQuotes(context, 8);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      List<Job> jobs = Stream.generate(worker::takeJob).limit(keys.size()).toList();
      Replica leader = context.getReplica(SHARD_LEADER, TestCluster.SHARD_GROUP);
      long firstIndex = leader.getLastPosition().index();

      // The results of one message share a barrier round.
      List<CompletableFuture<Outcome>> outcomes =
          worker.sendResults(jobs.stream().map(HeapBudgetTest::createLargeResult).toList());
      outcomes.forEach(context::waitFor);

      assertThat(leader.getLastPosition().index() - firstIndex).isEqualTo(expectedEntryCount);
      assertThat(outcomes).map(CompletableFuture::join).containsOnly(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @Test
  void unfinishedWritesTakeAnEighthOfTheHeap() {
    try (TestCluster context = new TestCluster(1)) {
      setHeapBytes(context, 320 << 20);
      Put.Builder put = Put.newBuilder().setValue(ByteString.copyFromUtf8("1".repeat(1 << 20)));

      // The oracle's values are numbers, so these writes bypass it. One client would get only three
      // quarters of the limit.
      List<CompletableFuture<WriteResponse>> responses =
          IntStream.range(0, 50)
              .mapToObj(
                  index -> {
                    Change change = Change.newBuilder().setPut(put.setKey("row/" + index)).build();
                    var request = context.createWrite(change).toBuilder();
                    request.getIdBuilder().setClientId(index + 1L);
                    return request.build();
                  })
              .map(context.cluster.getNode(1).getApi()::write)
              .toList();

      context.waitUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
      assertThat(responses).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(11);
    }
  }

  /** Commits the stale facts with a worker that then leaves. */
  private static void commitAll(TestCluster context, int factCount) {
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    worker.setCapacity(factCount);
    worker.startCommits(Stream.generate(worker::takeJob).limit(factCount).toList());
    context.runFor(500);
    worker.close();
  }

  /** Pads the result with leading zeros, which keeps its number. */
  private static WorkRequest createLargeResult(Job job) {
    WorkRequest.Builder request = job.createResultRequest(job.runProgram(), false).toBuilder();
    Result.Builder result = request.getResultsBuilder(0).getResultsBuilder(0);
    result.setValue(
        ByteString.copyFromUtf8("0".repeat(VALUE_BYTES) + result.getValue().toStringUtf8()));
    return request.build();
  }

  private static List<String> defineQuotes(TestCluster context, int count, Key... inputs) {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> "quote/" + index).toList();
    keys.forEach(key -> context.defineFact(key, inputs));
    return keys;
  }

  static LeaderStatus getLeaderStatus(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader();
  }

  static void setHeapBytes(TestCluster context, long limitBytes) {
    MemoryLimit heap =
        MemoryLimit.newBuilder()
            .setKind(MemoryLimit.Kind.KIND_HEAP)
            .setLimitBytes(limitBytes)
            .build();
    context.cluster.getNode(1).setMemoryModel(_ -> List.of(heap));
    context.runFor(500);
  }
}
