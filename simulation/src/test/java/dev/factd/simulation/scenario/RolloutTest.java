package dev.factd.simulation.scenario;

import static dev.factd.protocol.RolloutAction.ROLLOUT_ACTION_ABORT;
import static dev.factd.protocol.RolloutAction.ROLLOUT_ACTION_PAUSE;
import static dev.factd.protocol.RolloutAction.ROLLOUT_ACTION_RESUME;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_ABORTED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_AT_TARGET;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_COMPLETE;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_PAUSED;
import static dev.factd.protocol.RolloutState.ROLLOUT_STATE_RUNNING;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.Rollouts.FACT_COUNT;
import static dev.factd.simulation.scenario.Rollouts.RATE;
import static dev.factd.simulation.scenario.Rollouts.READER_FUNCTION;
import static dev.factd.simulation.scenario.Rollouts.changeRollout;
import static dev.factd.simulation.scenario.Rollouts.createReader;
import static dev.factd.simulation.scenario.Rollouts.defineFacts;
import static dev.factd.simulation.scenario.Rollouts.getFunction;
import static dev.factd.simulation.scenario.Rollouts.getRollout;
import static dev.factd.simulation.scenario.Rollouts.listKeysBelowBucket;
import static dev.factd.simulation.scenario.Rollouts.listLeasedKeys;
import static dev.factd.simulation.scenario.Rollouts.startRollout;
import static dev.factd.simulation.scenario.Rollouts.startWithValidQuotes;
import static dev.factd.simulation.scenario.Rollouts.startWorker;
import static dev.factd.simulation.scenario.Rollouts.waitForState;
import static dev.factd.simulation.scenario.Rollouts.waitUntilAllValid;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.VersionWorkers;
import dev.factd.protocol.WorkerInfo;
import dev.factd.protocol.WriteOutcome;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A rollout moves the facts of a function to another version, a few at a time. The oracle checks
 * that each commit has the version of its bucket, and that no other fact becomes stale.
 */
