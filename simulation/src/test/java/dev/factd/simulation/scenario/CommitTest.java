package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
import static dev.factd.protocol.Outcome.OUTCOME_LEASE_EXPIRED;
import static dev.factd.protocol.Outcome.OUTCOME_TOKEN_SUPERSEDED;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.ResultKind;
import dev.factd.simulation.client.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rules 6 and 7: fencing, expiry, the pending mark and the term check. */
class CommitTest {
  @SeededTest
  void expiryAloneRejectsEveryRequestOfPausedWorker(long seed) {
    for (ResultKind kind :
        List.of(
            ResultKind.RESULT_KIND_COMMIT,
            ResultKind.RESULT_KIND_RENEW,
            ResultKind.RESULT_KIND_RELEASE,
            ResultKind.RESULT_KIND_FAIL)) {
      try (TestCluster context = new TestCluster(seed)) {
        context.defineQuote();
        ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
        Job job = worker.takeJob();
        worker.stopGrants();
        worker.stopHeartbeats();
        context.runFor(30_000);

        Outcome outcome =
            kind == ResultKind.RESULT_KIND_COMMIT
                ? worker.commitJob(job)
                : context.waitFor(worker.sendResult(job.createResultRequest(kind)));

        assertThat(outcome).as("%s", kind).isEqualTo(OUTCOME_LEASE_EXPIRED);
        assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
        assertThat(context.collectNotices("quote")).isEmpty();
      }
    }
  }

  @SeededTest
  void leaseExpiresOnLeadersClockBeforeAnyTimerFires(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER, 600);
      Job job = worker.takeJob();

      context.cluster.getNode(SHARD_LEADER).getProcess().advanceClock(600 * MILLISECOND);

      assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_LEASE_EXPIRED);
    }
  }

  @SeededTest
  void zombieDoesNotDisturbNewerLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker zombie = new ManualWorker(context, SHARD_LEADER);
      Job oldJob = zombie.takeJob();
      zombie.stopGrants();
      zombie.stopHeartbeats();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job newJob = worker.takeJob();

      for (ResultKind kind :
          List.of(
              ResultKind.RESULT_KIND_RENEW,
              ResultKind.RESULT_KIND_RELEASE,
              ResultKind.RESULT_KIND_FAIL)) {
        assertThat(context.waitFor(zombie.sendResult(oldJob.createResultRequest(kind))))
            .isIn(OUTCOME_TOKEN_SUPERSEDED, OUTCOME_LEASE_EXPIRED);
      }
      assertThat(zombie.commitJob(oldJob)).isIn(OUTCOME_TOKEN_SUPERSEDED, OUTCOME_LEASE_EXPIRED);

      assertThat(worker.commitJob(newJob)).isEqualTo(OUTCOME_ACCEPTED);
      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void heartbeatsKeepLeaseBesideAnIdleWorker(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      ManualWorker idleWorker = new ManualWorker(context, SHARD_LEADER);

      context.runFor(3 * TestCluster.LEASE_MILLIS);

      assertThat(idleWorker.hasJob()).isFalse();
      assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void pendingFactGetsNoLease(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker first = new ManualWorker(context, SHARD_LEADER);
      Job job = first.takeJob();
      context.network.holdMessages(matchNode(SHARD_LEADER, SHARD_GROUP));
      var _ = first.startCommit(job);
      context.runFor(50);
      first.close();
      ManualWorker second = new ManualWorker(context, SHARD_LEADER);
      context.putEvidence("rate", 2);

      context.runFor(500);
      assertThat(context.cluster.getHistory().getLeasedKeys()).containsExactly("quote");
      context.healNetwork();

      assertThat(second.commitJob(second.takeJob())).isEqualTo(OUTCOME_ACCEPTED);
      assertThat(context.collectNotices("quote")).hasSize(2);
    }
  }

  @SeededTest
  void tokenOfEarlierTermIsRejectedBySameNode(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job oldJob = worker.takeJob();
      context.electLeader(SHARD_GROUP, 1);
      context.electLeader(SHARD_GROUP, SHARD_LEADER);
      Job newJob = worker.takeJob();

      assertThat(worker.commitJob(oldJob)).isEqualTo(OUTCOME_TOKEN_SUPERSEDED);
      assertThat(worker.commitJob(newJob)).isEqualTo(OUTCOME_ACCEPTED);
    }
  }

  @SeededTest
  void commitValidatedInEndedTermIsNotAppendedInLaterTerm(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      // The barrier confirms the leader, but the commit is validated only after two elections.
      context.network.holdMessages(
          (senderId, receiverId, channel) -> receiverId == SHARD_LEADER && channel == PEER_CHANNEL);
      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(1_500 * MILLISECOND);
      CompletableFuture<Outcome> outcome = worker.startCommit(job);
      context.runFor(20);
      context.electLeader(SHARD_GROUP, 1);
      ManualWorker other = new ManualWorker(context, 1);
      assertThat(other.commitJob(other.takeJob())).isEqualTo(OUTCOME_ACCEPTED);
      context.electLeader(SHARD_GROUP, SHARD_LEADER);
      context.healNetwork();

      assertThat(context.waitFor(outcome)).isNotEqualTo(OUTCOME_ACCEPTED);
      context.runFor(2_000);
      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void retriedCommitGetsFirstAnswerFromNewLeader(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_ACCEPTED);

      assertThat(worker.retryCommit(job)).isEqualTo(OUTCOME_ACCEPTED);
      context.electLeader(SHARD_GROUP, 1);
      assertThat(new ManualWorker(context, 1).retryCommit(job)).isEqualTo(OUTCOME_ACCEPTED);

      assertThat(context.collectNotices("quote")).hasSize(1);
    }
  }

  @SeededTest
  void oldFunctionVersionNeitherCommitsNorGetsLeases(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      FunctionVersion.Builder version =
          FunctionVersion.newBuilder().setFunction(FUNCTION).setVersion(2);
      context.writeChange(Change.newBuilder().setSetFunctionVersion(version).build());

      assertThat(worker.commitJob(job)).isEqualTo(OUTCOME_EVIDENCE_SUPERSEDED);
      context.runFor(1_000);

      assertThat(worker.hasJob()).isFalse();
      assertThat(context.explainFact("quote").getRepairState())
          .isEqualTo(RepairState.REPAIR_STATE_NO_WORKER);
    }
  }
}
