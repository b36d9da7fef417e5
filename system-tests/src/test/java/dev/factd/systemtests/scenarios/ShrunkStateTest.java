package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** A start must not load deleted records beside the data that has taken their memory. */
class ShrunkStateTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[8_000]);

  @TempDir Path directory;

  @ConcurrentTest
  void deletesAndSplitsCauseSnapshots() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      FactdClient client = cluster.getClient();
      List<String> keys = createKeys("key/", 500);
      keys.forEach(key -> client.put(key, VALUE));
      client.defineAll(
          keys.stream()
              .map(key -> createDefinition(key, "copy").toBuilder().setParameters(VALUE).build())
              .toList());
      List<String> rootFiles = TestCluster.listGroupFiles(node, 0, "snapshot");
      List<String> shardFiles = TestCluster.listGroupFiles(node, 1, "snapshot");

      keys.forEach(client::delete);
      client.splitShards(2);

      waitUntil(
          "the root group and the parent have new snapshots",
          () ->
              !TestCluster.listGroupFiles(node, 0, "snapshot").equals(rootFiles)
                  && !TestCluster.listGroupFiles(node, 1, "snapshot").equals(shardFiles));
      assertThat(client.get(keys.getFirst()).getVersion()).isZero();
    }
  }
}
