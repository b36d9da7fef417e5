package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.Inspections.listAll;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Network;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A blocked input can continue without a revision, and then read a written key. A wait covers its
 * readers even if their leader learns of that late. After 3 s, a blocked reader is a status row.
 */
class UnblockedInputWaitTest {
  private static final int READER_COUNT = 64;
  private static final int INPUT_LEADER = 0;
  private static final Program COST =
      new Program("cost", List.of(new Program.Read(Key.ofEvidence("rate"))), 10, 0);

  enum Blocker {
    UNDEFINED,
    NO_WORKER,
    FAILED
  }

  @ParameterizedTest
  @CsvSource({
    "UNDEFINED, 100",
    "UNDEFINED, 3000",
    "NO_WORKER, 100",
    "NO_WORKER, 3000",
    "FAILED, 100",
    "FAILED, 3000"
  })
  void waitCoversReadersWhileTheCommitOfTheirInputIsDelayed(Blocker blocker, int blockedMillis) {
    try (TestCluster context = new TestCluster(1, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, INPUT_LEADER);
      String cost = context.findKey("cost", 1);
      if (blocker != Blocker.UNDEFINED) {
        context.defineFact(cost, COST);
      }
      ManualWorker failingWorker = blocker == Blocker.FAILED ? failFirstRun(context) : null;
      defineReaders(context, cost, 0, 100);
      context.startWorker();
      context.runFor(blockedMillis);
      long revision = context.putEvidence("rate", 2).getRevision();
      context.runFor(500);
      holdUpdates(context, INPUT_LEADER, TestCluster.SHARD_LEADER);
      if (blocker == Blocker.UNDEFINED) {
        context.defineFact(cost, COST);
      }
      ManualWorker worker =
          failingWorker != null ? failingWorker : WithdrawalTest.startCostWorker(context, 0);
      if (blocker == Blocker.FAILED) {
        assertThat(worker.commitJob(worker.takeJob()))
            .isEqualTo(Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
      }
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);

      assertWaitEndsOnlyAfterHealing(context, revision);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 3_000})
  void waitCoversIndirectReadersOfANewlyDefinedInput(int blockedMillis) {
    try (TestCluster context = new TestCluster(1, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, INPUT_LEADER);
      String cost = context.findKey("cost", 1);
      String price = context.findKey("price", 0);
      context.defineFact(price, Key.ofFact(cost));
      defineReaders(context, price, 1, 100);
      context.startWorker();
      context.runFor(blockedMillis);
      long revision = context.putEvidence("rate", 2).getRevision();
      context.runFor(500);
      holdUpdates(context, INPUT_LEADER, TestCluster.SHARD_LEADER);
      context.defineFact(cost, Key.ofEvidence("rate"));
      context.waitUntilValid(cost);
      assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isFalse();
      // The price commits between two polls.
      context.healNetwork();
      context.waitUntilValid(price);

      assertWaitEndsWithValidFacts(context, revision);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 100", "false, 3000", "true, 100", "true, 3000"})
  void waitCoversAChainWhoseInputWasRedefined(boolean hasFailed, int blockedMillis) {
    try (TestCluster context = new TestCluster(1, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, INPUT_LEADER);
      String cost = context.findKey("cost", 1);
      if (hasFailed) {
        List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("fee"), 1));
        context.putEvidence("fee", 1);
        context.defineFact(cost, new Program(TestCluster.FUNCTION, steps, 10, 0));
      }
      String input = cost;
      for (int level = 1; level < 8; level++) {
        String key = context.findKey("level/" + level + "/", level / 2 % 2);
        context.defineFact(key, TestCluster.createProgram(10, 100, Key.ofFact(input)));
        input = key;
      }
      context.startWorker();
      context.runFor(500 + blockedMillis);
      holdUpdates(context, INPUT_LEADER, TestCluster.SHARD_LEADER);
      long revision = context.putEvidence("rate", 2).getRevision();
      Program program = TestCluster.createProgram(10, 0, Key.ofEvidence("rate"));
      Definition definition = context.catalog.createDefinition(cost, program, List.of());
      if (!hasFailed) {
        context.catalog.addInitialDefinition(definition);
      }
      context.writeChange(Change.newBuilder().setRedefineFact(definition).build());
      context.waitUntilValid(cost);

      assertWaitEndsOnlyAfterHealing(context, revision);
    }
  }

