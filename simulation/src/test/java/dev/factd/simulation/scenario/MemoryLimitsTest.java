package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.core.api.Cancellation;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 1 nears its memory limit. It neither receives the requests nor leads a group. */
class MemoryLimitsTest {
  private static final long LIMIT_BYTES = 10_000_000;

  @SeededTest
  void shortageRefusesOnlyGrowthAndShortensTheSweepInterval(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();

      setUsedPercent(context, 80);

      assertThatThrownBy(() -> context.putEvidence("fee", 1))
          .hasMessageContaining("node 1 is short of memory");
      context.putEvidence("rate", 2);
      context.waitUntilValid("quote");
      context.deleteFact("quote");
      context.runFor(3_000);
      assertThat(context.getStatus(1).getTombstoneCount()).isZero();
      setUsedPercent(context, 50);
      context.putEvidence("fee", 1);
    }
  }

  @SeededTest
  void factsWithoutACommitCountWithTheirFutureSize(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      setUsedPercent(context, 72);
      DefineRequest request =
          context.createDefineRequest(
              IntStream.range(0, 3_000).mapToObj(index -> "quote/" + index).toList());
      assertThatThrownBy(
              () -> context.waitFor(context.getApi(1).define(request, Cancellation.NONE)))
          .hasMessageContaining("75%");
      setUsedPercent(context, 50);
      context.callWithRetries(api -> api.define(request));
      // A storm of these facts has 3.6% reserved.
      setUsedPercent(context, 71);

      assertThat(context.getStatus(1).getMemoryShortage()).contains("75%");
      context.startWorker();
      context.runFor(20_000);
      assertThat(context.getStatus(1).getMemoryShortage()).isEmpty();
    }
  }

  @SeededTest
  void largeResultFailsDuringACriticalShortageAndASmallOneCommits(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      setUsedPercent(context, 95);

      assertThat(sendLargeResult(context, worker)).isEqualTo(Outcome.OUTCOME_LIMIT_EXCEEDED);

      assertThat(context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED).getMessage())
          .contains("lacks the memory");
      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  private static Key[] createRateKeys(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Key.ofEvidence(prefix + index))
        .toArray(Key[]::new);
  }

  /** The record alone fits into what its definition has reserved. */
  @Test
  void firstCommitIsAdmittedWithItsPostings() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("quote", createRateKeys("r", 13));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      setUsedPercent(context, 95);

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_LIMIT_EXCEEDED);
    }
  }

  /** 1,000 facts have no worker. Like the others, each will need 400 bytes, and 250 of postings. */
  @Test
  void factsWithoutACommitCountWithTheirFuturePostings() {
    try (TestCluster context = new TestCluster(1)) {
      Key[] inputs = createRateKeys("r", 30);
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      for (int index = 0; index < 1_000; index++) {
        context.defineFact("quote/" + index, inputs);
        worker.commitJob(worker.takeJob());
      }
      worker.close();
      for (int index = 0; index < 1_000; index++) {
        context.defineFact("fee/" + index, inputs);
      }

      setUsedPercent(context, 68);
      assertThat(context.getStatus(1).getMemoryShortage()).contains("75%");
      setUsedPercent(context, 65);
      assertThat(context.getStatus(1).getMemoryShortage()).isEmpty();
    }
  }

  @SeededTest
  void commitsCountWithTheirSizeAfterARecovery(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      DefineRequest request =
          context.createDefineRequest(
              IntStream.range(0, 3_000).mapToObj(index -> "quote/" + index).toList());
      context.callWithRetries(api -> api.define(request));
      context.startWorker();
      context.runFor(20_000);

      // A storm of all facts would take another 360,000 bytes.
      context.cluster.getNode(1).setMemoryModel(_ -> createLimit(90_000, 600_000));
      context.runFor(500);

      assertThatThrownBy(() -> context.putEvidence("fee", 1)).hasMessageContaining("75%");
      context.cluster.getNode(1).setMemoryModel(_ -> createLimit(90_000, 700_000));
      context.runFor(500);
      context.putEvidence("fee", 1);
    }
  }

  /** 1,000 facts grow by 36 KB with one key each, and by 170 KB with 20. */
  @Test
  void growthAfterARecoveryCountsEachKeyOfACommit() {
    try (TestCluster context = new TestCluster(1)) {
      Key[] inputs = createRateKeys("rate/", 20);
      IntStream.range(0, 1_000).forEach(index -> context.defineFact("quote/" + index, inputs));
      context.startWorker();
      context.runFor(20_000);

      context.cluster.getNode(1).setMemoryModel(_ -> createLimit(335_000, 700_000));
      context.runFor(500);

      assertThatThrownBy(() -> context.putEvidence("fee", 1)).hasMessageContaining("75%");
    }
  }

  @SeededTest
  void failureThatDoesNotFitIsRepeatedLater(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      context.putEvidence("rate", 2);
      setUsedPercent(context, 97);

      context.waitFor(
          worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      context.runFor(200);

      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      setUsedPercent(context, 50);
      context.waitFor(
          worker.sendResult(worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);
    }
  }

  /** A run takes the only slot for 0.1 s, and is due again 0.5 s after its deferral. */
  @Test
  void runsThatAreDeferredForMemoryDoNotStarveOtherRepairs() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      for (int index = 0; index < 30; index++) {
        context.defineFact("quote/" + index, Key.ofEvidence("rate"));
        worker.commitJob(worker.takeJob());
      }
      worker.setCapacity(1);
      setUsedPercent(context, 97);
      context.putEvidence("rate", 2);

      Set<String> startedKeys = new HashSet<>();
      for (int runCount = 0; runCount < 60; runCount++) {
        Job job = worker.takeJob();
        startedKeys.add(job.getKey());
        context.runFor(100);
        context.waitFor(worker.sendResult(job.createResultRequest(ResultKind.RESULT_KIND_FAIL)));
      }

      assertThat(startedKeys).hasSize(31);
    }
  }

  /** The smallest step between two cell sizes is 8 bytes. */
  @Test
  void resultThatGrowsWithinItsCellCommitsAtEveryLevel() {
    try (TestCluster context = new TestCluster(1)) {
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      for (int zeroCount = 0; zeroCount < 8; zeroCount++) {
        context.defineFact("quote/" + zeroCount, Key.ofEvidence("rate"));
        commitWithLeadingZeros(context, worker, worker.takeJob(), zeroCount);
      }
      context.putEvidence("rate", 1);
      List<Job> jobs = Stream.generate(worker::takeJob).limit(8).toList();
      setUsedPercent(context, 97);

      List<Outcome> outcomes = new ArrayList<>();
      for (Job job : jobs) {
        int zeroCount = Integer.parseInt(job.getKey().substring("quote/".length()));
        outcomes.add(commitWithLeadingZeros(context, worker, job, zeroCount + 2));
      }

      assertThat(outcomes).containsOnly(Outcome.OUTCOME_ACCEPTED, Outcome.OUTCOME_LIMIT_EXCEEDED);
    }
  }

  private static Outcome commitWithLeadingZeros(
      TestCluster context, ManualWorker worker, Job job, int zeroCount) {
    WorkRequest.Builder request = job.createResultRequest(job.runProgram(), false).toBuilder();
    var result = request.getResultsBuilder(0).getResultsBuilder(0);
    String value = "0".repeat(20 + zeroCount) + result.getValue().toStringUtf8();
    result.setValue(ByteString.copyFromUtf8(value.substring(value.length() - 20 - zeroCount)));
    return context.waitFor(worker.sendResult(request.build()));
  }

  @Test
  void failedRunsAddNoPostingsForTheKeysOfTheirCommits() {
    try (TestCluster context = new TestCluster(1)) {
      Program program =
          new Program(
              TestCluster.FUNCTION,
              List.of(new Program.FailIf(Key.ofEvidence("rate"), 13)),
              1_000,
              0);
      List<String> keys = IntStream.range(0, 10_000).mapToObj(index -> "quote/" + index).toList();
      keys.forEach(key -> context.defineFact(key, program));
      context.startWorker();
      context.runFor(20_000);
      long indexBytes = measureIndexBytes(context);
      assertThat(indexBytes).isPositive();

      context.putEvidence("rate", 13);
      context.runFor(5_000);

      context.waitForStatus(keys.getLast(), FactStatus.FACT_STATUS_FAILED);
      assertThat(measureIndexBytes(context)).isEqualTo(indexBytes);
    }
  }

  @Test
  void resultIsDelayedDuringACompactionAndFailsIfTheShortageOutlastsIt() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      List<String> keys = IntStream.range(0, 10_000).mapToObj(index -> "fee/" + index).toList();
      keys.forEach(key -> context.defineFact(key, new Program("missing", List.of(), 10, 0)));
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      keys.forEach(context::deleteFact);
      setUsedPercent(context, 95);

      assertThat(sendLargeResult(context, worker)).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
      assertThat(context.lookupFact(0, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);

      worker.close();
      context.runFor(12_000);
      assertThat(sendLargeResult(context, new ManualWorker(context, SHARD_LEADER)))
          .isEqualTo(Outcome.OUTCOME_LIMIT_EXCEEDED);
    }
  }

  private static Outcome sendLargeResult(TestCluster context, ManualWorker worker) {
    WorkRequest.Builder request =
        worker.takeJob().createResultRequest(ResultKind.RESULT_KIND_COMMIT).toBuilder();
    request
        .getResultsBuilder(0)
        .getResultsBuilder(0)
        .setValue(ByteString.copyFromUtf8("0".repeat(10_000)));
    return context.waitFor(worker.sendResult(request.build()));
  }

  /** The leader also indexes the runs of its tasks, until they leave the window. */
  private static long measureIndexBytes(TestCluster context) {
    return context.getStatus((SHARD_LEADER + 1) % 3).getShards(0).getIndexBytes();
  }

  private static void setUsedPercent(TestCluster context, int percent) {
    context
        .cluster
        .getNode(1)
        .setMemoryModel(_ -> createLimit(LIMIT_BYTES * percent / 100, LIMIT_BYTES));
    context.runFor(500);
  }

  static List<MemoryLimit> createLimit(long usedBytes, long limitBytes) {
    return List.of(
        MemoryLimit.newBuilder()
            .setKind(MemoryLimit.Kind.KIND_TOTAL)
            .setUsedBytes(usedBytes)
            .setLimitBytes(limitBytes)
            .build());
  }
}
