package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Outcome;
import dev.factd.simulation.client.Job;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker that reports the starts of its runs costs a fact nothing for the time in its queue. */
class RunStartTest {
  private static final int TIMEOUT_MILLIS = 600;

  @SeededTest
  void timeInTheQueueDoesNotCountTowardTheTimeout(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = startWorker(context);
      Job job = worker.takeJob();
      context.runFor(20 * TIMEOUT_MILLIS);
      worker.reportStart(job);
      context.runFor(TIMEOUT_MILLIS - 100);

      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void timeoutCountsFromTheFirstReportOfTheStart(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = startWorker(context);
      Job job = worker.takeJob();
      for (int count = 0; count < 2; count++) {
        worker.reportStart(job);
        context.runFor(TIMEOUT_MILLIS - 100);
      }

      assertThat(worker.commitJob(job)).isEqualTo(Outcome.OUTCOME_LEASE_EXPIRED);
    }
  }

  @Test
  void leaseWithoutAStartEndsFiveMinutesAfterItsTimeout() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      ManualWorker worker = startWorker(context);
      Job job = worker.takeJob();
      context.runFor(300_000 + TIMEOUT_MILLIS + 100);

      assertThat(worker.commitJob(job))
          .isIn(Outcome.OUTCOME_LEASE_EXPIRED, Outcome.OUTCOME_TOKEN_SUPERSEDED);
    }
  }

  @SeededTest
  void resultOfALongerRunIsRejectedWithoutAReportOfItsStart(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineFact("quote", TestCluster.createProgram(10, TIMEOUT_MILLIS + 1));
      ManualWorker worker = startWorker(context);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_LEASE_EXPIRED);
    }
  }

  @SeededTest
  void onlyRunsThatHaveStartedFailAFact(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      for (int count = 0; count < 5; count++) {
        ManualWorker worker = startWorker(context);
        assertThat(worker.takeJob().needsStartConfirmation()).isEqualTo(count > 0);
        worker.close();
      }
      context.runFor(100);
      assertThat(context.explainFact("quote").getAttemptCount()).isEqualTo(1);

      for (int count = 0; count < 3; count++) {
        context.runFor(100);
        assertThat(context.lookupFact(0, "quote").getStatus())
            .as("status after %s started runs", count)
            .isEqualTo(FactStatus.FACT_STATUS_STALE);
        ManualWorker worker = startWorker(context);
        worker.confirmStart(worker.takeJob());
        worker.close();
      }

      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);
    }
  }

  /** The worker has one slot, and runs its leases in order. */
  @SeededTest
  void factsThatOnlySharedAQueueWithCrashingOnesAreNotDelayed(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      List<String> healthyKeys =
          IntStream.range(0, 200).mapToObj(index -> "quote" + index).toList();
      for (int index = 0; index < healthyKeys.size(); index++) {
        context.defineFact(healthyKeys.get(index));
        if (index % 10 == 9) {
          context.defineFact("poison" + index);
        }
      }
      ManualWorker worker = startWorker(context);
      for (long endNanos = context.scheduler.getTimeNanos() + 5 * SECOND;
          context.scheduler.getTimeNanos() < endNanos;
          context.runFor(1)) {
        if (worker.hasJob()) {
          Job job = worker.takeJob();
          if (job.needsStartConfirmation()) {
            worker.confirmStart(job);
          }
          if (job.getKey().startsWith("poison")) {
            worker.close();
            worker = startWorker(context);
          } else {
            worker.commitJob(job);
          }
        }
      }

      assertThat(healthyKeys)
          .allMatch(key -> !context.cluster.getHistory().getNotices(key).isEmpty());
    }
  }

  private static ManualWorker startWorker(TestCluster context) {
    return new ManualWorker(
        context,
        SHARD_LEADER,
        hello -> hello.setReportsStarts(true).getFunctionsBuilder(0).setTimeoutMs(TIMEOUT_MILLIS));
  }
}
