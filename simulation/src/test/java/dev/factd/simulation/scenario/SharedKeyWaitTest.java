package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Waits that follow a write to many keys with the same dependents. */
class SharedKeyWaitTest {
  private static final int RATE_COUNT = 1_000;
  private static final int QUOTE_COUNT = 1_000;
  private static final long TASK_DURATION_NANOS = 2_000_000;

  @Test
  void writeToManySharedKeysDoesNotDelayAnUnrelatedWait() {
    try (TestCluster context = new TestCluster(1)) {
      List<String> rateKeys = IntStream.range(0, RATE_COUNT).mapToObj(i -> "rate/" + i).toList();
      putRates(context, rateKeys, 1);
      context.defineFact("rates", rateKeys.stream().map(Key::ofEvidence).toArray(Key[]::new));
      context.startWorker();
      for (int index = 0; index < QUOTE_COUNT; index++) {
        context.defineFact("quote/" + index, Key.ofFact("rates"));
        context.waitUntilValid("quote/" + index);
      }
      // No worker has this version, so the shard loop runs no repairs.
      context.functionVersions.put(TestCluster.FUNCTION, 99);
      context.runFor(1_000);
      context.cluster.getNode(SHARD_LEADER).getShardLoop(0).setTaskDuration(TASK_DURATION_NANOS);
      putRates(context, rateKeys.subList(0, 1), 2);
      assertThat(waitForUnrelatedWrite(context, 1).getIsDone()).isTrue();

      putRates(context, rateKeys, 3);
      RepairProgress progress = waitForUnrelatedWrite(context, 2);

      assertThat(progress.getIsScanning()).isFalse();
      assertThat(progress.getIsDone()).isTrue();
    }
  }

  private static RepairProgress waitForUnrelatedWrite(TestCluster context, long value) {
    return waitForRepairs(context, context.putEvidence("other", value).getRevision(), 1_000);
  }

  private static void putRates(TestCluster context, List<String> keys, long value) {
    WriteRequest request =
        context.createWrite(Writer.createPut(keys.getFirst(), value)).toBuilder()
            .addAllChanges(keys.stream().skip(1).map(key -> Writer.createPut(key, value)).toList())
            .build();
    context.callWithRetries(api -> api.write(request));
  }
}
