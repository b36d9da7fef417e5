package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.LookupResult;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Every node lacks CPU time, and so delays its barrier rounds, log entries and leases. */
class BatchIntervalTest {
  private static final int NODE_COUNT = 3;
  private static final List<String> KEYS =
      IntStream.range(0, 60).mapToObj(index -> "quote/" + index).toList();

  @SeededTest
  void lookupsThatShareDelayedRoundsSeeEveryEarlierWrite(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      KEYS.forEach(key -> context.defineFact(key, Key.ofEvidence("rate")));
      context.startWorker();
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        context.cluster.getNode(nodeId).setWakeupDelay(5_000_000);
      }
      List<Long> versions = lookUpVersions(context);

      for (int rate = 1; rate <= 5; rate++) {
        context.putEvidence("rate", rate);
        List<Long> newVersions = lookUpVersions(context);
        for (int index = 0; index < KEYS.size(); index++) {
          assertThat(newVersions.get(index)).isGreaterThan(versions.get(index));
        }
        versions = newVersions;
      }
    }
  }

  private static List<Long> lookUpVersions(TestCluster context) {
    List<CompletableFuture<LookupResult>> lookups = new ArrayList<>();
    for (int index = 0; index < KEYS.size(); index++) {
      lookups.add(context.startLookup(index % NODE_COUNT, KEYS.get(index), 30_000));
      context.runFor(index % 12 == 11 ? 1 : 0);
    }
    List<LookupResult> results = lookups.stream().map(context::waitFor).toList();
    assertThat(results).extracting(LookupResult::getStatus).containsOnly(FACT_STATUS_VALID);
    return results.stream().map(LookupResult::getVersion).toList();
  }
}
