package dev.factd.systemtests.scenarios;

import dev.factd.client.FactdClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * One three-node cluster for all tests of a class. Each test uses its own keys and function names,
 * and injects no node fault.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedClusterTestBase {
  TestCluster cluster;
  FactdClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 3, "--shards", "6");
    client = cluster.getClient();
  }

  @AfterEach
  void assertNodesAreAlive() {
    cluster.assertNodesAreAlive();
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }
}