class RolloutTest {
  @Test
  void rolloutMovesEachFactOnceAndKeepsNearlyAllValid() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 100);

      long maxStaleCount = 0;
      while (getRollout(context).getState() == ROLLOUT_STATE_RUNNING) {
        assertThat(context.scheduler.getTimeNanos()).isLessThan(60_000_000_000L);
        maxStaleCount = Math.max(maxStaleCount, getFunction(context).getStaleCount());
        context.runFor(3);
      }

      Rollout rollout = getRollout(context);
      assertThat(rollout.getState()).isEqualTo(ROLLOUT_STATE_COMPLETE);
      assertThat(maxStaleCount).isBetween(1L, FACT_COUNT / 40L);
      assertThat(rollout.getMovedCount()).isEqualTo(FACT_COUNT);
      assertThat(rollout.getChangedCount()).isEqualTo(FACT_COUNT);
      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(2 * FACT_COUNT);
      assertThat(getFunction(context).getVersion()).isEqualTo(2);
    }
  }

  @Test
  void abortOfACanaryRecomputesOnlyTheMovedFactsAndTheirDependents() {
    try (TestCluster context = startWithValidQuotes()) {
      defineFacts(context, "reader", index -> createReader(Stream.of(index)));
      startWorker(context, 2);
      int leaseCount = waitUntilAllValid(context);
      List<String> movedKeys = listKeysBelowBucket(10);
      List<String> expectedKeys =
          movedKeys.stream()
              .flatMap(key -> Stream.of(key, key.replace("quote", "reader")))
              .toList();

      startRollout(context, 2, 1);
      Rollout canary = waitForState(context, ROLLOUT_STATE_AT_TARGET);

      assertThat(listLeasedKeys(context, leaseCount))
          .containsExactlyInAnyOrderElementsOf(expectedKeys);
      assertThat(canary.getMovedCount()).isEqualTo(movedKeys.size());
      assertThat(canary.getSamplesList())
          .isNotEmpty()
          .allSatisfy(
              sample -> {
                assertThat(sample.getNewValue())
                    .isEqualTo(context.lookupFact(0, sample.getKey()).getValue());
                assertThat(sample.getOldValue()).isNotEqualTo(sample.getNewValue());
              });

      long abortRevision = changeRollout(context, ROLLOUT_ACTION_ABORT).getRevision();

      assertThat(waitForRepairs(context, abortRevision, 5_000).getIsDone()).isTrue();
      assertThat(listLeasedKeys(context, leaseCount + expectedKeys.size()))
          .containsExactlyInAnyOrderElementsOf(expectedKeys);
      assertThat(context.lookupFact(0, canary.getSamples(0).getKey()).getValue())
          .isEqualTo(canary.getSamples(0).getOldValue());
      assertThat(getRollout(context).getState()).isEqualTo(ROLLOUT_STATE_ABORTED);
    }
  }

  @Test
  void eachVersionRepairsItsOwnFactsWhileTheRolloutIsPaused() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 100);
      context.runFor(500);
      changeRollout(context, ROLLOUT_ACTION_PAUSE);
      double movedPercent = getRollout(context).getMovedPercent();

      long revision = context.putEvidence("rate", 2).getRevision();

      assertThat(waitForRepairs(context, revision, 10_000).getIsDone()).isTrue();
      assertThat(getRollout(context).getMovedPercent())
          .isEqualTo(movedPercent)
          .isBetween(1.0, 99.0);
      changeRollout(context, ROLLOUT_ACTION_RESUME);
      assertThat(waitForState(context, ROLLOUT_STATE_COMPLETE).getMovedCount())
          .isEqualTo(FACT_COUNT);
    }
  }

  @Test
  void failingVersionPausesItsRollout() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2).setBroken(true);
      startRollout(context, 2, 100);

      Rollout rollout = waitForState(context, ROLLOUT_STATE_PAUSED);

      assertThat(rollout.getDetail()).endsWith("facts fail with version 2");
      assertThat(rollout.getFailedCount()).isBetween(1L, FACT_COUNT / 100L);
      changeRollout(context, ROLLOUT_ACTION_ABORT);
      waitUntilAllValid(context);
    }
  }

  @Test
  void factsThatFailedBeforeDoNotPauseARollout() {
    try (TestCluster context = startWithValidQuotes()) {
      context.defineFact(
          "failing", new Program(FUNCTION, List.of(new Program.FailIf(RATE, 1)), 10, 1_000_000));
      context.waitForStatus("failing", FactStatus.FACT_STATUS_FAILED);
      startWorker(context, 2);

      startRollout(context, 2, 100);

      assertThat(waitForState(context, ROLLOUT_STATE_COMPLETE).getFailedCount()).isOne();
    }
  }

  @Test
  void rolloutWithoutAWorkerMovesNothingAndPauses() {
    try (TestCluster context = startWithValidQuotes()) {
      startRollout(context, 2, 100);

      Rollout rollout = waitForState(context, ROLLOUT_STATE_PAUSED);

      assertThat(rollout.getDetail()).isEqualTo("no worker has version 2");
      assertThat(rollout.getMovedPercent()).isZero();
    }
  }

  @Test
  void abortGivesFactsWithoutAWorkerToThePreviousVersion() {
    try (TestCluster context = startWithValidQuotes()) {
      Map<String, Integer> versions = new TreeMap<>(Map.of(FUNCTION, 2));
      startWorker(context, versions);
      startRollout(context, 2, 50);
      waitForState(context, ROLLOUT_STATE_AT_TARGET);
      versions.put(FUNCTION, 3);
      context.runFor(500);
      context.putEvidence("rate", 2);
      context.runFor(5_000);
      List<String> movedKeys = listKeysBelowBucket(512);
      assertThat(getFunction(context).getStaleCount()).isEqualTo(movedKeys.size());
      assertThat(context.explainFact(movedKeys.getFirst()).getWaitsForList())
          .containsExactly("price version 2");

      changeRollout(context, ROLLOUT_ACTION_ABORT);

      waitUntilAllValid(context);
    }
  }

  @Test
  void explainNamesTheVersionsOfTheFactsBucket() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 5);
      waitForState(context, ROLLOUT_STATE_AT_TARGET);
      context.functionVersions.put(FUNCTION, 3);
      context.runFor(500);

      changeRollout(context, ROLLOUT_ACTION_ABORT);

      assertThat(context.explainFact(listKeysBelowBucket(51).getFirst()).getStaleCausesList())
          .extracting(StaleCause::getKey, StaleCause::getUsedVersion, StaleCause::getCurrentVersion)
          .containsExactly(tuple(FUNCTION, 2L, 1L));
    }
  }

  @Test
  void rolloutOutlivesElectionsAndARestartFromASnapshot() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 100);
      context.cluster.crashNode(1);
      context.waitUntil(
          () -> context.cluster.getHistory().getLeasedKeys().size() > FACT_COUNT * 3 / 2);
      changeRollout(context, ROLLOUT_ACTION_PAUSE);
      context.cluster.startNode(1);
      context.waitUntilReady(1);
      changeRollout(context, ROLLOUT_ACTION_RESUME);

      context.electLeader(ROOT_GROUP, 1);
      context.cluster.crashNode(2);

      assertThat(waitForState(context, ROLLOUT_STATE_COMPLETE).getMovedCount())
          .isEqualTo(FACT_COUNT);
      waitUntilAllValid(context);
      context.cluster.startNode(2);
    }
  }

  @Test
  void rolloutYieldsToAStorm() {
    try (TestCluster context = startWithValidQuotes()) {
      Key fee = Key.ofEvidence("fee");
      defineFacts(
          context,
          "slow",
          _ -> new Program(READER_FUNCTION, List.of(new Program.Read(fee)), 1_000, 100_000_000));
      startWorker(context, 2);
      waitUntilAllValid(context);

      context.putEvidence("fee", 1);
      startRollout(context, 2, 100);
      context.runFor(800);

      assertThat(getRollout(context).getMovedPercent()).isLessThan(0.5);
      assertThat(getRollout(context).getDetail()).startsWith("it yields to");
      waitForState(context, ROLLOUT_STATE_COMPLETE);
    }
  }

  @Test
  void totalOfAllMovingFactsCommitsDuringTheRollout() {
    try (TestCluster context = startWithValidQuotes()) {
      context.defineFact("total", createReader(IntStream.range(0, 300).boxed()));
      startWorker(context, 2);
      waitUntilAllValid(context);

      startRollout(context, 2, 100);
      waitForState(context, ROLLOUT_STATE_COMPLETE);

      assertThat(context.lookupFact(0, "total").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_VALID);
      assertThat(context.collectNotices("total")).hasSizeGreaterThan(2);
    }
  }

  @Test
  void stepsGrowIfEachRecomputesTheSameDependents() {
    try (TestCluster context = startWithValidQuotes()) {
      context.defineFact("total", createReader(IntStream.range(0, 100).boxed()));
      Program.Step readTotal = new Program.Read(Key.ofFact("total"));
      defineFacts(
          context,
          "share",
          _ -> new Program(READER_FUNCTION, List.of(readTotal), Integer.MAX_VALUE, 1_000_000));
      startWorker(context, 2);
      int leaseCount = waitUntilAllValid(context);

      startRollout(context, 2, 100);
      waitForState(context, ROLLOUT_STATE_COMPLETE);

      assertThat(listLeasedKeys(context, leaseCount).size()).isLessThan(5 * 2 * FACT_COUNT);
    }
  }

  @Test
  void settingTheRolloutsVersionMovesOnlyTheRemainingFacts() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startRollout(context, 2, 30);
      waitForState(context, ROLLOUT_STATE_AT_TARGET);

      long revision = context.writeChange(setVersion(FUNCTION, 2, true)).getRevision();

      assertThat(waitForRepairs(context, revision, 10_000).getIsDone()).isTrue();
      assertThat(context.cluster.getHistory().getLeasedKeys()).hasSize(2 * FACT_COUNT);
      assertThat(getRollout(context).getState()).isEqualTo(ROLLOUT_STATE_COMPLETE);
    }
  }

  @Test
  void conflictingRequestsChangeNothing() {
    try (TestCluster context = new TestCluster(1)) {
      assertThat(changeRollout(context, ROLLOUT_ACTION_ABORT).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_NO_UNFINISHED_ROLLOUT);
      startRollout(context, 2, 100);

      assertThat(startRollout(context, 3, 100).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_OTHER_ROLLOUT_UNFINISHED);
      assertThat(getRollout(context).getToVersion()).isEqualTo(2);
    }
  }

  @Test
  void listingsCountEachWorkerOnceAndForEachVersion() {
    try (TestCluster context = startWithValidQuotes()) {
      startWorker(context, 2);
      startWorker(context, 2);
      context.runFor(200);

      assertThat(getFunction(context).getWorkersList())
          .extracting(VersionWorkers::getVersion, VersionWorkers::getWorkerCount)
          .containsExactly(tuple(1, 1), tuple(2, 2));
      assertThat(context.callWithRetries(NodeApi::listWorkers).getWorkersList())
          .extracting(WorkerInfo::getName)
          .containsExactly("next", "next", "worker");
    }
  }

  @Test
  void newFactsDoNotWaitBehindATaskThatNeedsTheirOldWorker() {
    try (TestCluster context = new TestCluster(1)) {
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      new ManualWorker(
              context,
              0,
              hello -> hello.addFunctionsBuilder().setFunction(READER_FUNCTION).setVersion(1))
          .stopGrants();
      startWorker(context, 2);
      context.runFor(500);
      context.defineFact("reader", createReader(Stream.of()));
      defineFacts(context, "quote", _ -> TestCluster.createProgram(Integer.MAX_VALUE, 1, RATE));
      context.runFor(500);

      context.writeChange(setVersion(FUNCTION, 2, true));
      context.runFor(5_000);

      assertThat(getFunction(context).getStaleCount()).isZero();
    }
  }

  @Test
  void movedNewFactsDoNotWaitBehindThoseThatNeedTheOldWorker() {
    try (TestCluster context = new TestCluster(1)) {
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      new ManualWorker(context, 0).stopGrants();
      startWorker(context, 2);
      context.runFor(500);
      List<String> unmovedKeys = new ArrayList<>(listKeysBelowBucket(48));
      unmovedKeys.removeAll(listKeysBelowBucket(32));
      // Few enough that all have tasks. Status rows have no position in the old queue.
      unmovedKeys.forEach(key -> context.defineFact(key, RATE));
      listKeysBelowBucket(32).forEach(key -> context.defineFact(key, RATE));
      context.runFor(500);

      // Beside a backlog, one bucket moves each second.
      startRollout(context, 2, 3.125);
      context.runFor(60_000);

      assertThat(getRollout(context).getState()).isEqualTo(ROLLOUT_STATE_AT_TARGET);
      assertThat(listLeasedKeys(context, 0))
          .containsExactlyInAnyOrderElementsOf(listKeysBelowBucket(32));
    }
  }

  @Test
  void newFactsDoNotWaitForABusyWorkerOfTheirOldVersion() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      new ManualWorker(context, 0).stopGrants();
      startWorker(context, 2);
      context.runFor(500);
      defineFacts(context, "quote", _ -> TestCluster.createProgram(Integer.MAX_VALUE, 1, RATE));
      context.runFor(500);

      context.writeChange(
          Change.newBuilder()
              .setSetFunctionVersion(
                  FunctionVersion.newBuilder().setFunction(FUNCTION).setVersion(2))
              .build());

      waitUntilAllValid(context);
    }
  }
}
