package dev.factd.simulation.scenario;

import static dev.factd.protocol.RolloutAction.ROLLOUT_ACTION_ABORT;
import static dev.factd.protocol.RolloutAction.ROLLOUT_ACTION_RESUME;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_AT_TARGET;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_PAUSED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;
import static dev.factd.simulation.scenario.Rollouts.FACT_COUNT;
import static dev.factd.simulation.scenario.Rollouts.RATE;
import static dev.factd.simulation.scenario.Rollouts.READER_FUNCTION;
import static dev.factd.simulation.scenario.Rollouts.changeRollout;
import static dev.factd.simulation.scenario.Rollouts.createReader;
import static dev.factd.simulation.scenario.Rollouts.defineFacts;
import static dev.factd.simulation.scenario.Rollouts.getRollout;
import static dev.factd.simulation.scenario.Rollouts.startRollout;
import static dev.factd.simulation.scenario.Rollouts.startWithValidQuotes;
import static dev.factd.simulation.scenario.Rollouts.startWorker;
import static dev.factd.simulation.scenario.Rollouts.waitForState;
import static dev.factd.simulation.scenario.Rollouts.waitUntilAllValid;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A rollout moves on, and completes, only while its facts and their dependents get values. */
class RolloutCompletionTest {
  private static final String GUARD_KEY = SystemKeys.getGuardKey("rate");

  @Test
  void rolloutWaitsForTheEndOfAGuard() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      context.putEvidence(GUARD_KEY, 1);

      startRollout(context, 2, 100);
      context.runFor(8_000);

