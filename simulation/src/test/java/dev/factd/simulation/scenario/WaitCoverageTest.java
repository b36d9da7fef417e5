package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.protocol.KeyKind.KEY_KIND_FACT;
import static dev.factd.simulation.scenario.Inspections.WAITING_NODE;
import static dev.factd.simulation.scenario.Inspections.listAll;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.listKeys;
import static dev.factd.simulation.scenario.Inspections.selectDependents;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.RepairProgress;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which facts a wait covers, and which facts are listed as the dependents of a key. */
class WaitCoverageTest {
  private static final long INVALID_VALUE = 13;
  private static final int UNUSED_VERSION = 99;
  private static final Key RATE = Key.ofEvidence("rate");
  private static final RepairProgress DONE = RepairProgress.newBuilder().setIsDone(true).build();
  private static final RepairProgress ONE_STALE =
      RepairProgress.newBuilder().setStaleCount(1).build();

  /** Returns a program that reads {@code extraCount} other records, and then may fail on a key. */
  private static Program createFailingProgram(Key key, int extraCount) {
    List<Program.Step> steps =
        Stream.<Program.Step>concat(
                IntStream.range(0, extraCount)
                    .mapToObj(i -> new Program.Read(Key.ofEvidence("fee" + i))),
                Stream.of(new Program.FailIf(key, INVALID_VALUE)))
            .toList();
    return new Program(FUNCTION, steps, Integer.MAX_VALUE, 1_000_000);
  }

  private static Change createRedefinition(TestCluster context, String key, Program program) {
    return Change.newBuilder()
        .setRedefineFact(context.catalog.createDefinition(key, program, List.of()))
        .build();
  }

  /** Leaves {@code quote} VALID, and no worker with its function version. */
  private static void commitQuote(TestCluster context) {
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    deployWorkerVersion(context, UNUSED_VERSION);
  }

  private static void deployWorkerVersion(TestCluster context, int version) {
    context.functionVersions.put(FUNCTION, version);
    context.runFor(1_000);
  }

  /** Leaves {@code basket} FAILED through {@code price}. Neither has ever had a commit. */
  private static void failBasket(TestCluster context, Program priceProgram) {
    context.putEvidence("rate", INVALID_VALUE);
    context.defineFact("price", priceProgram);
    context.defineFact("basket", TestCluster.createProgram(1000, 2_000, Key.ofFact("price")));
    context.startWorker();
    context.waitForStatus("basket", FACT_STATUS_FAILED);
  }

  private static void assertWaitCovers(TestCluster context, Change change, String key) {
    assertThat(waitForRepairs(context, context.writeChange(change).getRevision(), 30_000))
        .isEqualTo(DONE);
    assertThat(context.lookupFact(0, key).getStatus()).isEqualTo(FACT_STATUS_VALID);
  }

  @SeededTest
  void waitForRepeatedWriteCoversTheRepairsOfTheFirst(long seed) {
    for (Change change :
        List.of(
            Writer.createPut("rate", 2),
            Change.newBuilder().setDeleteEvidence("rate").build(),
            setVersion(FUNCTION, 2, false))) {
      try (TestCluster context = new TestCluster(seed)) {
        commitQuote(context);
        context.writeChange(change);
        long revision = context.writeChange(change).getRevision();

        assertThat(waitForRepairs(context, revision, 1_000)).as("%s", change).isEqualTo(ONE_STALE);
      }
    }
  }

