package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An overwritten write reports the reserved log index before the revision that has its keys. */
class OverwrittenWriteWaitTest {
  private static final int QUOTE_COUNT = 2_000;

  @Test
  void waitCoversTheDependentsThatTheShardHasYetToFind() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 0);
      context.startWorker();
      for (int index = 0; index < QUOTE_COUNT; index++) {
        context.defineFact("quote/" + index, Key.ofEvidence("rate"));
      }
      context.waitUntilValid("quote/" + (QUOTE_COUNT - 1));
      // No worker has this version, so all dependents stay STALE.
      context.functionVersions.put(TestCluster.FUNCTION, 99);
      context.runFor(1_000);
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .getShardLoop(0)
          .setTaskDuration(Scheduler.MILLISECOND);

      List<CompletableFuture<WriteResponse>> writes =
          IntStream.rangeClosed(1, 8).mapToObj(value -> startPut(context, value)).toList();
      WriteResponse overwritten = context.waitFor(writes.getFirst());
      RepairProgress progress = waitForRepairs(context, overwritten.getRevision(), 3_000);

      assertThat(overwritten.getIsRevisionReserved()).isTrue();
      assertThat(progress.getStaleCount()).isEqualTo(QUOTE_COUNT);
    }
  }

  private static CompletableFuture<WriteResponse> startPut(TestCluster context, int value) {
    WriteRequest request = context.createWrite(Writer.createPut("rate", value));
    return context.getApi(0).write(request);
  }
}
