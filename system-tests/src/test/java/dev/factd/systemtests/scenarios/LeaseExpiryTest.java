package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_LEASE_EXPIRED;
import static dev.factd.protocol.Outcome.OUTCOME_TOKEN_SUPERSEDED;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.protocol.ResultKind.RESULT_KIND_FAIL;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RELEASE;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RENEW;
import static dev.factd.systemtests.scenarios.Elections.requireSameTerms;
import static dev.factd.systemtests.scenarios.Elections.runInOneTerm;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ResultKind;
import dev.factd.systemtests.scenarios.ManualWorker.Claim;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A worker that is paused for 30 s past its 10 s lease commits nothing (P3). */
class LeaseExpiryTest extends SharedClusterTestBase {
  private static final Duration PAUSE = Duration.ofSeconds(30);

  private Worker idleWorker;

  /** A node whose only worker answers no lease counts as unreachable, and hands over its shards. */
  @BeforeAll
  void startIdleWorker() {
    idleWorker = cluster.buildWorker().register("unused", copyEvidence("unused/rate")).start();
  }

  @AfterAll
  void stopIdleWorker() {
    idleWorker.close();
  }

  @ConcurrentTest
  void rejectsEveryRequestOfExpiredLeaseAndKeepsNewerLease() throws Exception {
    runInOneTerm(
        cluster,
        "taken",
        name -> {
          NoticeRecorder notices = new NoticeRecorder();
          try (NoticeConsumer _ = defineQuote(name, notices);
              ManualWorker first = new ManualWorker(cluster, name);
              ManualWorker second = new ManualWorker(cluster, name)) {
            Claim expired = first.claimLease();
            assertThat(first.readEvidence(expired, name + "/rate")).isEqualTo(1);
            first.pauseHeartbeats();
            Thread.sleep(PAUSE);
            Claim newer = second.claimLease();

            assertEveryResultRejected(
                first, expired, OUTCOME_TOKEN_SUPERSEDED, OUTCOME_LEASE_EXPIRED);
            assertUncommitted(name + "/quote");
            assertThat(second.sendResult(newer, RESULT_KIND_RENEW, 0)).isEqualTo(OUTCOME_ACCEPTED);
            commitOnlyVersion(second, newer, name, notices);
          }
        });
  }

  @ConcurrentTest
  void rejectsEveryRequestOfExpiredLeaseWithoutNewerLease() throws Exception {
    runInOneTerm(
        cluster,
        "expired",
        name -> {
          NoticeRecorder notices = new NoticeRecorder();
          try (NoticeConsumer _ = defineQuote(name, notices);
              ManualWorker worker = new ManualWorker(cluster, name)) {
            Claim expired = worker.claimLease();
            assertThat(worker.readEvidence(expired, name + "/rate")).isEqualTo(1);
            worker.pauseHeartbeats();
            Thread.sleep(PAUSE);

            assertEveryResultRejected(worker, expired, OUTCOME_LEASE_EXPIRED);
            assertUncommitted(name + "/quote");
            commitOnlyVersion(worker, worker.claimLease(), name, notices);
          }
        });
  }

  @ConcurrentTest
  void rejectsCommitOfPausedProcessAfterAnotherWorkerCommitted(@TempDir Path directory)
      throws Exception {
    runInOneTerm(
        cluster,
        "replaced",
        name -> {
          NoticeRecorder notices = new NoticeRecorder();
          int shard = cluster.getShard(name + "/quote");
          long term = cluster.getLeaderTerm(shard);
          try (NoticeConsumer _ = defineQuote(name, notices);
              JavaProcess paused = startPausedWorker(directory, name);
              Worker _ =
                  cluster.buildWorker().register(name, copyEvidence(name + "/rate")).start()) {
            Thread.sleep(PAUSE);
            long version = cluster.waitForValue(name + "/quote", 1);

            String log = resumeWorker(paused);
            assertThat(cluster.waitForValue(name + "/quote", 1)).isEqualTo(version);
            notices.assertOnlyVersion(name + "/quote", version);
            requireSameTerms(term, cluster.getLeaderTerm(shard));
            assertThat(log)
                .containsPattern("first run: COMMIT OUTCOME_(TOKEN_SUPERSEDED|LEASE_EXPIRED)");
          }
        });
  }

  @ConcurrentTest
  void rejectsCommitOfPausedProcessByExpiryAlone(@TempDir Path directory) throws Exception {
    runInOneTerm(
        cluster,
        "alone",
        name -> {
          NoticeRecorder notices = new NoticeRecorder();
          int shard = cluster.getShard(name + "/quote");
          long term = cluster.getLeaderTerm(shard);
          try (NoticeConsumer _ = defineQuote(name, notices);
              JavaProcess paused = startPausedWorker(directory, name)) {
            Thread.sleep(PAUSE);

            String log = resumeWorker(paused);
            notices.assertOnlyVersion(name + "/quote", cluster.waitForValue(name + "/quote", 1));
            requireSameTerms(term, cluster.getLeaderTerm(shard));
            assertThat(log).contains("first run: COMMIT OUTCOME_LEASE_EXPIRED");
          }
        });
  }

  private NoticeConsumer defineQuote(String name, NoticeRecorder notices) {
    client.put(name + "/rate", encodeNumber(1));
    client.define(createDefinition(name + "/quote", name));
    return notices.subscribe(client, name + "/");
  }

  private static void assertEveryResultRejected(
      ManualWorker worker, Claim claim, Outcome... expectedOutcomes) throws InterruptedException {
    for (ResultKind kind :
        List.of(RESULT_KIND_RENEW, RESULT_KIND_RELEASE, RESULT_KIND_FAIL, RESULT_KIND_COMMIT)) {
      assertThat(worker.sendResult(claim, kind, -1))
          .as(kind.name())
          .isIn(List.of(expectedOutcomes));
    }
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
        JavaProcess.builder(BlockingWorkerMain.class.getName(), directory.resolve(name + ".log"))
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
    String log = process.readLogTail();
    assertThat(log).doesNotContain("OUTCOME_ACCEPTED");
    return log;
  }
}