  @SeededTest
  void waitForRepeatedPutIgnoresFactThatIsStaleThroughAnotherKey(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuote(context);
      context.writeChange(setVersion(FUNCTION, 2, false));

      assertThat(waitForRepairs(context, context.putEvidence("rate", 1).getRevision(), 1_000))
          .isEqualTo(DONE);
    }
  }

  @SeededTest
  void waitOnRestartedNodeCoversSweptChanges(long seed) {
    for (Change change :
        List.of(
            Change.newBuilder().setDeleteEvidence("rate").build(),
            Change.newBuilder().setInvalidateFact("quote").build())) {
      try (TestCluster context =
          new TestCluster(seed, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 100)) {
        commitQuote(context);
        long revision = context.writeChange(change).getRevision();
        // These entries cause a snapshot, from which the node restarts.
        IntStream.range(0, 100).forEach(value -> context.putEvidence("other", value));
        context.runFor(10_000);
        assertThat(context.getStatus(0).getTombstoneCount()).isZero();
        context.cluster.crashNode(WAITING_NODE);
        context.cluster.startNode(WAITING_NODE);
        context.waitUntil(() -> context.cluster.hasNodeCaughtUp(WAITING_NODE));

        assertThat(waitForRepairs(context, revision, 3_000)).as("%s", change).isEqualTo(ONE_STALE);
        deployWorkerVersion(context, 1);
        assertThat(waitForRepairs(context, revision, 10_000)).isEqualTo(DONE);
      }
    }
  }

  @SeededTest
  void factThatFailedThroughAnInputStaysDependentAfterAnyDeployment(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      failBasket(context, createFailingProgram(RATE, 0));
      context.writeChange(setVersion("unrelated", 2, false));
      context.runFor(1_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate"))
          .containsExactlyInAnyOrder("price", "basket");
      assertWaitCovers(context, Writer.createPut("rate", 2), "basket");
    }
  }

  @SeededTest
  void factsThatWaitForAnUndefinedInputAreItsDependents(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      context.defineFact("quote", Key.ofFact("price"));
      context.defineFact("basket", TestCluster.createProgram(1000, 2_000, Key.ofFact("quote")));
      context.startWorker();
      context.runFor(5_000);

      assertThat(listDependents(context, KEY_KIND_FACT, "price"))
          .containsExactlyInAnyOrder("quote", "basket");
      Change change = createRedefinition(context, "price", TestCluster.createProgram(1000, 1));
      context.catalog.addInitialDefinition(change.getRedefineFact());
      assertWaitCovers(context, change, "basket");
    }
  }

  @SeededTest
  void waitCoversFactBehindFailedInputWithManyKeys(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      failBasket(context, createFailingProgram(RATE, 600));
      assertThat(waitForRepairs(context, context.putEvidence("other", 1).getRevision(), 5_000))
          .isEqualTo(DONE);

      for (int index = 0; index < 600; index += 100) {
        assertThat(listKeys(context, selectPossibleDependents("fee" + index))).contains("basket");
      }
      assertWaitCovers(context, Writer.createPut("rate", 2), "basket");
    }
  }

  @SeededTest
  void factIsDependentThroughTheSegmentOfAFailedRun(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      context.defineFact("fees", createFailingProgram(Key.ofEvidence("vat"), 50));
      List<Program.Step> steps =
          List.of(new Program.Read(Key.ofFact("fees")), new Program.FailIf(RATE, INVALID_VALUE));
      failBasket(context, new Program(FUNCTION, steps, 1000, 1_000_000));

      assertThat(listAll(context, selectDependents(KEY_KIND_EVIDENCE, "vat")).getFactsList())
          .extracting(ListedFact::getKey, ListedFact::getIsDependenceUnknown)
          .containsExactlyInAnyOrder(
              tuple("fees", false), tuple("price", false), tuple("basket", false));
    }
  }

  @SeededTest
  void newLeaderWaitsForFactsBehindAnInputWithManyKeys(long seed) {
    checkWaitOnNewLeader(seed, 600);
  }

  @SeededTest
  void newLeaderWaitsForFactsWhoseLoggedRunsReadTheKey(long seed) {
    checkWaitOnNewLeader(seed, 0);
    checkWaitOnNewLeader(seed, 100);
  }

  private static void checkWaitOnNewLeader(long seed, int extraCount) {
    try (TestCluster context = new TestCluster(seed)) {
      failBasket(context, createFailingProgram(RATE, extraCount));
      deployWorkerVersion(context, UNUSED_VERSION);
      context.defineFact("orphan", new Program("missing", List.of(), 10, 1));
      context.cluster.crashNode(SHARD_LEADER);
      context.runFor(5_000);
      long revision = context.putEvidence("rate", 2).getRevision();

      assertThat(listAll(context, selectPossibleDependents("rate")).getFactsList())
          .extracting(ListedFact::getKey, ListedFact::getIsDependenceUnknown)
          .containsExactlyInAnyOrder(tuple("price", false), tuple("basket", false));
      assertThat(waitForRepairs(context, revision, 1_000).getStaleCount()).isEqualTo(2);
      context.functionVersions.put(FUNCTION, 1);
      assertThat(waitForRepairs(context, revision, 30_000)).isEqualTo(DONE);
      assertThat(context.lookupFact(0, "basket").getStatus()).isEqualTo(FACT_STATUS_VALID);
      context.cluster.startNode(SHARD_LEADER);
    }
  }

  @SeededTest
  void waitCoversFirstRunThatReadTheOldValue(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      worker.stopGrants();
      long first = context.putEvidence("rate", 2).getRevision();
      assertThat(waitForRepairs(context, first, 500)).isEqualTo(ONE_STALE);

      worker.commitJob(job);

      long second = context.putEvidence("rate", 3).getRevision();
      assertThat(waitForRepairs(context, second, 500)).isEqualTo(ONE_STALE);
    }
  }

  @SeededTest
  void factMayDependOnEveryInputOfABatchRead(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("basket");
      context.defineFact("price", new Program("missing", List.of(), 10, 1));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.startRead(worker.takeJob(), Key.ofFact("undefined"), Key.ofFact("price"), RATE);
      context.runFor(1_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).containsExactly("basket");
    }
  }

  @SeededTest
  void newFactDependsOnTheLastCommitOfItsBlockedInput(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      context.functionVersions.put("total", 1);
      commitQuote(context);
      long revision = context.putEvidence("rate", 2).getRevision();
      context.defineFact(
          "basket",
          new Program(
              "total", List.of(new Program.Read(Key.ofFact("quote"))), 1000, 2_000_000_000));
      context.runFor(1_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate"))
          .containsExactlyInAnyOrder("quote", "basket");
      context.functionVersions.put(FUNCTION, 1);
      assertThat(waitForRepairs(context, revision, 30_000)).isEqualTo(DONE);
      assertThat(context.lookupFact(0, "basket").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void undeterminedFactCountsAsFailedOnceItHasFailedOnTheKey(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.putEvidence("vat", INVALID_VALUE);
      context.defineFact("price", createFailingProgram(RATE, 3_000));
      List<Program.Step> steps =
          List.of(
              new Program.Read(Key.ofFact("price")),
              new Program.FailIf(Key.ofEvidence("vat"), INVALID_VALUE));
      context.defineFact("basket", new Program(FUNCTION, steps, 10, 1));
      context.startWorker();
      context.waitForStatus("basket", FACT_STATUS_FAILED);
      deployWorkerVersion(context, UNUSED_VERSION);
      long revision = context.putEvidence("rate", 2).getRevision();
      assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isFalse();

      deployWorkerVersion(context, 1);
      context.waitForStatus("basket", FACT_STATUS_FAILED);

      assertThat(waitForRepairs(context, revision, 5_000))
          .isEqualTo(DONE.toBuilder().setFailedCount(1).build());
    }
  }

  @Test
  void failedFactWithoutAWorkerBlocksNoUnrelatedWaitAfterAnElection() {
    try (TestCluster context = new TestCluster(1)) {
      failBasket(context, createFailingProgram(RATE, 0));
      replaceLeaderWithoutWorker(context);

      assertThat(waitForPut(context, "other")).isEqualTo(DONE);
    }
  }

  @Test
  void factWithManyKeysBlocksNoUnrelatedWaitAfterAnElection() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("total", createFailingProgram(RATE, 1_000));
      failBasket(context, createFailingProgram(RATE, 100));
      context.waitForStatus("total", FACT_STATUS_FAILED);
      replaceLeaderWithoutWorker(context);

      assertThat(waitForPut(context, "other")).isEqualTo(DONE);
      assertThat(waitForPut(context, "fee999")).isEqualTo(ONE_STALE);
    }
  }

  /**
   * The run's segment has more keys than its record may have, and is replaced by the next commit.
   */
  @Test
  void failedRunKeepsItsKeysAfterItsWideInputHasChanged() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("report", 1);
      context.putEvidence("rate", INVALID_VALUE);
      context.defineFact("fees", createFailingProgram(Key.ofEvidence("vat"), 300));
      List<Program.Step> steps =
          List.of(new Program.Read(Key.ofFact("fees")), new Program.FailIf(RATE, INVALID_VALUE));
      context.defineFact("report", new Program("report", steps, 1000, 0));
      context.startWorker();
      context.waitForStatus("report", FACT_STATUS_FAILED);
      context.functionVersions.remove("report");
      context.runFor(1_000);

      assertThat(waitForPut(context, "fee7")).isEqualTo(ONE_STALE);

      assertThat(waitForPut(context, "other")).isEqualTo(DONE);
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "other")).isEmpty();
    }
  }

  private static ListFactsRequest.Builder selectPossibleDependents(String key) {
    return selectDependents(KEY_KIND_EVIDENCE, key).setIncludeUnknown(true);
  }

  @Test
  void listingFailsWhileTheDependenceOfAMatchingFactIsUnknown() {
    try (TestCluster context = new TestCluster(1)) {
      failBasketDuringAShortage(context);
      ListFactsRequest request = selectDependents(KEY_KIND_EVIDENCE, "other").build();

      for (boolean omitsFacts : List.of(false, true)) {
        assertThatThrownBy(() -> listAll(context, request.toBuilder().setOmitFacts(omitsFacts)))
            .hasMessageContaining("cannot tell whether basket depends on the key");
      }
      assertThat(listKeys(context, request.toBuilder().setPrefix("price"))).isEmpty();

      WideRunMemoryTest.setUsedPercent(context, 50);
      context.putEvidence("rate", 2);
      context.waitUntilValid("basket");
      assertThat(listKeys(context, request.toBuilder())).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitCoversAFactWhoseDependenceIsUnknown(boolean hasElection) {
    try (TestCluster context = new TestCluster(1)) {
      failBasketDuringAShortage(context);
      WideRunMemoryTest.setUsedPercent(context, 50);
      // No worker has this version, so the fact is STALE, and its last run is all that is known.
      context.writeChange(setVersion(FUNCTION, 2, false));
      context.runFor(2_000);
      if (hasElection) {
        context.electLeader(TestCluster.SHARD_GROUP, 0);
      }

      long revision = context.putEvidence("rate", 2).getRevision();

      assertThat(waitForRepairs(context, revision, 1_000)).isEqualTo(ONE_STALE);
      context.functionVersions.put(FUNCTION, 2);
      assertThat(waitForRepairs(context, revision, 60_000)).isEqualTo(DONE);
      assertThat(context.lookupFact(0, "basket").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @Test
  void groupsSeparateTheFactsWhoseDependenceIsUnknown() {
    try (TestCluster context = new TestCluster(1)) {
      failBasketDuringAShortage(context);

      assertThat(listAll(context, selectPossibleDependents("other")).getGroupsList())
          .extracting(FactGroup::getExampleKey, FactGroup::getIsDependenceUnknown)
          .containsExactly(tuple("basket", true));
    }
  }

  /** The nodes lack the memory for the keys of the basket's run. */
  private static void failBasketDuringAShortage(TestCluster context) {
    context.putEvidence("rate", INVALID_VALUE);
    context.defineFact("basket", createFailingProgram(RATE, 600));
    WideRunMemoryTest.setUsedPercent(context, 95);
    context.startWorker();
    context.waitForStatus("basket", FACT_STATUS_FAILED);
  }

  @Test
  void dependenceBehindAFailedInputWithManyKeysIsKnown() {
    try (TestCluster context = new TestCluster(1)) {
      failBasket(context, createFailingProgram(RATE, 600));

      assertThat(listKeys(context, selectPossibleDependents("other"))).isEmpty();
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "fee599"))
          .containsExactlyInAnyOrder("price", "basket");
    }
  }

  @Test
  void failedBatchReadBlocksOnlyTheWaitsForItsInputsAfterAnElection() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.putEvidence("vat", INVALID_VALUE);
      context.defineFact("price", createFailingProgram(RATE, 0));
      context.defineFact("tax", createFailingProgram(Key.ofEvidence("vat"), 0));
      context.defineFact("cost", Key.ofEvidence("fee"));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Stream.generate(worker::takeJob).limit(3).toList().forEach(worker::commitJob);
      worker.readAllFactsAtOnce();
      context.defineFact("basket", Key.ofFact("price"), Key.ofFact("cost"), Key.ofFact("tax"));
      context.waitForStatus("basket", FACT_STATUS_FAILED);
      context.runFor(100);
      worker.close();
      replaceLeaderWithoutWorker(context);

      assertThat(waitForPut(context, "other")).isEqualTo(DONE);
      for (String key : List.of("rate", "fee", "vat")) {
        assertThat(waitForPut(context, key).getStaleCount()).as(key).isEqualTo(2);
      }
    }
  }

  @Test
  void failedBatchReaderIsNotRunAgainWhenAValidInputChanges() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.functionVersions.put("total", 1);
      context.defineFact("price", createFailingProgram(RATE, 0));
      context.defineFact("cost", Key.ofEvidence("fee"));
      List<Program.Step> steps =
          List.of(new Program.Read(Key.ofFact("price")), new Program.Read(Key.ofFact("cost")));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Stream.generate(worker::takeJob).limit(2).toList().forEach(worker::commitJob);
      worker.readAllFactsAtOnce();
      context.defineFact("basket", new Program("total", steps, 10, 0));
      context.waitForStatus("basket", FACT_STATUS_FAILED);
      worker.close();
      context.functionVersions.remove("total");
      context.startWorker();

      for (int value = 0; value < 3; value++) {
        assertThat(waitForRepairs(context, context.putEvidence("fee", value).getRevision(), 2_000))
            .isEqualTo(DONE.toBuilder().setFailedCount(1).build());
      }
    }
  }

  @Test
  void factBehindAnInputWithManyKeysBlocksNoUnrelatedWaitAfterAnElection() {
    try (TestCluster context = new TestCluster(1)) {
      failBasket(context, createFailingProgram(RATE, 600));
      replaceLeaderWithoutWorker(context);

      RepairProgress progress = waitForPut(context, "other");
      assertThat(progress).isEqualTo(DONE);
    }
  }

  @SeededTest
  void newLeaderKnowsTheLastFailedRunOfAWithdrawnFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<Program.Step> steps =
          List.of(
              new Program.FailIf(RATE, INVALID_VALUE),
              new Program.FailIf(Key.ofEvidence("vat"), INVALID_VALUE));
      context.defineFact("quote");
      context.startWorker();
      context.waitUntilValid("quote");
      context.putEvidence("rate", INVALID_VALUE);
      context.putEvidence("vat", INVALID_VALUE);
      context.writeChange(createRedefinition(context, "quote", new Program(FUNCTION, steps, 9, 1)));
      context.waitForStatus("quote", FACT_STATUS_FAILED);
      // Only the second failed run reads vat.
      context.putEvidence("rate", 1);
      context.runFor(5_000);
      replaceLeaderWithoutWorker(context);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "vat")).containsExactly("quote");
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "other")).isEmpty();
      assertThat(waitForPut(context, "vat")).isEqualTo(ONE_STALE);
      assertThat(waitForPut(context, "other")).isEqualTo(DONE);

      context.writeChange(createRedefinition(context, "quote", createFailingProgram(RATE, 0)));
      replaceLeaderWithoutWorker(context);

      assertThat(waitForPut(context, "vat")).isEqualTo(DONE);
    }
  }

  /** The price is blocked under a new leader, which knows only its logged run. */
  @SeededTest
  void readerOfAnInputThatHasNotRunSinceAnElectionIsNoDependentOfOtherKeys(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.functionVersions.put("source", 1);
      failBasket(
          context, new Program("source", List.of(new Program.FailIf(RATE, INVALID_VALUE)), 10, 1));
      context.functionVersions.remove("source");
      context.runFor(1_000);

      context.electLeader(TestCluster.SHARD_GROUP, 1);
      context.runFor(2_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "other")).isEmpty();
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate"))
          .containsExactlyInAnyOrder("price", "basket");
    }
  }

  @Test
  void batchReaderOfAnInputThatHasNotRunSinceAnElectionIsNoDependentOfOtherKeys() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("source", 1);
      failBasket(
          context, new Program("source", List.of(new Program.FailIf(RATE, INVALID_VALUE)), 10, 1));
      context.functionVersions.remove("source");
      deployWorkerVersion(context, UNUSED_VERSION);
      context.electLeader(TestCluster.SHARD_GROUP, 1);
      context.runFor(2_000);

      new ManualWorker(context, 1, hello -> hello.getFunctionsBuilder(0).setVersion(1))
          .readAllFactsAtOnce();
      context.defineFact("order", Key.ofFact("price"), Key.ofFact("undefined"));
      context.runFor(2_000);

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "other")).isEmpty();
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).contains("order");
    }
  }

  private static void replaceLeaderWithoutWorker(TestCluster context) {
    deployWorkerVersion(context, UNUSED_VERSION);
    context.cluster.crashNode(SHARD_LEADER);
    context.runFor(5_000);
    context.cluster.startNode(SHARD_LEADER);
    context.runFor(10_000);
  }

  private static RepairProgress waitForPut(TestCluster context, String key) {
    return waitForRepairs(context, context.putEvidence(key, 1).getRevision(), 2_000);
  }

  @Test
  void withdrawnFactIsListedBehindANewFailedInputWithManyKeys() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", INVALID_VALUE);
      context.defineFact("price", createFailingProgram(RATE, 3_000));
      context.defineFact("quote");
      context.startWorker();
      context.waitUntilValid("quote");
      context.writeChange(
          createRedefinition(
              context, "quote", TestCluster.createProgram(10, 1, Key.ofFact("price"))));
      context.waitForStatus("quote", FACT_STATUS_FAILED);

      List<List<String>> listings =
          IntStream.range(0, 10)
              .mapToObj(index -> listKeys(context, selectPossibleDependents("fee" + index)))
              .toList();
      assertThat(listings).allMatch(keys -> keys.contains("quote"));
    }
  }

  @SeededTest
  void formerDependentsNeitherFailNorBlockAWait(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.defineFact("retired", RATE);
      context.startWorker();
      context.waitUntilValid("quote");
      context.waitUntilValid("retired");
      Program readsVat = createFailingProgram(Key.ofEvidence("vat"), 0);
      assertWaitCovers(context, createRedefinition(context, "quote", readsVat), "quote");
      context.putEvidence("vat", INVALID_VALUE);
      context.waitForStatus("quote", FACT_STATUS_FAILED);
      context.deleteFact("retired");
      context.runFor(200);
      context.writeChange(
          createRedefinition(context, "retired", new Program("missing", List.of(), 10, 1)));

      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).isEmpty();
      assertThat(waitForRepairs(context, context.putEvidence("rate", 2).getRevision(), 2_000))
          .isEqualTo(DONE);
    }
  }

  @SeededTest
  void waitForFunctionVersionCoversFactThatFailedThroughThatFunction(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      context.functionVersions.put("source", 1);
      failBasket(
          context, new Program("source", List.of(new Program.FailIf(RATE, INVALID_VALUE)), 10, 1));

      long revision = context.writeChange(setVersion("source", 2, false)).getRevision();

      assertThat(waitForRepairs(context, revision, 2_000).getStaleCount()).isEqualTo(2);
    }
  }
}
