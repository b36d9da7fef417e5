package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.MessageRecorder.recordMessages;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.CycleProbe;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that grows faster than its cause, as the messages between nodes show it. */
class RedundantWorkTest {
  private static final int WAITING_FACT_COUNT = 1_000;
  private static final int MAX_PROBE_KEY_COUNT = 128;

  @Test
  void fastExplainRunsOnce() {
    assertThat(countExplainRuns(500)).isOne();
  }

  @Test
  void slowExplainRunsOnce() {
    long runCount = countExplainRuns(1_500);

    assertThat(runCount).isOne();
  }

  @Test
  void cycleProbesOfShortChainsAreSmall() {
    assertThat(measureLongestProbe(50)).isBetween(2, MAX_PROBE_KEY_COUNT);
  }

  @Test
  void cycleProbesOfADeepChainAreSmall() {
    int keyCount = measureLongestProbe(WAITING_FACT_COUNT);

    assertThat(keyCount).isLessThanOrEqualTo(MAX_PROBE_KEY_COUNT);
  }

  @Test
  void failureOfALongCycleHasItsLength() {
    TestCluster context = startCluster();
    for (int index = 0; index < 150; index++) {
      context.defineFact("link/" + index, Key.ofFact("link/" + (index + 1) % 150));
    }
    context.startWorker();

    assertThat(context.waitForStatus("link/0", FactStatus.FACT_STATUS_FAILED).getMessage())
        .contains("dependency cycle: link/", "(150 facts)");
  }

  private static void recordProbes(TestCluster context, Consumer<CycleProbe> listener) {
    recordMessages(context, message -> message.getShardMessage().getProbesList().forEach(listener));
  }

  /** The reply takes {@code delayMillis}, as that of a wide fact does. */
  private static long countExplainRuns(long delayMillis) {
    TestCluster context = startCluster();
    String key = context.findKey("total", 0);
    context.defineFact(key);
    int leaderId = context.getStatus(0).getTopology().getShards(0).getLeader();
    AtomicLong runCount = new AtomicLong();
    recordMessages(
        context,
        message -> {
          if (message.getShardReply().hasExplain()) {
            runCount.incrementAndGet();
          }
        });
    context.cluster.getNode(leaderId).getShardLoop(0).pause(delayMillis * MILLISECOND);

    context.waitFor(
        context
            .getApi((leaderId + 1) % 3)
            .explain(ExplainRequest.newBuilder().setKey(key).build()));
    context.runFor(3_000);
    return runCount.get();
  }

  /**
   * Returns the most keys in one probe, while chains of {@code depth} wait for their first facts.
   */
  private static int measureLongestProbe(int depth) {
    TestCluster context = startCluster();
    AtomicInteger maxKeyCount = new AtomicInteger();
    recordProbes(context, probe -> maxKeyCount.accumulateAndGet(probe.getPathCount(), Math::max));
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (int index = 0; index < WAITING_FACT_COUNT; index++) {
      Key input = Key.ofFact(index % depth == 0 ? "undefined" : "link/" + (index - 1));
      Definition definition =
          context.catalog.createDefinition(
              "link/" + index, TestCluster.createProgram(1_000, 1, input), List.of());
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    context.callWithRetries(api -> api.define(request.build()));
    context.startWorker();
    context.runFor(3_000);
    return maxKeyCount.get();
  }

  private static TestCluster startCluster() {
    TestCluster context = TestCluster.startWithShardOnEachNode(1, 3);
    IntStream.range(0, 3).forEach(context::waitUntilReady);
    return context;
  }
}
