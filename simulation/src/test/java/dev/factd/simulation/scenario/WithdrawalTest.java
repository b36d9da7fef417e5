package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first failure after a commit is logged and announced, with a new version. */
class WithdrawalTest {
  private static final long INVALID_RATE = 13;

  /** {@code price} throws on the invalid rate, and {@code quote} reads {@code price}. */
  private static TestCluster createGraph(long seed, int shardCount) {
    TestCluster context = new TestCluster(seed, shardCount);
    definePrice(context);
    context.defineFact("quote", Key.ofFact("price"));
    context.startWorker();
    context.waitUntilValid("quote");
    return context;
  }

  private static void definePrice(TestCluster context) {
    context.putEvidence("rate", 1);
    List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_RATE));
    context.defineFact("price", new Program(FUNCTION, steps, Integer.MAX_VALUE, 1_000_000));
  }

  @SeededTest
  void retriesAddNoNoticeAndTheSameValueReturnsAsChanged(long seed) {
    try (TestCluster context = createGraph(seed, 3)) {
      context.putEvidence("rate", INVALID_RATE);
      LookupResult failed = context.waitForStatus("quote", FACT_STATUS_FAILED);
      context.runFor(5_000);
      context.putEvidence("rate", 1);
      context.waitUntilValid("quote");

      for (String key : List.of("price", "quote")) {
        List<Notice> notices = context.collectNotices(key);
        assertThat(notices).extracting(Notice::getIsWithdrawn).containsExactly(false, true, false);
        assertThat(notices).noneMatch(Notice::getIsUnchanged);
      }
      assertThat(failed.getVersion())
          .isEqualTo(context.collectNotices("quote").get(1).getVersion());
    }
  }

  @SeededTest
  void factsThatNeedADeletedInputAreWithdrawnUntilItIsDefinedAgain(long seed) {
    try (TestCluster context = createGraph(seed, 3)) {
      context.defineFact("total", Key.ofFact("quote"));
      context.waitUntilValid("total");

      context.deleteFact("price");

      for (String key : List.of("quote", "total")) {
        List<Notice> notices = context.collectNotices(key);
        assertThat(notices).extracting(Notice::getIsWithdrawn).containsExactly(false, true);
        assertThat(context.waitForStatus(key, FactStatus.FACT_STATUS_STALE).getVersion())
            .isEqualTo(notices.getLast().getVersion());
      }
      context.redefineFact("price");
      assertThat(context.collectNotices("total"))
          .extracting(Notice::getIsWithdrawn)
          .containsExactly(false, true, false);
    }
  }

  @SeededTest
  void deleteIsAnnouncedAlthoughARedefinitionReachesTheShardWithIt(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      definePrice(context);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      // The redefinition passes its checks at the shard, and reaches the root after the delete.
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == 1 && receiverId == 0 && channel == Network.PEER_CHANNEL);
      Change redefinition =
          Change.newBuilder()
              .setRedefineFact(context.catalog.getInitialDefinition("price"))
              .build();
      Writer otherWriter = new Writer(context.cluster, context.transport);
      var _ =
          context
              .getApi(1)
              .write(
                  otherWriter.assignWriteId(
                      WriteRequest.newBuilder().addChanges(redefinition).setMaxHoldMs(0)));
      context.runFor(50);
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .getShardLoop(0)
          .pause(200 * Scheduler.MILLISECOND);

      context.deleteFact("price");
      context.healNetwork();

      assertThat(context.collectNotices("price"))
          .extracting(Notice::getIsDeleted)
          .containsExactly(false, true);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  /** The reader's leader knows the input as undefined, since another fact waits for it. */
  @SeededTest
  void inputThatTheSameWriteDefinesCausesNoWithdrawal(long seed) {
    assertNoWithdrawalForDefinedInput(seed, false);
  }

  @SeededTest
  void indirectInputThatTheSameWriteDefinesCausesNoWithdrawal(long seed) {
    assertNoWithdrawalForDefinedInput(seed, true);
  }

  @SeededTest
  void deletedInputBehindABlockedOneInABatchReadWithdrawsTheReader(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.functionVersions.put("other", 1);
      context.defineFact("first", new Program("other", List.of(), 10, 0));
      context.defineFact("second", new Program("other", List.of(), 10, 0));
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      worker.commitJob(worker.takeJob());
      context.defineFact("basket", Key.ofFact("first"), Key.ofFact("second"));
      worker.commitJob(worker.takeJob());
      worker.close();
      context.functionVersions.remove("other");
      new ManualWorker(context, TestCluster.SHARD_LEADER).readAllFactsAtOnce();
      context.writeChange(Change.newBuilder().setInvalidateFact("second").build());
      context.writeChange(Change.newBuilder().setInvalidateFact("first").build());
      context.writeChange(Change.newBuilder().setInvalidateFact("basket").build());
      assertThat(context.collectNotices("basket")).noneMatch(Notice::getIsWithdrawn);

      context.deleteFact("second");

      assertThat(context.collectNotices("basket").getLast().getIsWithdrawn()).isTrue();
    }
  }

  @Test
  void deleteOfAValidInputOfABlockedBatchReadWithdrawsTheReader() {
    assertBatchReaderIsWithdrawn("second", false);
  }

  @Test
  void deleteBehindAValidInputOfABlockedBatchReadWithdrawsTheReader() {
    assertBatchReaderIsWithdrawn("cost", false);
  }

  @Test
  void deleteOfAnInputThatArrivedAfterABatchReadWasBlockedWithdrawsTheReader() {
    assertBatchReaderIsWithdrawn("second", true);
  }

  /** The basket reads {@code first}, which has no worker, in one batch with {@code second}. */
  private static void assertBatchReaderIsWithdrawn(String deletedKey, boolean isSecondLate) {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("first", new Program("other", List.of(), 10, 0));
      context.defineFact("cost", Key.ofEvidence("rate"));
      context.defineFact("basket");
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.readAllFactsAtOnce();
      worker.commitJob(worker.takeJob());
      worker.commitJob(worker.takeJob());
      context.defineFact("second", Key.ofFact("cost"));
      Job secondJob = worker.takeJob();
      if (!isSecondLate) {
        worker.commitJob(secondJob);
      }
      Program program = TestCluster.createProgram(10, 0, Key.ofFact("first"), Key.ofFact("second"));
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.createDefinition("basket", program, List.of()))
              .build());
      context.runFor(1_000);
      if (isSecondLate) {
        worker.commitJob(secondJob);
      }
      assertThat(context.collectNotices("basket")).hasSize(1);

      context.deleteFact(deletedKey);

      assertThat(context.collectNotices("basket").getLast().getIsWithdrawn()).isTrue();
    }
  }

  private static void assertNoWithdrawalForDefinedInput(long seed, boolean isIndirect) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      String cost = context.findKey("cost", 0);
      String quote = context.findKey("quote", 1);
      Key mode = Key.ofEvidence("mode");
      context.electLeader(TestCluster.SHARD_GROUP + 1, 0);
      context.putEvidence("mode", 0);
      context.defineFact(cost);
      context.deleteFact(cost);
      String input = isIndirect ? context.findKey("margin", 0) : cost;
      if (isIndirect) {
        context.defineFact(input, Key.ofFact(cost));
      }
      context.defineFact(context.findKey("waiter", 1), Key.ofFact(input));
      context.defineFact(
          quote,
          new Program(
              FUNCTION,
              List.of(new Program.Branch(mode, mode, Key.ofFact(input))),
              1_000,
              1_000_000));
      context.startWorker();
      context.waitUntilValid(quote);
      Change definition =
          Change.newBuilder()
              .setRedefineFact(
                  context.catalog.createDefinition(
                      cost, TestCluster.createProgram(10, 1), List.of()))
              .build();
      // The write passes its checks at the input's shard before that shard pauses.
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == 1 && receiverId == 0 && channel == Network.PEER_CHANNEL);
      var _ =
          context
              .getApi(1)
              .write(
                  context.writer.assignWriteId(
                      WriteRequest.newBuilder()
                          .addChanges(definition)
                          .addChanges(Writer.createPut("mode", 1))));
      context.runFor(50);
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .getShardLoop(0)
          .pause(200 * Scheduler.MILLISECOND);

      context.healNetwork();

      assertThat(context.collectNotices(quote))
          .extracting(Notice::getIsWithdrawn)
          .containsExactly(false, false);
    }
  }

  @SeededTest
  void inputThatWasDefinedBeforeTheWriteCausesNoWithdrawal(long seed) {
    assertNoWithdrawalForEndedCause(seed, false, 0);
    assertNoWithdrawalForEndedCause(seed, false, 3);
  }

  @SeededTest
  void failureThatEndedBeforeTheWriteCausesNoWithdrawal(long seed) {
    assertNoWithdrawalForEndedCause(seed, true, 0);
    assertNoWithdrawalForEndedCause(seed, true, 3);
  }

  /** The quote starts to read its input while the end of the cause has not reached its leader. */
  private static void assertNoWithdrawalForEndedCause(long seed, boolean isFailure, int depth) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.electLeader(SHARD_GROUP + 1, 1);
      String cost = context.findKey("cost", 0);
      if (isFailure) {
        defineFailingFact(context, cost);
      }
      String quote = commitQuoteBesideChain(context, cost, depth);
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == TestCluster.SHARD_LEADER
                  && receiverId == 1
                  && channel == Network.PEER_CHANNEL);
      if (isFailure) {
        context.putEvidence("rate", 1);
      } else {
        context.waitFor(context.getApi(0).define(context.createDefineRequest(List.of(cost))));
      }

      context.putEvidence("mode", 1);
      context.runFor(200);
      context.healNetwork();

      assertThat(context.collectNotices(quote))
          .extracting(Notice::getIsWithdrawn)
          .containsExactly(false, false);
    }
  }

  @SeededTest
  void inputThatOnlyADeposedLeaderLacksCausesNoWithdrawal(long seed) {
    assertDeposedLeaderCausesNoWithdrawal(seed, false);
  }

  @SeededTest
  void failureThatOnlyADeposedLeaderHasCausesNoWithdrawal(long seed) {
    assertDeposedLeaderCausesNoWithdrawal(seed, true);
  }

  /** The quote's node has not heard of the new leader under which the cost has been committed. */
  private static void assertDeposedLeaderCausesNoWithdrawal(long seed, boolean isFailure) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      context.electLeader(SHARD_GROUP + 1, TestCluster.SHARD_LEADER);
      String cost = context.findKey("cost", 0);
      String quote = commitQuoteBesideChain(context, cost, 0);
      Definition definition =
          context.catalog.createDefinition(cost, new Program("cost", List.of(), 10, 0), List.of());
      context.catalog.addInitialDefinition(definition);
      DefineRequest request = DefineRequest.newBuilder().addDefinitions(definition).build();
      if (isFailure) {
        context.waitFor(context.getApi(0).define(request));
        ManualWorker worker = startCostWorker(context, TestCluster.SHARD_LEADER);
        context.waitFor(
            worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
        context.runFor(100);
      }
      context.network.dropMessages(
          TestCluster.matchNode(TestCluster.SHARD_LEADER, SHARD_GROUP, Network.PEER_CHANNEL));
      context.electLeader(SHARD_GROUP, 1);
      context.waitFor(context.getApi(1).define(request));
      ManualWorker worker = startCostWorker(context, 1);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      context.network.dropMessages(
          (senderId, receiverId, channel) ->
              channel == SHARD_GROUP || channel == Network.PEER_CHANNEL);
      context.runFor(1_500);
      context.network.dropMessages(
          (senderId, receiverId, channel) ->
              channel == SHARD_GROUP || (senderId == 1 && channel == Network.PEER_CHANNEL));

      context.putEvidence("mode", 1);
      context.runFor(1_000);
      assertThat(context.getReplica(TestCluster.SHARD_LEADER, SHARD_GROUP).isLeader()).isTrue();
      context.healNetwork();

      context.waitUntilValid(quote);
      assertThat(context.collectNotices(quote))
          .extracting(Notice::getIsWithdrawn)
          .containsExactly(false, false);
    }
  }

  static ManualWorker startCostWorker(TestCluster context, int nodeId) {
    return new ManualWorker(
        context, nodeId, hello -> hello.getFunctionsBuilder(0).setFunction("cost"));
  }

  @SeededTest
  void newReaderOfAChainBehindAnOldCauseIsWithdrawn(long seed) {
    for (boolean isFailure : List.of(false, true)) {
      try (TestCluster context = new TestCluster(seed, 2)) {
        String cost = context.findKey("cost", 0);
        if (isFailure) {
          defineFailingFact(context, cost);
        } else {
          context.defineFact(cost);
          context.deleteFact(cost);
        }
        String quote = commitQuoteBesideChain(context, cost, 5);

        context.putEvidence("mode", 1);

        assertThat(context.collectNotices(quote))
            .extracting(Notice::getIsWithdrawn)
            .containsExactly(false, true);
      }
    }
  }

  @SeededTest
  void readerIsWithdrawnIfItsInputKeepsFailingWithoutAConfirmation(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      String quote = commitQuoteBesideFailedMargin(context, 0);
      assertWithdrawalWhileFeeChanges(context, quote);
    }
  }

  @SeededTest
  void readerIsWithdrawnIfAChainKeepsFailingWithoutAConfirmation(long seed) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      String quote = commitQuoteBesideFailedMargin(context, 3);
      assertWithdrawalWhileFeeChanges(context, quote);
    }
  }

  /** Each run of the margin is superseded before the cost's leader has confirmed the failure. */
  private static void assertWithdrawalWhileFeeChanges(TestCluster context, String quote) {
    context.network.setSendDelay(TestCluster.SHARD_LEADER, 100 * Scheduler.MILLISECOND);

    switchModeAndChangeFee(context);

    assertThat(context.cluster.getHistory().getNotices(quote).values())
        .anyMatch(Notice::getIsWithdrawn);
  }

  @SeededTest
  void readerIsWithdrawnWhenAStalledLeaderResumesAndConfirmsTheFailure(long seed) {
    assertThat(collectNoticesAfterAStall(seed, false).getLast().getIsWithdrawn()).isTrue();
  }

  @SeededTest
  void unconfirmedFailureThatHasEndedCausesNoWithdrawal(long seed) {
    assertThat(collectNoticesAfterAStall(seed, true)).noneMatch(Notice::getIsWithdrawn);
  }

  private static List<Notice> collectNoticesAfterAStall(long seed, boolean isCorrected) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      String quote = commitQuoteBesideFailedMargin(context, 0);
      context.cluster.getNode(TestCluster.SHARD_LEADER).getShardLoop(0).pause(4 * Scheduler.SECOND);
      if (isCorrected) {
        context.putEvidence("rate", 1);
      }

      switchModeAndChangeFee(context);

      context.runFor(2_800);
      return context.collectNotices(quote);
    }
  }

  private static String commitQuoteBesideFailedMargin(TestCluster context, int depth) {
    context.electLeader(SHARD_GROUP + 1, 0);
    String cost = context.findKey("cost", 0);
    String margin = context.findKey("margin", 1);
    defineFailingFact(context, cost);
    context.defineFact(context.findKey("other", 1), Key.ofFact(cost));
    context.defineFact(margin, Key.ofEvidence("fee"), Key.ofFact(cost));
    return commitQuoteBesideChain(context, margin, depth);
  }

  private static void switchModeAndChangeFee(TestCluster context) {
    context.putEvidence("mode", 1);
    for (int fee = 0; fee < 40; fee++) {
      context.putEvidence("fee", fee);
      context.runFor(30);
    }
  }

  private static void defineFailingFact(TestCluster context, String key) {
    context.putEvidence("rate", INVALID_RATE);
    List<Program.Step> steps = List.of(new Program.FailIf(Key.ofEvidence("rate"), INVALID_RATE));
    context.defineFact(key, new Program(FUNCTION, steps, 1_000, 1_000_000));
  }

  /**
   * Returns a VALID fact of shard 1 that reads {@code source} through {@code depth} other facts
   * once {@code mode} is odd. Another fact of that shard already waits for the same input.
   */
  private static String commitQuoteBesideChain(TestCluster context, String source, int depth) {
    Key input = Key.ofFact(source);
    for (int level = 0; level < depth; level++) {
      String key = context.findKey("level" + level + "/", 1);
      context.defineFact(key, input);
      input = Key.ofFact(key);
    }
    context.defineFact(context.findKey("waiter", 1), input);
    String quote = context.findKey("quote", 1);
    Key mode = Key.ofEvidence("mode");
    context.putEvidence("mode", 0);
    context.defineFact(
        quote, new Program(FUNCTION, List.of(new Program.Branch(mode, mode, input)), 1_000, 0));
    context.startWorker();
    context.waitUntilValid(quote);
    context.runFor(1_000);
    return quote;
  }

  @SeededTest
  void failureOnSupersededEvidenceWithdrawsNothing(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      definePrice(context);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      context.putEvidence("rate", INVALID_RATE);
      Job failingJob = worker.takeJob();
      context.putEvidence("rate", 1);

      worker.commitJob(failingJob);
      worker.commitJob(worker.takeJob());

      assertThat(context.collectNotices("price"))
          .extracting(Notice::getIsWithdrawn)
          .containsExactly(false, false);
    }
  }

  @SeededTest
  void factWhoseInputWaitsForAWorkerIsNotWithdrawn(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.functionVersions.put("other", 1);
      context.defineFact(
          "price",
          new Program(
              "other", List.of(new Program.Read(Key.ofEvidence("rate"))), 1_000, 1_000_000));
      context.defineFact("quote", Key.ofFact("price"));
      context.startWorker();
      context.waitUntilValid("quote");
      context.functionVersions.remove("other");
      context.runFor(1_000);

      context.putEvidence("rate", 2);

      assertThat(context.collectNotices("quote")).hasSize(1);
      assertThat(context.explainFact("quote").getWaitsForList()).containsExactly("price");
    }
  }

  @SeededTest
  void failureThatRacesWithADeleteIsNotWithdrawn(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      definePrice(context);
      ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      context.putEvidence("rate", INVALID_RATE);
      Job job = worker.takeJob();

      // The failure passes its barrier first, but is handled when the table has the delete.
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .getShardLoop(0)
          .pause(300 * Scheduler.MILLISECOND);
      var outcome = worker.startCommit(job);
      context.runFor(100);
      context.deleteFact("price");
      context.waitFor(outcome);

      assertThat(context.collectNotices("price"))
          .extracting(Notice::getIsDeleted)
          .containsExactly(false, true);
    }
  }

  @SeededTest
  void withdrawalSurvivesElectionAndRedefinition(long seed) {
    try (TestCluster context = createGraph(seed, 1)) {
      long commitVersion = context.waitUntilValid("price").getVersion();
      context.putEvidence("rate", INVALID_RATE);
      long version = context.waitForStatus("price", FACT_STATUS_FAILED).getVersion();
      context.electLeader(SHARD_GROUP, 1);
      context.redefineFact("price");

      assertThat(context.waitForStatus("price", FACT_STATUS_FAILED).getVersion())
          .isEqualTo(version);
      assertThat(context.explainFact("price").getCommitVersion()).isEqualTo(commitVersion);
      assertThat(context.collectNotices("price"))
          .extracting(Notice::getVersion)
          .containsExactly(commitVersion, version);
    }
  }

  @SeededTest
  void replicaThatLacksTheWithdrawalReturnsItsVersion(long seed) {
    try (TestCluster context = createGraph(seed, 1)) {
      context.runFor(500);
      context.network.dropMessages(TestCluster.matchNode(1, SHARD_GROUP));
      context.putEvidence("rate", INVALID_RATE);
      long version = context.waitForStatus("price", FACT_STATUS_FAILED).getVersion();

      LookupResult result = context.lookupFact(1, "price");
      assertThat(result.getStatus()).isEqualTo(FACT_STATUS_FAILED);
      assertThat(result.getVersion()).isEqualTo(version);
    }
  }
}