      Rollout rollout = getRollout(context);
      assertThat(rollout.getState()).isEqualTo(ROLLOUT_STATE_RUNNING);
      assertThat(rollout.getDetail()).endsWith("blocked repairs: INPUT_GUARDED");
      assertThat(rollout.getMovedPercent()).isLessThan(3);
      context.writeChange(Change.newBuilder().setDeleteEvidence(GUARD_KEY).build());
      assertThat(waitForState(context, ROLLOUT_STATE_COMPLETE).getChangedCount())
          .isEqualTo(FACT_COUNT);
    }
  }

  @Test
  void versionThatNeedsAnUndefinedFactPausesItsRollout() {
    try (TestCluster context = startWithValidQuotes()) {
      ManualWorker worker =
          new ManualWorker(
              context, SHARD_LEADER, hello -> hello.getFunctionsBuilder(0).setVersion(2));
      IntStream.range(0, 3)
          .forEach(shard -> context.electLeader(SHARD_GROUP + shard, SHARD_LEADER));

      startRollout(context, 2, 100);
      for (int count = 0; count < 200; count++) {
        while (worker.hasJob()) {
          worker.startRead(worker.takeJob(), Key.ofFact("undefined"));
        }
        context.runFor(20);
      }

      Rollout rollout = waitForState(context, ROLLOUT_STATE_PAUSED);
      assertThat(rollout.getMovedPercent()).isLessThan(3);
      changeRollout(context, ROLLOUT_ACTION_ABORT);
      waitUntilAllValid(context);
    }
  }

  @Test
  void undefinedInputOfAFactThatHasNotMovedDoesNotPauseTheRollout() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 1);
      waitForState(context, ROLLOUT_STATE_AT_TARGET);
      assertThat(Key.ofBucket(FUNCTION, "new").bucket()).isGreaterThan(21);
      context.defineFact("new", Key.ofFact("undefined"));
      context.runFor(1_000);

      startRollout(context, 2, 2);

      waitForState(context, ROLLOUT_STATE_AT_TARGET);
    }
  }

  @Test
  void rolloutWaitsForFactsThatWereStaleBeforeTheirMove() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("slow", TestCluster.createProgram(Integer.MAX_VALUE, 5_000, RATE));
      context.startWorker();
      context.waitUntilValid("slow");
      context.functionVersions.put(FUNCTION, 99);
      context.runFor(500);
      context.putEvidence("rate", 2);
      startWorker(context, 2);

      startRollout(context, 2, 100);
      waitForState(context, ROLLOUT_STATE_COMPLETE);

      assertThat(context.lookupFact(0, "slow").getStatus()).isEqualTo(FactStatus.FACT_STATUS_VALID);
    }
  }

  @Test
  void totalThatWaitsForTheOldVersionDoesNotBlockTheRollout() {
    try (TestCluster context = startWithValidQuotes()) {
      context.defineFact("total", createReader(IntStream.range(0, 100).boxed()));
      waitUntilAllValid(context);
      context.functionVersions.put(FUNCTION, 2);
      context.runFor(500);
      context.putEvidence("rate", 2);

      startRollout(context, 2, 100);
      waitForState(context, ROLLOUT_STATE_COMPLETE);

      assertThat(context.lookupFact(0, "total").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_VALID);
    }
  }

  @Test
  void failedDependentsPauseTheRolloutUntilTheyAreAccepted() {
    try (TestCluster context = startWithValidQuotes()) {
      Program quote = TestCluster.createProgram(Integer.MAX_VALUE, 1, RATE);
      long newValue = ((Program.Returned) quote.run(2, _ -> 1L)).value();
      defineFacts(
          context,
          "reader",
          index ->
              createProgram(
                  READER_FUNCTION, new Program.FailIf(Key.ofFact("quote" + index), newValue)));
      startWorker(context, 2);
      waitUntilAllValid(context);

      startRollout(context, 2, 100);
      Rollout paused = waitForState(context, ROLLOUT_STATE_PAUSED);
      assertThat(paused.getDetail()).endsWith("dependents fail with version 2");
      assertThat(paused.getMovedPercent()).isLessThan(5);

      context.electLeader(SHARD_GROUP, 1);
      context.electLeader(ROOT_GROUP, 1);
      startRollout(context, 2, 100);
      assertThat(waitForState(context, ROLLOUT_STATE_PAUSED).getMovedPercent())
          .isEqualTo(paused.getMovedPercent());

      changeRollout(context, ROLLOUT_ACTION_RESUME);
      assertThat(waitForState(context, ROLLOUT_STATE_PAUSED).getMovedPercent())
          .isGreaterThan(paused.getMovedPercent());
    }
  }

  @Test
  void repairedFailuresDoNotPermitNewOnes() {
    try (TestCluster context = new TestCluster(1)) {
      // The value of the switch depends on its version, and it is in the first bucket.
      String switchKey =
          IntStream.iterate(0, index -> index + 1)
              .mapToObj(index -> "switch" + index)
              .filter(key -> Key.ofBucket(FUNCTION, key).bucket() == 0)
              .findFirst()
              .orElseThrow();
      Program program = TestCluster.createProgram(Integer.MAX_VALUE, 1);
      context.defineFact(switchKey, program);
      for (int index = 0; index < 20; index++) {
        int failingVersion = index < 15 ? 1 : 2;
        long value = ((Program.Returned) program.run(failingVersion, _ -> 0L)).value();
        context.defineFact(
            "quote" + index,
            createProgram(FUNCTION, new Program.FailIf(Key.ofFact(switchKey), value)));
      }
      context.startWorker();
      startWorker(context, 2);
      context.waitForStatus("quote0", FactStatus.FACT_STATUS_FAILED);
      context.runFor(2_000);

      startRollout(context, 2, 100);

      assertThat(waitForState(context, ROLLOUT_STATE_PAUSED).getDetail()).startsWith("5 ");
    }
  }

  /** It does not close the cluster, whose oracle knows no recovery. */
  @Test
  void recoveryKeepsOldFailuresAcceptedAndNewOnesNot() {
    TestCluster context = startWithValidQuotes();
    context.putEvidence("switch", 1);
    Program failing = createProgram(FUNCTION, new Program.FailIf(Key.ofEvidence("switch"), 2));
    List<String> oldKeys = IntStream.range(0, 8).mapToObj(index -> "old" + index).toList();
    oldKeys.forEach(key -> context.defineFact(key, failing));
    oldKeys.forEach(context::waitUntilValid);
    context.putEvidence("switch", 2);
    oldKeys.forEach(key -> context.defineFact(key + "/uncommitted", failing));
    context.runFor(3_000);
    startWorker(context, 2);
    startRollout(context, 2, 50);
    waitForState(context, ROLLOUT_STATE_AT_TARGET);

    recoverAllNodes(context);
    startRollout(context, 2, 70);
    waitForState(context, ROLLOUT_STATE_AT_TARGET);

    context.putEvidence("switch", 1);
    oldKeys.forEach(context::waitUntilValid);
    context.putEvidence("switch", 2);
    context.runFor(3_000);
    recoverAllNodes(context);
    startRollout(context, 2, 100);
    waitForState(context, ROLLOUT_STATE_PAUSED);
  }

  static void recoverAllNodes(TestCluster context) {
    List<Integer> nodeIds = List.of(0, 1, 2);
    nodeIds.forEach(context.cluster::crashNode);
    nodeIds.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(nodeIds)));
    nodeIds.forEach(context::waitUntilReady);
    context.runFor(10_000);
  }

  @Test
  void percentageBelowTheMovedShareIsRefused() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 10);
      waitForState(context, ROLLOUT_STATE_AT_TARGET);

      assertThat(startRollout(context, 2, 1).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_OTHER_ROLLOUT_UNFINISHED);
      assertThat(getRollout(context).getTargetPercent()).isEqualTo(10);
      assertThat(startRollout(context, 2, 10).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
  }

  @Test
  void countsAreExactAfterElectionsUnderChurn() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 100);

      for (int round = 0; round < 6; round++) {
        context.putEvidence("rate", 2 + round / 3);
        context.electLeader(SHARD_GROUP + round % 3, round / 2 % 3);
      }

      Rollout rollout = waitForState(context, ROLLOUT_STATE_COMPLETE);
      assertThat(rollout.getChangedCount()).isEqualTo(FACT_COUNT);
      assertThat(rollout.getMovedCount()).isEqualTo(FACT_COUNT);
    }
  }

  private static Program createProgram(String function, Program.Step step) {
    return new Program(function, List.of(step), Integer.MAX_VALUE, 1_000_000);
  }
}
