package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Result;
import dev.factd.protocol.WorkRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fact commits although its inputs are on another node, and exceed its leader's cache. */
class LargeInputTest {
  private static final int INPUT_COUNT = 48;
  private static final int VALUE_BYTES = 500_000;

  @ParameterizedTest
  @ValueSource(ints = {140, 400})
  void factWithLargeRemoteInputsCommitsAfterFewRuns(int delayMillis) {
    try (TestCluster context = new TestCluster(1, createSettings())) {
      List<String> inputKeys =
          IntStream.range(0, INPUT_COUNT)
              .mapToObj(index -> context.findKey("input" + index + "/", 1))
              .toList();
      inputKeys.forEach(context::defineFact);
      int inputNode = findLeader(context, 1);
      ManualWorker inputWorker = new ManualWorker(context, inputNode);
      inputKeys.forEach(_ -> commitLargeValue(context, inputWorker));
      String total = context.findKey("total", 0);
      context.defineFact(total, inputKeys.stream().map(Key::ofFact).toArray(Key[]::new));
      int totalNode = findLeader(context, 0);
      assertThat(totalNode).isNotEqualTo(inputNode);
      context.network.setSendDelay(inputNode, delayMillis * Scheduler.MILLISECOND);

      ManualWorker worker = new ManualWorker(context, totalNode);
      worker.readAllFactsAtOnce();
      long startNanos = context.scheduler.getTimeNanos();

      assertThat(worker.commitJob(worker.takeJob())).isEqualTo(Outcome.OUTCOME_ACCEPTED);
      assertThat(context.cluster.getHistory().getLeasedKeys())
          .filteredOn(total::equals)
          .hasSizeLessThanOrEqualTo(2);
      // A read gets five inputs in one round trip, and none is requested twice.
      assertThat((context.scheduler.getTimeNanos() - startNanos) / Scheduler.MILLISECOND)
          .isLessThan(INPUT_COUNT / 2L * delayMillis);
    }
  }

  /** Two nodes, each with the only replica of one shard. */
  private static ClusterSettings createSettings() {
    return new ClusterSettings(
        2,
        0,
        1,
        2,
        1,
        NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
        NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
        NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
        0,
        TestCluster.RAFT_SETTINGS);
  }

  private static int findLeader(TestCluster context, int shard) {
    return context.getStatus(0).getShardsList().stream()
            .anyMatch(status -> status.getShard() == shard && status.hasLeader())
        ? 0
        : 1;
  }

  /** Pads the result with leading zeros, which keeps its number. */
  private static void commitLargeValue(TestCluster context, ManualWorker worker) {
    Job job = worker.takeJob();
    WorkRequest.Builder request = job.createResultRequest(job.runProgram(), false).toBuilder();
    Result.Builder result = request.getResultsBuilder(0).getResultsBuilder(0);
    result.setValue(
        ByteString.copyFromUtf8("0".repeat(VALUE_BYTES) + result.getValue().toStringUtf8()));
    assertThat(context.waitFor(worker.sendResult(request.build())))
        .isEqualTo(Outcome.OUTCOME_ACCEPTED);
  }
}
