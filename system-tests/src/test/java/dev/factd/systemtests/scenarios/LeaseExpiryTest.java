package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_LEASE_EXPIRED;
import static dev.factd.protocol.Outcome.OUTCOME_TOKEN_SUPERSEDED;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.protocol.ResultKind.RESULT_KIND_FAIL;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RELEASE;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RENEW;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Outcome;
import dev.factd.systemtests.scenarios.ManualWorker.Claim;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** A worker that is paused for 30 s past its 10 s lease commits nothing (P3). */
class LeaseExpiryTest extends SharedClusterTestBase {
  private static final Duration PAUSE = Duration.ofSeconds(30);

  @ConcurrentTest
  void rejectsEveryRequestOfExpiredLeaseAndKeepsNewerLease() throws Exception {
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = defineQuote("taken", notices);
        ManualWorker first = new ManualWorker(cluster, "taken");
        ManualWorker second = new ManualWorker(cluster, "taken")) {
      Claim expired = first.claimLease();
      assertThat(first.readEvidence(expired, "taken/rate")).isEqualTo(1);
      first.pauseHeartbeats();
      Thread.sleep(PAUSE);
      // With two workers, 500 ms without a heartbeat revoke a lease, so this one is held briefly.
      Claim newer = second.claimLease();

      assertThat(sendEveryResult(first, expired))
          .isSubsetOf(OUTCOME_TOKEN_SUPERSEDED, OUTCOME_LEASE_EXPIRED);
      assertUncommitted("taken/quote");
      assertThat(second.sendResult(newer, RESULT_KIND_RENEW, 0)).isEqualTo(OUTCOME_ACCEPTED);
      commitOnlyVersion(second, newer, "taken", notices);
    }
  }

  @ConcurrentTest
  void rejectsEveryRequestOfExpiredLeaseWithoutNewerLease() throws Exception {
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = defineQuote("expired", notices);
        ManualWorker worker = new ManualWorker(cluster, "expired")) {
      Claim expired = worker.claimLease();
      assertThat(worker.readEvidence(expired, "expired/rate")).isEqualTo(1);
      worker.pauseHeartbeats();
      Thread.sleep(PAUSE);

      assertThat(sendEveryResult(worker, expired)).containsOnly(OUTCOME_LEASE_EXPIRED);
      assertUncommitted("expired/quote");
      commitOnlyVersion(worker, worker.claimLease(), "expired", notices);
    }
  }

  @ConcurrentTest
  void rejectsCommitOfPausedProcessAfterAnotherWorkerCommitted(@TempDir Path directory)
      throws Exception {
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = defineQuote("replaced", notices);
        JavaProcess paused = startPausedWorker(directory, "replaced");
        Worker _ =
            cluster.buildWorker().register("replaced", copyEvidence("replaced/rate")).start()) {
      Thread.sleep(PAUSE);
      long version = cluster.waitForValue("replaced/quote", 1);

      assertThat(resumeWorker(paused))
          .containsPattern("first run: COMMIT OUTCOME_(TOKEN_SUPERSEDED|LEASE_EXPIRED)");
      assertThat(cluster.waitForValue("replaced/quote", 1)).isEqualTo(version);
      notices.assertOnlyVersion("replaced/quote", version);
    }
  }

  @ConcurrentTest
  void rejectsCommitOfPausedProcessByExpiryAlone(@TempDir Path directory) throws Exception {
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = defineQuote("alone", notices);
        JavaProcess paused = startPausedWorker(directory, "alone")) {
      Thread.sleep(PAUSE);

      assertThat(resumeWorker(paused)).contains("first run: COMMIT OUTCOME_LEASE_EXPIRED");
      notices.assertOnlyVersion("alone/quote", cluster.waitForValue("alone/quote", 1));
    }
  }

  private NoticeConsumer defineQuote(String name, NoticeRecorder notices) {
    client.put(name + "/rate", encodeNumber(1));
    client.define(createDefinition(name + "/quote", name));
    return notices.subscribe(client, name + "/");
  }

  private static List<Outcome> sendEveryResult(ManualWorker worker, Claim claim)
      throws InterruptedException {
    return List.of(
        worker.sendResult(claim, RESULT_KIND_RENEW, -1),
        worker.sendResult(claim, RESULT_KIND_RELEASE, -1),
        worker.sendResult(claim, RESULT_KIND_FAIL, -1),
        worker.sendResult(claim, RESULT_KIND_COMMIT, -1));
  }

  private void assertUncommitted(String key) {
    cluster.assertStatusOnEveryNode(key, FACT_STATUS_STALE);
    assertThat(client.lookup(key).getVersion()).isZero();
  }

  private void commitOnlyVersion(
      ManualWorker worker, Claim claim, String name, NoticeRecorder notices)
      throws InterruptedException {
    long rate = worker.readEvidence(claim, name + "/rate");
    assertThat(worker.sendResult(claim, RESULT_KIND_COMMIT, rate)).isEqualTo(OUTCOME_ACCEPTED);
    notices.assertOnlyVersion(name + "/quote", cluster.waitForValue(name + "/quote", 1));
  }

  /** Returns a worker process that received SIGSTOP while its function ran. */
  private JavaProcess startPausedWorker(Path directory, String name) throws IOException {
    String endpoints = String.join(",", cluster.getProcesses().getEndpoints());
    JavaProcess process =
        JavaProcess.builder(BlockingWorkerMain.class.getName(), directory.resolve("worker.log"))
            .addArguments(endpoints, name, name + "/rate")
            .start();
    waitUntilAsserted(() -> assertThat(process.readLogTail()).contains("computing"));
    process.pause();
    return process;
  }

  /** Lets the first run commit, and returns the log with its outcome. */
  private static String resumeWorker(JavaProcess process) throws IOException {
    process.getStandardInput().close();
    process.resume();
    waitUntilAsserted(() -> assertThat(process.readLogTail()).containsPattern("first run: .*\n"));
    return process.readLogTail();
  }
}
