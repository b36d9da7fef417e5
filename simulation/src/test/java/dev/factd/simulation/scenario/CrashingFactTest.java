package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import dev.factd.testsupport.OpenBugException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fact that crashes its workers costs a bounded number of crashes, whatever its inputs do. */
class CrashingFactTest {
  @SeededTest
  void factThatCrashesOnEveryInputIsWithdrawnAndPacedUnderChurn(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = startWorker(context);
      worker.commitJob(worker.takeJob());

      int crashCount = 0;
      long endNanos = context.scheduler.getTimeNanos() + 60 * SECOND;
      for (int rate = 2; context.scheduler.getTimeNanos() < endNanos; rate++) {
        context.putEvidence("rate", rate);
        context.runFor(100);
        if (worker.hasJob()) {
          crashWorker(context, worker);
          crashCount++;
          worker = startWorker(context);
        }
      }

      assertThat(crashCount).as("crashes in 60 s").isBetween(4, 8);
      assertThat(context.collectNotices("quote")).anyMatch(Notice::getIsWithdrawn);
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void factIsWithdrawnAfterThreeCrashesAlthoughEachRunWasSuperseded(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker first = new ManualWorker(context, SHARD_LEADER);
      first.commitJob(first.takeJob());
      first.close();
      // Otherwise the closing stream might still get, and lose, the next lease.
      context.runFor(100);
      context.putEvidence("rate", 2);

      for (int count = 0; count < 3; count++) {
        assertThat(context.collectNotices("quote")).noneMatch(Notice::getIsWithdrawn);
        ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
        worker.takeJob();
        worker.stopGrants();
        context.putEvidence("rate", 3 + count);
        worker.close();
      }

      assertThat(context.collectNotices("quote").getLast().getIsWithdrawn()).isTrue();
    }
  }

  @SeededTest
  void streamsThatANodeEndsForLackOfMemoryCountAsNoCrash(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();

      for (int count = 0; count < 5; count++) {
        ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
        worker.takeJob();
        worker.interruptStream();
        assertThat(context.lookupFact(SHARD_LEADER, "quote").getStatus())
            .isEqualTo(FactStatus.FACT_STATUS_STALE);
      }

      ManualWorker worker = startWorker(context);
      Job job = worker.takeJob();
      assertThat(job.needsStartConfirmation()).isFalse();
      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void correctedInputIsTriedAtOnce(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      for (int count = 0; count < 5; count++) {
        crashWorker(context, startWorker(context));
      }
      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);
      ManualWorker worker = startWorker(context);

      context.putEvidence("rate", 2);
      context.runFor(100);

      assertThat(worker.hasJob()).isTrue();
    }
  }

  @SeededTest
  void newFunctionVersionIsTriedAtOnceAfterCrashesOnManyInputs(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      for (int rate = 2; rate < 8; rate++) {
        crashWorker(context, startWorker(context));
        context.putEvidence("rate", rate);
      }
      context.functionVersions.put(TestCluster.FUNCTION, 2);
      ManualWorker worker = startWorker(context);

      Change.Builder change = Change.newBuilder();
      change.getSetFunctionVersionBuilder().setFunction(TestCluster.FUNCTION).setVersion(2);
      context.writeChange(change.build());
      context.runFor(600);

      assertThat(worker.hasJob()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A leader learns that a fact crashes its worker only from such crashes",
      withExceptions = OpenBugException.class)
  void fewCrashingFactsDoNotDoubleTheTimeOfAStorm() {
    long baselineNanos = measureStormNanos(0);

    long stormNanos = measureStormNanos(5);

    assertBugIsFixed(() -> assertThat(stormNanos).isLessThan(2 * baselineNanos));
  }

  /** Returns the time for 200 other facts, on a worker that takes 2 s to restart. */
  private static long measureStormNanos(int crashingCount) {
    try (TestCluster context = new TestCluster(1)) {
      Set<String> staleKeys = new HashSet<>();
      for (int index = 0; index < 200; index++) {
        staleKeys.add("quote/" + index);
        context.defineFact("quote/" + index);
        if (index % 40 == 0 && index / 40 < crashingCount) {
          context.defineFact("crash/" + index);
        }
      }
      long startNanos = context.scheduler.getTimeNanos();
      ManualWorker worker = startWorker(context);
      while (!staleKeys.isEmpty()) {
        Job job = worker.takeJob();
        if (job.needsStartConfirmation()) {
          worker.confirmStart(job);
        }
        if (job.getKey().startsWith("crash/")) {
          worker.close();
          context.runFor(2_000);
          worker = startWorker(context);
        } else if (worker.commitJob(job) == Outcome.OUTCOME_ACCEPTED) {
          staleKeys.remove(job.getKey());
        }
      }
      return context.scheduler.getTimeNanos() - startNanos;
    }
  }

  private static ManualWorker startWorker(TestCluster context) {
    return new ManualWorker(context, SHARD_LEADER, hello -> hello.setReportsStarts(true));
  }

  /** The worker dies in its next run, before it has reported a start that needs no confirmation. */
  private static void crashWorker(TestCluster context, ManualWorker worker) {
    Job job = worker.takeJob();
    if (job.needsStartConfirmation()) {
      worker.confirmStart(job);
    }
    worker.close();
    context.runFor(10);
  }
}
