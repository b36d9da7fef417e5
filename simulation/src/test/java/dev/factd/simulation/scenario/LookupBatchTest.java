package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Requests in which some keys are answered locally, and others are forwarded. */
class LookupBatchTest {
  private static final int NODE_ID = 1;

  /** Below, at and above the size of a chunk and the limit for early forwarding. */
  private static final List<Integer> KEY_COUNTS = List.of(3, 64, 65, 200);

  @SeededTest
  void eachKeyGetsItsOwnResultOnce(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      repairQuote(context);
      for (int keyCount : KEY_COUNTS) {
        assertThat(lookupStatuses(context, keyCount))
            .isEqualTo(
                IntStream.range(0, keyCount)
                    .mapToObj(index -> isDefined(index) ? FACT_STATUS_VALID : FACT_STATUS_NOT_FOUND)
                    .toList());
      }
    }
  }

  @SeededTest
  void failedBarrierDoesNotRefuseAForwardedKeyTwice(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      repairQuote(context);
      context.network.dropMessages(matchNode(NODE_ID));
      assertThat(lookupStatuses(context, 6)).hasSize(6).containsOnly(FACT_STATUS_REFUSED);
    }
  }

  private static void repairQuote(TestCluster context) {
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(100);
  }

  private static boolean isDefined(int index) {
    return index % 3 == 1;
  }

  /** Returns the statuses in key order, after any duplicate result would have arrived. */
  private static List<FactStatus> lookupStatuses(TestCluster context, int keyCount) {
    LookupRequest.Builder request = LookupRequest.newBuilder().setFirstId(1000);
    for (int index = 0; index < keyCount; index++) {
      request.addKeys(isDefined(index) ? "quote" : "undefined/" + index);
    }
    List<LookupResult> results = new ArrayList<>();
    context
        .getApi(NODE_ID)
        .lookup(
            request.build(),
            context.cluster.getNode(NODE_ID).getConnectionLoop(),
            Cancellation.NONE,
            response -> results.addAll(response.getResultsList()));
    context.runFor(4000);
    results.sort(Comparator.comparingLong(LookupResult::getId));
    return results.stream().map(LookupResult::getStatus).toList();
  }
}
