package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.RepairState.REPAIR_STATE_INPUT_GUARDED;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.GuardStatus;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.oracle.HistoryChecker;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No repair reads evidence with a guarded prefix. */
class GuardTest {
  private static final String GUARD_KEY = SystemKeys.getGuardKey("cost/");

  /** After a second, a status row has replaced each task. */
  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void readersStayStaleUntilTheGuardEnds(int durationMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("cost/1", 1);
      context.defineFact("landed", Key.ofEvidence("cost/1"));
      context.defineFact("quote", Key.ofFact("landed"));
      context.defineFact("other", Key.ofEvidence("rate"));
      context.startWorker();
      context.waitUntilValid("quote");

      context.putEvidence(GUARD_KEY, 1);
      context.putEvidence("cost/1", 2);
      context.defineFact("new", Key.ofEvidence("cost/absent"));
      context.putEvidence("rate", 2);
      context.runFor(durationMillis);

      context.waitUntilValid("other");
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(context.explainFact("landed").getRepairState())
          .isEqualTo(REPAIR_STATE_INPUT_GUARDED);
      assertThat(context.explainFact("new").getRepairState()).isEqualTo(REPAIR_STATE_INPUT_GUARDED);
      assertThat(context.getStatus(2).getGuardsList())
          .map(GuardStatus::getPrefix)
          .containsExactly("cost/");

      endGuard(context);

      context.runFor(500);
      assertThat(context.cluster.getHistory().getNotices("quote")).hasSize(2);
      assertThat(context.cluster.getHistory().getNotices("new")).hasSize(1);
    }
  }

  @Test
  void guardOutlastsElectionsAndARestartFromASnapshot() {
    try (TestCluster context = new TestCluster(1, 1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.defineFact("quote", Key.ofEvidence("cost/1"));
      context.startWorker();
      for (int value = 0; value < 200; value++) {
        context.putEvidence("cost/1", value);
      }
      context.restartWithDisk(2, new Disk());
      context.waitUntilReady(2);
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      context.runFor(500);
      context.electLeader(TestCluster.SHARD_GROUP, 2);
      context.runFor(3_000);
      assertThat(context.explainFact("quote").getRepairState())
          .isEqualTo(REPAIR_STATE_INPUT_GUARDED);

      endGuard(context);

      context.waitUntilValid("quote");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void factDependsOnTheGuardedRecordThatItsFirstRunRequested(int durationMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.defineFact("landed", Key.ofEvidence("cost/1"));
      context.defineFact("quote", Key.ofFact("landed"));
      context.startWorker();
      context.runFor(durationMillis);
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      long revision = context.putEvidence("cost/1", 2).getRevision();

      assertThat(listDependents(context, KeyKind.KEY_KIND_EVIDENCE, "cost/1"))
          .containsExactlyInAnyOrder("landed", "quote");
      assertThat(waitForRepairs(context, revision, 2_000).getIsDone()).isFalse();
      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(leaseCount);
      endGuard(context);
      assertThat(waitForRepairs(context, revision, 2_000).getIsDone()).isTrue();
      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_VALID);
      context.runFor(1_000);
      assertThat(
              HistoryChecker.checkHistory(context.cluster.getHistory(), context.catalog)
                  .blockedReaderCount())
          .as("readers for which the oracle has checked the listing")
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void guardBlocksOnlyTheFactsThatReadItsPrefix(int durationMillis) {
    try (TestCluster context = new TestCluster(1)) {
      Key cost = Key.ofEvidence("cost/1");
      Key fallback = Key.ofEvidence("fallback");
      context.putEvidence("switch", 0);
      Program.Step branch = new Program.Branch(Key.ofEvidence("switch"), cost, fallback);
      context.defineFact(
          "switched", new Program(TestCluster.FUNCTION, List.of(branch), 1_000, 1_000));
      context.startWorker();
      context.waitUntilValid("switched");
      context.putEvidence(GUARD_KEY, 1);
      context.putEvidence("cost/1", 2);
      context.runFor(durationMillis);
      assertThat(context.explainFact("switched").getRepairState())
          .isEqualTo(REPAIR_STATE_INPUT_GUARDED);
      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(1);

      context.putEvidence("switch", 1);
      context.defineFact("hinted", TestCluster.createProgram(1_000, 1, fallback), List.of(cost));

      context.runFor(2_000);
      assertThat(context.cluster.getHistory().getNotices("switched")).hasSize(2);
      assertThat(context.cluster.getHistory().getNotices("hinted")).hasSize(1);
    }
  }

  @Test
  void writesAreNotHeldForTheReadersOfAGuardedFact() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("landed", Key.ofEvidence("cost/1"));
      context.defineFact("quote", Key.ofFact("landed"), Key.ofEvidence("rate"));
      context.startWorker();
      context.waitUntilValid("quote");
      context.putEvidence(GUARD_KEY, 1);
      context.putEvidence("cost/1", 2);
      context.runFor(5_000);

      assertNoWriteOfTheRateIsHeld(context);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void feedDoesNotRunGuardedFactsAgain(int durationMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.defineFact(
          "quote", Key.ofEvidence("rate"), Key.ofFact("fee"), Key.ofEvidence("cost/1"));
      context.defineFact("fee");
      context.startWorker();
      context.runFor(durationMillis);
      int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

      assertNoWriteOfTheRateIsHeld(context);

      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(leaseCount);
      assertThat(context.explainFact("quote").getRepairState())
          .isEqualTo(REPAIR_STATE_INPUT_GUARDED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchEndsABlockBesideAFeed(boolean isStatusRow) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.putEvidence("switch", 0);
      Program.Step branch =
          new Program.Branch(
              Key.ofEvidence("switch"), Key.ofEvidence("cost/1"), Key.ofEvidence("fallback"));
      List<Program.Step> steps = List.of(new Program.Read(Key.ofEvidence("rate")), branch);
      context.defineFact("switched", new Program(TestCluster.FUNCTION, steps, 1_000, 1_000));
      context.defineFact("quote", Key.ofEvidence("rate"), Key.ofEvidence("cost/1"));
      context.startWorker();
      context.runFor(isStatusRow ? 5_000 : 300);

      context.putEvidence("switch", 1);
      runFeed(context, 2_500, 100);

      assertThat(context.cluster.getHistory().getNotices("switched")).isNotEmpty();
      assertThat(context.cluster.getHistory().getLeasedKeys()).containsOnlyOnce("quote");
    }
  }

  @Test
  void feedThatEndsABlockIsNoticedWithinSeconds() {
    assertThat(commitsDuringFeed(7_000)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "under a feed, guarded facts run again at most every 5 s",
      withExceptions = OpenBugException.class)
  void feedThatEndsABlockIsNoticedAsSoonAsASingleWrite() {
    boolean hasCommitted = commitsDuringFeed(2_500);

    assertBugIsFixed(() -> assertThat(hasCommitted).isTrue());
  }

  /** Each value of the feed ends the fact's need for the guarded record. */
  private static boolean commitsDuringFeed(int durationMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.putEvidence("rate", 0);
      Program.Step branch =
          new Program.Branch(
              Key.ofEvidence("rate"), Key.ofEvidence("cost/1"), Key.ofEvidence("fallback"));
      context.defineFact(
          "switched", new Program(TestCluster.FUNCTION, List.of(branch), 1_000, 1_000));
      context.startWorker();
      context.runFor(2_000);

      runFeed(context, durationMillis, 100);

      return !context.cluster.getHistory().getNotices("switched").isEmpty();
    }
  }

  /** A run takes longer than the interval of the writes, so only a hold lets it commit. */
  @ParameterizedTest
  @CsvSource({"1, 200", "1, 5000", "100, 5000"})
  void writesAreHeldOnlyAfterTheInputOfTheirReadersIsUnblocked(int readerCount, int idleMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence(GUARD_KEY, 1);
      context.defineFact("landed", Key.ofEvidence("cost/1"));
      context.defineFact("total", Key.ofFact("quote/0"));
      for (int index = 0; index < readerCount; index++) {
        context.defineFact(
            "quote/" + index,
            TestCluster.createProgram(1_000, 80, Key.ofEvidence("rate"), Key.ofFact("landed")));
      }
      context.startWorker();
      context.runFor(400 + idleMillis);

      assertThat(runFeed(context, 8_000, 20)).isZero();

      endGuard(context);
      assertThat(runFeed(context, 5_000, 20)).isPositive();
      assertThat(context.cluster.getHistory().getNotices("total")).isNotEmpty();
      assertThat(context.cluster.getHistory().getNotices("quote/" + (readerCount - 1)))
          .isNotEmpty();
    }
  }

  /** Writes odd rates, and returns the longest hold. */
  private static int runFeed(TestCluster context, int durationMillis, int intervalMillis) {
    long endNanos = context.scheduler.getTimeNanos() + durationMillis * 1_000_000L;
    int maxHeldMillis = 0;
    for (int value = 1; context.scheduler.getTimeNanos() < endNanos; value += 2) {
      WriteRequest.Builder put = context.createWrite(Writer.createPut("rate", value)).toBuilder();
      int heldMillis =
          context.waitFor(context.getApi(0).write(put.clearMaxHoldMs().build())).getHeldMs();
      maxHeldMillis = Math.max(maxHeldMillis, heldMillis);
      context.runFor(intervalMillis);
    }
    return maxHeldMillis;
  }

  private static void assertNoWriteOfTheRateIsHeld(TestCluster context) {
    for (int value = 0; value < 6; value++) {
      WriteRequest.Builder put = context.createWrite(Writer.createPut("rate", value)).toBuilder();
      assertThat(context.waitFor(context.getApi(0).write(put.clearMaxHoldMs().build())).getHeldMs())
          .isZero();
      context.runFor(500);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guardOfASourceBlocksTheReadersOfAbsentKeys(boolean hasTombstone) {
    TestCluster context = new TestCluster(1);
    context.putEvidence(SourceKeys.getOwnerKey("cost/"), 1);
    if (hasTombstone) {
      context.putEvidence("cost/1", 1);
      context.writeChange(Change.newBuilder().setDeleteEvidence("cost/1").build());
    }
    context.defineFact("landed", Key.ofEvidence("cost/1"));
    context.defineFact("quote", Key.ofFact("landed"));
    context.defineFact("other", Key.ofEvidence("rate"));
    context.startWorker();
    context.waitUntilValid("quote");
    long otherVersion = context.waitUntilValid("other").getVersion();

    // The second guard finds the commits of an early cutoff.
    for (int index = 0; index < 2; index++) {
      context.putEvidence(GUARD_KEY, 1);

      assertThat(context.lookupFact(1, "landed").getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
      context.runFor(2_000);
      assertThat(context.explainFact("landed").getRepairState())
          .isEqualTo(REPAIR_STATE_INPUT_GUARDED);
      endGuard(context);
      context.waitUntilValid("quote");
    }
    assertThat(context.cluster.getHistory().getLeasedKeys()).containsOnlyOnce("landed");
    assertThat(context.waitUntilValid("other").getVersion()).isEqualTo(otherVersion);
  }

  @Test
  void guardOfASourceBlocksAnEarlierReaderOfAnAbsentKey() {
    TestCluster context = new TestCluster(1);
    context.defineFact("landed", Key.ofEvidence("cost/1"));
    context.startWorker();
    context.waitUntilValid("landed");

    context.putEvidence(SourceKeys.getOwnerKey("cost/"), 1);
    context.putEvidence(GUARD_KEY, 1);

    assertThat(context.lookupFact(1, "landed").getStatus()).isEqualTo(FACT_STATUS_STALE);
  }

  /** No lookup reports these facts, and the leader that finds them may be a restarted follower. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "election", "restart", "empty disk"})
  void claimOfAPrefixCommitsOnlyTheReadersOfAbsentKeysAgain(String fault) {
    TestCluster context = new TestCluster(1, 1, 1 << 30, 50);
    context.putEvidence("rate", 1);
    context.putEvidence("cost/2", 1);
    context.writeChange(Change.newBuilder().setDeleteEvidence("cost/2").build());
    context.defineFact("landed", Key.ofEvidence("cost/1"));
    context.defineFact("deleted", Key.ofEvidence("cost/2"));
    context.defineFact("quote", Key.ofFact("landed"));
    context.defineFact("other", Key.ofEvidence("rate"));
    context.startWorker();
    context.runFor(2_000);
    int leaseCount = context.cluster.getHistory().getLeasedKeys().size();

    context.putEvidence(GUARD_KEY, 1);
    context.putEvidence(SourceKeys.getOwnerKey("cost/"), 1);
    for (int value = 0; value < 200; value++) {
      context.putEvidence("unread", value);
    }
    int nodeId = (TestCluster.SHARD_LEADER + 1) % 3;
    if (fault.equals("restart")) {
      context.cluster.crashNode(nodeId);
      context.cluster.startNode(nodeId);
    } else if (fault.equals("empty disk")) {
      context.restartWithDisk(nodeId, new Disk());
    }
    context.waitUntilReady(nodeId);
    if (!fault.equals("none")) {
      context.electLeader(TestCluster.SHARD_GROUP, nodeId);
    }
    endGuard(context);
    context.runFor(3_000);
    // A source puts this record again at each start.
    context.putEvidence(SourceKeys.getOwnerKey("cost/"), 2);
    context.runFor(3_000);

    for (String key : List.of("landed", "deleted", "quote")) {
      assertThat(context.cluster.getHistory().getNotices(key)).hasSize(2);
      assertThat(context.lookupFact(2, key).getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
    assertThat(context.cluster.getHistory().getNotices("other")).hasSize(1);
    assertThat(context.cluster.getHistory().getLeasedKeys().stream().skip(leaseCount))
        .isSubsetOf("quote");
  }

  @Test
  void factDependsOnAGuardedRecordThatItsRunRequestedAfterASweep() {
    TestCluster context = new TestCluster(1, 1, 1 << 30, 50);
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
    Job job = worker.takeJob();
    context.putEvidence(GUARD_KEY, 1);
    context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());
    context.runFor(1_000);

    worker.startRead(job, Key.ofEvidence("cost/1"));
    context.runFor(5);

    assertThat(listDependents(context, KeyKind.KEY_KIND_EVIDENCE, "cost/1"))
        .containsExactly("quote");
  }

  private static void endGuard(TestCluster context) {
    context.writeChange(Change.newBuilder().setDeleteEvidence(GUARD_KEY).build());
  }
}
