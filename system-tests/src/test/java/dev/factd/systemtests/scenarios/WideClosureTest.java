package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fact reads an input whose closure exceeds the largest message between nodes. */
class WideClosureTest {
  @Test
  void closureAbove64MebibytesReachesANodeWithoutItsShard(@TempDir Path directory)
      throws Exception {
    // The closure of a part has 16,000 entries of 9 bytes, so that of the total has 69 MB.
    List<String> leafKeys = createKeys("{a}leaf/", 400);
    List<String> partKeys = createKeys("{a}part/", 480);
    FactFunction readLeafInputs =
        context ->
            encodeNumber(context.readEvidence(createKeys(context.getKey() + "/", 38)).size());
    try (TestCluster cluster = TestCluster.start(directory, 2, "--replicas=1", "--shards=2");
        Worker _ =
            cluster
                .buildWorker()
                .register("leaf", readLeafInputs)
                .register("part", context -> encodeNumber(context.readFacts(leafKeys).size()))
                .register("total", context -> encodeNumber(context.readFacts(partKeys).size()))
                .register("reader", context -> context.readFact("{a}total"))
                .start()) {
      FactdClient client = cluster.getClient();
      String readerKey =
          createKeys("reader/", 100).stream()
              .filter(key -> cluster.getShardLeader(key) != cluster.getShardLeader("{a}total"))
              .findFirst()
              .orElseThrow();
      client.defineAll(createDefinitions(leafKeys, "leaf"));
      client.defineAll(createDefinitions(partKeys, "part"));
      client.define(createDefinition("{a}total", "total"));
      client.define(createDefinition(readerKey, "reader"));

      cluster.waitForValue(readerKey, partKeys.size());

      client.setFunctionVersion("leaf", 2);
      assertThat(client.lookup(readerKey).getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }
}
