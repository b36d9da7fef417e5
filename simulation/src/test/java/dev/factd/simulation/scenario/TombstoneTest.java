package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Change;
import dev.factd.protocol.Notice;
import dev.factd.protocol.VersionedKey;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rule 11: dropping a tombstone never makes an outdated fact or commit current. */
class TombstoneTest {
  private static final Change DELETE_RATE = Change.newBuilder().setDeleteEvidence("rate").build();

  private static TestCluster createCluster(long seed) {
    TestCluster context = new TestCluster(seed, 1, NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES, 200);
    context.defineQuote();
    return context;
  }

  private static void waitUntilSwept(TestCluster context) {
    context.runFor(3_000);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(context.getStatus(nodeId).getTombstoneCount()).isZero();
    }
  }

  @Test
  void statusCountsNoTombstoneAsEvidence() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      context.putEvidence("fee", 1);

      context.writeChange(DELETE_RATE);
      context.writeChange(Change.newBuilder().setDeleteFact("quote").build());
      context.runFor(500);

      assertThat(context.getStatus(0).getTombstoneCount()).isEqualTo(2);
      assertThat(context.getStatus(0).getEvidenceCount()).isEqualTo(1);
      assertThat(context.getStatus(0).getShards(0).getFactCount()).isZero();
    }
  }

  @SeededTest
  void sweepDropsAParkedRunThatReadADeletedRecord(long seed) {
    try (TestCluster context = new TestCluster(seed, 1, 1 << 30, 2000)) {
      context.putEvidence("rate", 1);
      context.defineFact("quote", Key.ofEvidence("rate"));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      worker.stopGrants();
      context.writeChange(Change.newBuilder().setDeleteEvidence("rate").build());
      context.runFor(20);

      // The fact stays queued with this run's inputs until the tombstone is dropped.
      worker.startRead(job, Key.ofFact("undefined"));
      context.runFor(8000);
      assertThat(context.getStatus(SHARD_LEADER).getTombstoneCount()).isZero();
      context.startWorker();

      context.waitUntilValid("quote");
    }
  }

  @SeededTest
  void factStaysStaleAfterSweepAndLeaderChange(long seed) {
    try (TestCluster context = createCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      worker.close();
      context.writeChange(DELETE_RATE);

      waitUntilSwept(context);
      context.electLeader(SHARD_GROUP, 1);

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(context.lookupFact(nodeId, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
      }
      context.startWorker();
      context.waitUntilValid("quote");
    }
  }

  @SeededTest
  void commitWithReadBeforeSweptDeleteIsRejected(long seed) {
    try (TestCluster context = createCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      context.writeChange(DELETE_RATE);

      waitUntilSwept(context);

      assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_EVIDENCE_SUPERSEDED);
    }
  }

  @Test
  void commitIsRejectedIfTheSweepBeganWhileItsReadWaitedForALaterInput() {
    long raceCount =
        LongStream.rangeClosed(1, 30).filter(TombstoneTest::runSweepDuringRead).count();

    assertThat(raceCount).as("runs that have read the deleted record").isGreaterThanOrEqualTo(3);
  }

  /** Returns whether the job has the deleted record. With some seeds, it reads after the delete. */
  private static boolean runSweepDuringRead(long seed) {
    try (TestCluster context = new TestCluster(seed, 2, 1 << 30, 50)) {
      context.electLeader(SHARD_GROUP + 1, 1);
      String remote = context.findKey("remote", 1);
      context.getReplica(SHARD_LEADER, SHARD_GROUP + 1).delayApply(2 * SECOND);
      context.defineFact(remote);
      ManualWorker remoteWorker = new ManualWorker(context, 1);
      remoteWorker.commitJob(remoteWorker.takeJob());
      context.putEvidence("rate", 1);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.readAllFactsAtOnce();
      context.runFor(100);

      context.network.setSendDelay(1, 200 * MILLISECOND);
      context.startDefine(
          SHARD_LEADER, context.findKey("total", 0), Key.ofEvidence("rate"), Key.ofFact(remote));
      context.runFor(50);
      context.writeChange(DELETE_RATE);
      context.runFor(80);
      assertThat(worker.hasJob()).as("the read has its response").isFalse();
      context.network.setSendDelay(1, 0);
      Job job = worker.takeJob();
      waitUntilSwept(context);

      boolean hasDeletedRecord = job.getInputs().getFirst().getVersion() != 0;
      assertThat(worker.commitJob(job))
          .as("the outcome with seed %d", seed)
          .isEqualTo(hasDeletedRecord ? OUTCOME_EVIDENCE_SUPERSEDED : OUTCOME_ACCEPTED);
      return hasDeletedRecord;
    }
  }

  @SeededTest
  void replicaThatMissedSweepDoesNotAnswerValid(long seed) {
    try (TestCluster context = createCluster(seed)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      worker.close();
      context.runFor(200);
      context.getReplica(1, SHARD_GROUP).delayApply(5 * SECOND);
      context.writeChange(DELETE_RATE);

      context.runFor(3_000);

      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
      assertThat(context.lookupFact(1, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void explainReportsAbsentInputAfterItsTombstoneIsGone(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.writeChange(DELETE_RATE);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());

      context.putEvidence("rate", 2);

      assertThat(context.explainFact("quote").getTransitiveEvidenceList())
          .containsExactly(VersionedKey.newBuilder().setKey("rate").build());
      assertThat(context.getStatus(0).getTombstoneCount()).isZero();
    }
  }

  @SeededTest
  void deletedFactStaysDeletedAndItsVersionIsNotReused(long seed) {
    try (TestCluster context = createCluster(seed)) {
      context.startWorker();
      long firstVersion = context.waitUntilValid("quote").getVersion();
      context.writeChange(Change.newBuilder().setDeleteFact("quote").build());

      waitUntilSwept(context);

      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
      context.defineFact("quote", Key.ofEvidence("rate"));
      assertThat(context.waitUntilValid("quote").getVersion()).isGreaterThan(firstVersion);
      assertThat(context.collectNotices("quote"))
          .extracting(Notice::getIsDeleted)
          .containsExactly(false, true, false);
    }
  }
}
