package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
import static dev.factd.protocol.RepairState.REPAIR_STATE_BACKOFF;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.systemtests.scenarios.Elections.runInOneTerm;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readEvidenceNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readFactNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteRequest;
import dev.factd.systemtests.scenarios.ManualWorker.Claim;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.io.TempDir;

/** Repairs that race with writes, form cycles or crash their workers (P2, P3). */
class RepairTest extends SharedClusterTestBase {
  @ConcurrentTest
  void rejectsFirstCommitWhoseInputChangedDuringComputation() throws Exception {
    runInOneTerm(
        cluster,
        "lost",
        name -> {
          client.put(name + "/rate", encodeNumber(1));
          client.define(createDefinition(name + "/quote", name));
          NoticeRecorder notices = new NoticeRecorder();
          try (NoticeConsumer _ = notices.subscribe(client, name + "/");
              ManualWorker worker = new ManualWorker(cluster, name)) {
            Claim first = worker.claimLease();
            assertThat(worker.readEvidence(first, name + "/rate")).isEqualTo(1);
            client.put(name + "/rate", encodeNumber(2));
            assertThat(worker.sendResult(first, RESULT_KIND_COMMIT, 1))
                .isEqualTo(OUTCOME_EVIDENCE_SUPERSEDED);
            cluster.assertStatusOnEveryNode(name + "/quote", FACT_STATUS_STALE);

            Claim second = worker.claimLease();
            assertThat(worker.readEvidence(second, name + "/rate")).isEqualTo(2);
            assertThat(worker.sendResult(second, RESULT_KIND_COMMIT, 2))
                .isEqualTo(OUTCOME_ACCEPTED);
            notices.assertOnlyVersion(name + "/quote", cluster.waitForValue(name + "/quote", 2));
          }
        });
  }

