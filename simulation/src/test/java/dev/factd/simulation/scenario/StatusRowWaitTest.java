package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.HeapBudgetTest.setHeapBytes;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ResultKind;
import dev.factd.simulation.client.Worker;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Network;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait judges a fact whose task was released by its status row and its logged outcome. */
class StatusRowWaitTest {
  private static final int WINDOW_SIZE = 64;
  private static final long HEAP_BYTES = WINDOW_SIZE * HeapBudgets.HEAP_BYTES_PER_TASK;
  private static final long INVALID_VALUE = 13;
  private static final String COST_FUNCTION = "cost";

  @SeededTest
  void sweepOfAnUnrelatedTombstoneLeavesReleasedFactsFailed(long seed) {
    try (TestCluster context = startWithFrequentSweeps(seed)) {
      List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_VALUE));
      List<String> keys = defineQuotes(context, new Program(FUNCTION, steps, 10, 0));
      context.defineFact("cost", new Program(COST_FUNCTION, steps, 10, 0));
      commitAndStopCostWorker(context, "cost");
      setHeapBytes(context, HEAP_BYTES);
      long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();
      assertThat(waitForRepairs(context, revision, 3_000).getFailedCount()).isEqualTo(keys.size());

      context.putEvidence("other", 1);
      context.writeChange(Change.newBuilder().setDeleteEvidence("other").build());

