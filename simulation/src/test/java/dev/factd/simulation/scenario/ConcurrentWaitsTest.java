package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Waits whose dependents together exceed what a shard keeps for them. */
class ConcurrentWaitsTest {
  private static final int FACT_COUNT = 2_500;
  private static final int WRITE_COUNT = 80;

  @Test
  void largeWaitsTakeTurnsAndAllEnd() {
    try (TestCluster context = new TestCluster(1)) {
      context.startWorker();
      IntStream.range(0, FACT_COUNT)
          .forEach(index -> context.defineFact("quote/" + index, Key.ofEvidence("rate")));
      context.runFor(10_000);
      context.functionVersions.put(TestCluster.FUNCTION, 2);
      context.runFor(1_000);
      List<Long> revisions =
          IntStream.range(0, WRITE_COUNT)
              .mapToObj(value -> context.putEvidence("rate", value).getRevision())
              .toList();
      context.runFor(1_000);

      assertThat(waitForAll(context, revisions, 0))
          .anyMatch(RepairProgress::getIsScanning)
          .allMatch(progress -> progress.getIsScanning() || progress.getStaleCount() == FACT_COUNT);
      assertThat(waitForAll(context, revisions, 200))
          .allMatch(progress -> !progress.getIsDone() && progress.getStaleCount() == FACT_COUNT);
      long unrelatedRevision = context.putEvidence("other", 1).getRevision();
      assertThat(Inspections.waitForRepairs(context, unrelatedRevision, 100).getIsDone()).isTrue();

      context.functionVersions.put(TestCluster.FUNCTION, 1);
      context.runFor(10_000);
      assertThat(waitForAll(context, revisions, 5_000)).allMatch(RepairProgress::getIsDone);
    }
  }

  private static List<RepairProgress> waitForAll(
      TestCluster context, List<Long> revisions, int waitMillis) {
    WaitForRepairsRequest.Builder request =
        WaitForRepairsRequest.newBuilder().setWaitMs(waitMillis);
    List<CompletableFuture<RepairProgress>> waits =
        revisions.stream()
            .map(revision -> request.setRevision(revision).build())
            .map(built -> context.getApi(0).waitForRepairs(built, Cancellation.NONE))
            .toList();
    return waits.stream().map(context::waitFor).toList();
  }
}