  @ConcurrentTest
  void downstreamFactsStayStaleUntilEachIsRepaired() {
    List<String> keys = List.of("cost", "tax", "quote");
    List<FactFunction> functions =
        List.of(
            context -> encodeNumber(100 * readEvidenceNumber(context, "rate")),
            context -> encodeNumber(readFactNumber(context, "cost") / 10),
            context ->
                encodeNumber(readFactNumber(context, "cost") + readFactNumber(context, "tax")));
    keys.forEach(key -> client.define(createDefinition(key, key)));
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = notices.subscribe(client, "quote")) {
      for (long rate = 1; rate <= 2; rate++) {
        client.put("rate", encodeNumber(rate));
        List<Long> expectedValues = List.of(100 * rate, 10 * rate, 110 * rate);
        for (int index = 0; index < keys.size(); index++) {
          assertValidPrefix(keys, index);
          String key = keys.get(index);
          try (Worker _ = cluster.buildWorker().register(key, functions.get(index)).start()) {
            cluster.waitForValue(key, expectedValues.get(index));
          }
        }
        assertValidPrefix(keys, keys.size());
      }
      notices.waitForVersions(cluster.waitForValues(List.of("quote"), 220));
      assertThat(notices.getVersions("quote")).hasSize(2);
    }
  }

  @ConcurrentTest
  void cycleAcrossConcurrentComputationsFailsAndRecovers() throws Exception {
    List<String> keys = List.of("cycle/a", "cycle/b");
    FactFunction function =
        context -> {
          boolean isLinked = context.readEvidence(context.getKey()).isPresent();
          Thread.sleep(ThreadLocalRandom.current().nextInt(10));
          return isLinked
              ? context.readFact(keys.get(1 - keys.indexOf(context.getKey())))
              : encodeNumber(0);
        };
    keys.forEach(key -> client.define(createDefinition(key, key)));
    client.put("cycle/rate", encodeNumber(0));
    client.define(createDefinition("cycle/unrelated", "unrelated"));
    try (Worker _ = cluster.buildWorker().register("cycle/a", function).start();
        Worker _ =
            cluster
                .buildWorker()
                .register("cycle/b", function)
                .register("unrelated", copyEvidence("cycle/rate"))
                .start()) {
      for (int run = 0; run < 100; run++) {
        cluster.waitForValues(keys, 0);
        var firstWrite = client.async().put(keys.get(run % 2), encodeNumber(1));
        Thread.sleep(run / 5);
        client.put(keys.get(1 - run % 2), encodeNumber(1));
        firstWrite.join();
        waitUntil("both facts report the cycle", () -> isCycleReported(keys));

        client.put("cycle/rate", encodeNumber(run));
        cluster.waitForValue("cycle/unrelated", run);
        WriteRequest.Builder revert = WriteRequest.newBuilder();
        keys.forEach(key -> revert.addChangesBuilder().setDeleteEvidence(key));
        client.write(revert.build());
      }
      cluster.waitForValues(keys, 0);
    }
  }

  @ConcurrentTest
  void factThatCrashesWorkersBlocksNoOtherFact(@TempDir Path directory) throws Exception {
    List<String> keys = createKeys("crash/", 1000);
    String crashingKey = keys.get(500);
    List<String> otherKeys = keys.stream().filter(key -> !key.equals(crashingKey)).toList();
    client.put(CrashingWorkerMain.RATE_KEY, encodeNumber(1));
    client.defineAll(createDefinitions(keys, CrashingWorkerMain.FUNCTION));
    JavaProcess.Builder command =
        JavaProcess.builder(CrashingWorkerMain.class.getName(), directory.resolve("worker.log"))
            .addArguments(String.join(",", cluster.getProcesses().getEndpoints()));
    AtomicReference<JavaProcess> process = new AtomicReference<>(command.start());
    ThrowingRunnable restartAfterCrash =
        () -> {
          if (!process.get().isAlive()) {
            assertThat(process.get().getExitCode()).isEqualTo(CrashingWorkerMain.EXIT_CODE);
            process.set(command.start());
          }
        };
    try (BackgroundLoop _ = new BackgroundLoop(Duration.ofMillis(20), restartAfterCrash)) {
      long oldVersion = cluster.waitForValues(keys, 1).get(crashingKey);
      client.putAll(
          Map.of(CrashingWorkerMain.RATE_KEY, encodeNumber(2), crashingKey, encodeNumber(1)));
      cluster.waitForValues(otherKeys, 2);
      waitUntilAsserted(
          () -> {
            ExplainResponse explanation = client.explain(crashingKey);
            assertThat(explanation.getStatus()).isEqualTo(FACT_STATUS_FAILED);
            assertThat(explanation.getRepairState()).isEqualTo(REPAIR_STATE_BACKOFF);
            assertThat(explanation.getAttemptCount()).isGreaterThanOrEqualTo(3);
          });
      assertThat(client.explain(crashingKey).getCommitVersion()).isEqualTo(oldVersion);
      assertThat(client.lookup(crashingKey).getVersion())
          .as("the version of the withdrawal")
          .isGreaterThan(oldVersion);

      client.delete(crashingKey);
      cluster.waitForValue(crashingKey, 2);
    } finally {
      process.get().kill();
    }
  }

  /** Asserts that the first {@code validCount} facts are VALID and the others STALE. */
  private void assertValidPrefix(List<String> keys, int validCount) {
    for (int index = 0; index < keys.size(); index++) {
      cluster.assertStatusOnEveryNode(
          keys.get(index), index < validCount ? FACT_STATUS_VALID : FACT_STATUS_STALE);
    }
  }

  private boolean isCycleReported(List<String> keys) {
    List<LookupResult> results = client.lookupAll(keys);
    assertThat(results).extracting(LookupResult::getStatus).doesNotContain(FACT_STATUS_VALID);
    if (results.stream().anyMatch(result -> result.getStatus() != FACT_STATUS_FAILED)) {
      return false;
    }
    results.forEach(
        result -> assertThat(result.getMessage()).contains("dependency cycle").contains(keys));
    return true;
  }
}