  /** In about one seed of seven, a poll falls between a new session and its watches. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void laterWaitCoversReadersWhoseInputWasDefinedAfterAnEarlierWait(int seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.electLeader(TestCluster.SHARD_GROUP + 1, INPUT_LEADER);
      String cost = context.findKey("cost", 1);
      defineReaders(context, cost, 0, 100);
      long revision = writeAndWait(context);
      holdUpdates(context, INPUT_LEADER, TestCluster.SHARD_LEADER);
      context.defineFact(cost, Key.ofEvidence("rate"));
      context.waitUntilValid(cost);

      assertWaitEndsOnlyAfterHealing(context, revision);
    }
  }

  @Test
  void laterWaitCoversReadersThatWereDefinedAfterAnEarlierWait() {
    try (TestCluster context = new TestCluster(1)) {
      long revision = writeAndWait(context);
      defineReaders(context, "cost", 0, 100);
      context.runFor(1_000);
      context.defineFact("cost", Key.ofEvidence("rate"));
      context.waitUntilValid("cost");

      assertWaitEndsWithValidFacts(context, revision);
    }
  }

  @Test
  void laterWaitCountsADependentThatFailedAfterAnEarlierWait() {
    try (TestCluster context = new TestCluster(1)) {
      long revision = writeAndWait(context);
      List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), 2));
      context.defineFact("cost", new Program(TestCluster.FUNCTION, steps, 10, 0));
      context.waitForStatus("cost", FactStatus.FACT_STATUS_FAILED);

      assertThat(waitForRepairs(context, revision, 5_000).getFailedCount()).isEqualTo(1);
    }
  }

  @Test
  void continuationsEndWhileNewDependentsKeepRunning() {
    try (TestCluster context = new TestCluster(1)) {
      long revision = writeAndWait(context);
      Program program = TestCluster.createProgram(10, 200, Key.ofEvidence("rate"));
      WaitForRepairsRequest.Builder request =
          WaitForRepairsRequest.newBuilder().setRevision(revision);

      boolean isDone = false;
      for (int index = 0; index < 20 && !isDone; index++) {
        context.defineFact("quote/" + index, program, List.of(Key.ofEvidence("rate")));
        context.runFor(50);
        isDone =
            context
                .waitFor(context.getApi(0).waitForRepairs(request.build(), Cancellation.NONE))
                .getIsDone();
        assertThat(isDone && index == 0).isFalse();
        request.setIsContinuation(true);
      }

      assertThat(isDone).isTrue();
    }
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 30);
  }

  private static long writeAndWait(TestCluster context) {
    context.startWorker();
    context.runFor(3_000);
    long revision = context.putEvidence("rate", 2).getRevision();
    assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isTrue();
    return revision;
  }

  /** The failed run has read nothing. */
  private static ManualWorker failFirstRun(TestCluster context) {
    ManualWorker worker = WithdrawalTest.startCostWorker(context, INPUT_LEADER);
    WorkRequest.Builder failure =
        worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL).toBuilder();
    failure.getResultsBuilder(0).getResultsBuilder(0).addUnreadIndexes(0);
    context.waitFor(worker.sendResult(failure.build()));
    return worker;
  }

  private static void defineReaders(
      TestCluster context, String input, int shard, int computeMillis) {
    Program program = TestCluster.createProgram(10, computeMillis, Key.ofFact(input));
    IntStream.range(0, READER_COUNT)
        .forEach(
            index -> context.defineFact(context.findKey("quote/" + index + "/", shard), program));
  }

  private static void holdUpdates(TestCluster context, int sender, int receiver) {
    context.network.holdMessages(
        (senderId, receiverId, channel) ->
            senderId == sender && receiverId == receiver && channel == Network.PEER_CHANNEL);
  }

  private static void assertWaitEndsOnlyAfterHealing(TestCluster context, long revision) {
    assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isFalse();
    context.healNetwork();
    assertWaitEndsWithValidFacts(context, revision);
  }

  private static void assertWaitEndsWithValidFacts(TestCluster context, long revision) {
    assertThat(waitForRepairs(context, revision, 5_000).getIsDone()).isTrue();
    assertThat(listAll(context, ListFactsRequest.newBuilder()).getFactsList())
        .extracting(ListedFact::getStatus)
        .containsOnly(FactStatus.FACT_STATUS_VALID);
  }
}