      assertThat(waitForRepairs(context, revision, 3_000).getFailedCount()).isEqualTo(keys.size());
      assertThat(context.getStatus(TestCluster.SHARD_LEADER).getTombstoneCount()).isZero();
    }
  }

  @SeededTest
  void sweepOfADeletedInputDoesNotMakeReleasedFactsFailedAgain(long seed) {
    try (TestCluster context = startWithFrequentSweeps(seed)) {
      long revision = failQuotes(context);
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(500);

      context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());

      assertThat(waitForRepairs(context, revision, 3_000).getStaleCount()).isEqualTo(WINDOW_SIZE);
      assertThat(context.getStatus(TestCluster.SHARD_LEADER).getTombstoneCount()).isZero();
    }
  }

  @Test
  void sweepOfAnUnrelatedTombstoneDoesNotDelayALaterWait() {
    try (TestCluster context = startWithFrequentSweeps(1)) {
      long revision = failQuotes(context);
      context.putEvidence("other", 1);
      context.writeChange(Change.newBuilder().setDeleteEvidence("other").build());
      context.runFor(3_000);

      RepairProgress progress = waitForRepairs(context, revision, 5_000);

      assertThat(progress.getIsDone()).isTrue();
    }
  }

  private static TestCluster startWithFrequentSweeps(long seed) {
    return new TestCluster(seed, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 100);
  }

  /** Returns the revision of the write through which the quotes have failed. */
  private static long failQuotes(TestCluster context) {
    List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_VALUE));
    defineQuotes(context, new Program(FUNCTION, steps, 10, 0));
    context.startWorker();
    setHeapBytes(context, HEAP_BYTES);
    long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();
    assertThat(waitForRepairs(context, revision, 3_000).getFailedCount()).isEqualTo(WINDOW_SIZE);
    return revision;
  }

  @SeededTest
  void waitCoversReleasedReadersOfAnInputWhoseLocalReplicaLags(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, 0);

      List<String> keys =
          listUnrepairedReadersAfterAWait(
              context,
              TestCluster.matchNode(TestCluster.SHARD_LEADER, TestCluster.SHARD_GROUP + 1));

      assertThat(keys).isEmpty();
    }
  }

  @SeededTest
  void waitCoversReadersWithinTheWindowWhileTheUpdatesOfTheirInputAreDelayed(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, 0);
      List<String> keys = defineReadersOfBlockedCost(context);
      // Earlier releases passed on only the keys with the lowest hashes.
      String omittedKey =
          IntStream.range(0, 300)
              .mapToObj(index -> "fee" + index)
              .max(Comparator.comparingLong(key -> KeyHash.of(KeyHash.EVIDENCE, key)))
              .orElseThrow();
      long revision = context.putEvidence(omittedKey, 2).getRevision();
      context.runFor(500);
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == 0
                  && receiverId == TestCluster.SHARD_LEADER
                  && channel == Network.PEER_CHANNEL);
      startCostWorker(context);
      context.waitUntilValid(context.findKey("cost", 1));

      assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isFalse();

      context.healNetwork();
      assertThat(finishWaitAndListUnrepairedKeys(context, revision, keys)).isEmpty();
    }
  }

  @SeededTest
  void continuousCommitsInTheShardOfABlockedInputLetAnUnrelatedWaitEnd(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.defineFact(context.findKey("tax", 1), Key.ofEvidence("rate"));
      defineReadersOfBlockedCost(context);
      long revision = context.putEvidence("other", 1).getRevision();

      for (int rate = 0; !waitForRepairs(context, revision, 20).getIsDone(); rate++) {
        assertThat(rate).isLessThan(20);
        context.putEvidence("rate", rate);
      }
    }
  }

  @Test
  void redefinedFactsDoNotKeepTheFailuresOfTheirReleasedTasks() {
    try (TestCluster context = new TestCluster(1)) {
      List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_VALUE));
      List<String> keys = defineQuotes(context, new Program(FUNCTION, steps, 10, 0));
      context.startWorker();
      setHeapBytes(context, HEAP_BYTES);
      long revision = context.putEvidence("rate", INVALID_VALUE).getRevision();
      assertThat(waitForRepairs(context, revision, 3_000).getFailedCount()).isEqualTo(keys.size());
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(1_000);

      keys.forEach(context::redefineFact);

      assertThat(waitForRepairs(context, revision, 1_000).getStaleCount()).isEqualTo(keys.size());
    }
  }

  @Test
  void failureSpreadsThroughChainsBeyondTheWindowWithinFiveSeconds() {
    try (TestCluster context = new TestCluster(1)) {
      List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_VALUE));
      for (String key : defineQuotes(context, new Program(FUNCTION, steps, 10, 0))) {
        String inputKey = key;
        for (int depth = 1; depth < 10; depth++) {
          context.defineFact(key + "/" + depth, Key.ofFact(inputKey));
          inputKey = key + "/" + depth;
        }
      }
      context.startWorker();
      context.runFor(2_000);
      assertThat(failChains(context).getFailedCount()).isEqualTo(10 * WINDOW_SIZE);
      context.putEvidence("rate", 1);
      context.runFor(2_000);
      setHeapBytes(context, 4 * HEAP_BYTES);

      RepairProgress progress = failChains(context);

      assertThat(progress.getIsDone()).isTrue();
    }
  }

  private static RepairProgress failChains(TestCluster context) {
    return waitForRepairs(context, context.putEvidence("rate", INVALID_VALUE).getRevision(), 5_000);
  }

  @SeededTest
  void waitCoversReleasedReadersOnceTheirInputHasCommitted(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      assertThat(listUnrepairedReadersAfterAWait(context, Network.Filter.NONE)).isEmpty();
    }
  }

  @SeededTest
  void waitCoversReleasedReadersOfAFailedInputWhoseRetrySucceeds(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      List<String> keys = defineReadersOfBlockedCost(context);
      context.electLeader(TestCluster.SHARD_GROUP + 1, 0);
      long revision = context.putEvidence("fee0", 2).getRevision();
      ManualWorker worker = WithdrawalTest.startCostWorker(context, 0);
      context.waitFor(
          worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      context.runFor(500);
      setHeapBytes(context, HEAP_BYTES);
      fillWindow(context);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);

      assertThat(finishWaitAndListUnrepairedKeys(context, revision, keys)).isEmpty();
    }
  }

  @Test
  void slowPollsLetAnUnrelatedWaitEndWhileWritesGoOn() {
    assertThat(pollUnrelatedWait(500).getIsDone()).isTrue();

    RepairProgress progress = pollUnrelatedWait(1_500);

    assertThat(progress.getIsDone()).isTrue();
  }

  /** Polls until the wait ends, or for two retries of the released facts. */
  private static RepairProgress pollUnrelatedWait(int pollIntervalMillis) {
    try (TestCluster context = new TestCluster(1, 2)) {
      releaseReadersOfBlockedCost(context);
      long revision = context.putEvidence("other", 1).getRevision();
      RepairProgress progress = waitForRepairs(context, revision, 20);
      for (int index = 0; index < 70_000 / pollIntervalMillis && !progress.getIsDone(); index++) {
        context.runFor(pollIntervalMillis);
        context.putEvidence("rate", index);
        progress = waitForRepairs(context, revision, 20);
      }
      return progress;
    }
  }

  @SeededTest
  void waitCoversReleasedReadersOfAnInputThatNeededAnUndefinedFact(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      assertWaitCoversReadersAfterADefinition(context);
    }
    try (TestCluster context = TestCluster.startWithShardOnEachNode(seed, 2)) {
      assertWaitCoversReadersAfterADefinition(context);
    }
  }

  private static void assertWaitCoversReadersAfterADefinition(TestCluster context) {
    String fee = context.findKey("fee", 1);
    String cost = context.findKey("cost", 1);
    List<Key> inputs = new ArrayList<>();
    IntStream.range(0, 300).forEach(index -> inputs.add(Key.ofEvidence("rate" + index)));
    inputs.add(Key.ofFact(fee));
    context.defineFact(cost, inputs.toArray(Key[]::new));
    context.startWorker();
    List<String> keys = defineQuotes(context, TestCluster.createProgram(10, 1, Key.ofFact(cost)));
    context.runFor(2_000);
    setHeapBytes(context, HEAP_BYTES);
    long revision = context.putEvidence("rate0", 2).getRevision();
    assertThat(waitForRepairs(context, revision, 35_000).getIsDone()).isFalse();
    fillWindow(context);

    context.defineFact(fee);

    assertThat(finishWaitAndListUnrepairedKeys(context, revision, keys)).isEmpty();
  }

  @Test
  void waitCoversReleasedReadersOfANewlyDefinedInputWithoutALocalReplica() {
    try (TestCluster context = new TestCluster(1, 2)) {
      assertThat(listUnrepairedReadersOfANewInput(context)).isEmpty();
    }
    try (TestCluster context = TestCluster.startWithShardOnEachNode(1, 2)) {
      assertThat(listUnrepairedReadersOfANewInput(context)).isEmpty();
    }
  }

  /** No grace period follows the wait, and the readers need 400 ms on the worker's 16 slots. */
  @ParameterizedTest
  @ValueSource(ints = {100, 3_000})
  void waitCoversSlowReadersOfANewlyDefinedInput(int blockedMillis) {
    try (TestCluster context = new TestCluster(1, 2)) {
      String cost = context.findKey("cost", 1);
      List<String> keys =
          defineQuotes(context, TestCluster.createProgram(10, 100, Key.ofFact(cost)));
      context.startWorker();
      context.runFor(blockedMillis);
      long revision = context.putEvidence("rate", 2).getRevision();
      context.defineFact(cost, Key.ofEvidence("rate"));
      context.waitUntilValid(cost);

      assertThat(waitForRepairs(context, revision, 35_000).getIsDone()).isTrue();

      assertThat(getStatuses(context, keys)).containsOnly(FactStatus.FACT_STATUS_VALID);
    }
  }

  private static List<FactStatus> getStatuses(TestCluster context, List<String> keys) {
    return Inspections.listAll(context, ListFactsRequest.newBuilder()).getFactsList().stream()
        .filter(fact -> keys.contains(fact.getKey()))
        .map(ListedFact::getStatus)
        .toList();
  }

  /** The readers are retried after the write, and before the definition of their input. */
  private static List<String> listUnrepairedReadersOfANewInput(TestCluster context) {
    String cost = context.findKey("cost", 1);
    context.startWorker();
    List<String> keys = defineQuotes(context, TestCluster.createProgram(10, 1, Key.ofFact(cost)));
    context.runFor(2_000);
    setHeapBytes(context, HEAP_BYTES);
    long revision = context.putEvidence("rate", 2).getRevision();
    context.runFor(35_000);
    fillWindow(context);
    context.defineFact(cost, Key.ofEvidence("rate"));
    context.waitUntilValid(cost);
    return finishWaitAndListUnrepairedKeys(context, revision, keys);
  }

  @Test
  void waitCoversReleasedReadersOfAnInputWithoutALocalReplica() {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(1, 2)) {
      assertThat(listUnrepairedReadersAfterAWait(context, Network.Filter.NONE)).isEmpty();
    }
  }

  @Test
  void releasedReadersOfAnInputWithoutALocalReplicaLetAnUnrelatedWaitEnd() {
    try (TestCluster context = TestCluster.startWithShardOnEachNode(1, 2)) {
      releaseReadersOfBlockedCost(context);

      RepairProgress progress =
          waitForRepairs(context, context.putEvidence("other", 1).getRevision(), 35_000);

      assertThat(progress.getIsDone()).isTrue();
    }
  }

  @Test
  void releasedReadersOfABlockedInputDoNotDelayAnUnrelatedWait() {
    try (TestCluster context = new TestCluster(1, 2)) {
      releaseReadersOfBlockedCost(context);

      RepairProgress progress =
          waitForRepairs(context, context.putEvidence("other", 1).getRevision(), 5_000);

      assertThat(progress.getIsDone()).isTrue();
    }
  }

  /** The cost's worker returns during the wait, after the readers' first retry. */
  private static List<String> listUnrepairedReadersAfterAWait(
      TestCluster context, Network.Filter droppedMessages) {
    List<String> keys = releaseReadersOfBlockedCost(context);
    long revision = context.putEvidence("fee0", 2).getRevision();
    assertThat(waitForRepairs(context, revision, 35_000).getIsDone()).isFalse();
    // Free room, or a new stream of the readers' worker, would start their retry at once.
    fillWindow(context);
    context.network.dropMessages(droppedMessages);
    startCostWorker(context);
    return finishWaitAndListUnrepairedKeys(context, revision, keys);
  }

  private static void startCostWorker(TestCluster context) {
    new Worker(
        context.cluster,
        context.catalog,
        new Worker.Settings(
            "costs",
            Map.of(COST_FUNCTION, 1),
            TestCluster.LEASE_MILLIS,
            300_000,
            1,
            false,
            true,
            false));
  }

  private static void fillWindow(TestCluster context) {
    for (int index = 0; index < WINDOW_SIZE; index++) {
      context.defineFact(
          context.findKey("score/" + index + "/", 0), new Program("missing", List.of(), 10, 0));
    }
  }

  private static List<String> finishWaitAndListUnrepairedKeys(
      TestCluster context, long revision, List<String> keys) {
    assertThat(waitForRepairs(context, revision, 35_000).getIsDone()).isTrue();
    context.runFor(100);
    return keys.stream()
        .filter(key -> context.cluster.getHistory().getNotices(key).isEmpty())
        .toList();
  }

  private static List<String> releaseReadersOfBlockedCost(TestCluster context) {
    List<String> keys = defineReadersOfBlockedCost(context);
    setHeapBytes(context, HEAP_BYTES);
    return keys;
  }

  /** The cost passes on its keys as a segment. */
  private static List<String> defineReadersOfBlockedCost(TestCluster context) {
    List<Program.Step> steps = new ArrayList<>();
    IntStream.range(0, 300)
        .forEach(index -> steps.add(new Program.Read(Key.ofEvidence("fee" + index))));
    String cost = context.findKey("cost", 1);
    context.defineFact(cost, new Program(COST_FUNCTION, steps, 1_000, 0));
    commitAndStopCostWorker(context, cost);
    context.putEvidence("fee0", 1);
    List<String> keys = defineQuotes(context, TestCluster.createProgram(10, 1, Key.ofFact(cost)));
    context.runFor(1_000);
    return keys;
  }

  private static void commitAndStopCostWorker(TestCluster context, String key) {
    context.functionVersions.put(COST_FUNCTION, 1);
    context.startWorker();
    context.waitUntilValid(key);
    context.functionVersions.remove(COST_FUNCTION);
    context.runFor(1_000);
  }

  private static List<String> defineQuotes(TestCluster context, Program program) {
    List<String> keys =
        IntStream.range(0, WINDOW_SIZE)
            .mapToObj(index -> context.findKey("quote/" + index + "/", 0))
            .toList();
    keys.forEach(key -> context.defineFact(key, program));
    return keys;
  }
}
