package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** A node whose copies of the layout are damaged. */
class DamagedLayoutTest {
  @ConcurrentTest
  void nodeRejoinsWithoutARecoveryFlag(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      LocalCluster processes = cluster.getProcesses();
      LocalNode node = processes.getNode(2);
      cluster.getClient().put("rate", encodeNumber(1));
      for (LocalNode member : processes.getNodes()) {
        waitUntil("the layout is saved", () -> Files.exists(resolveFile(member, "layout.copy")));
      }

      processes.getNodes().forEach(LocalNode::kill);
      damageFile(resolveFile(node, "layout"));
      for (LocalNode member : processes.getNodes()) {
        member.restart();
      }
      processes.waitUntilReady(TIMEOUT);
      assertThat(Files.readString(node.getLogFile())).contains("layout, whose checksum is wrong");

      node.kill();
      damageFile(resolveFile(node, "layout"));
      damageFile(resolveFile(node, "layout.copy"));
      node.restart();
      processes.waitUntilReady(TIMEOUT);

      assertThat(Files.readString(node.getLogFile())).contains("layout.copy, whose checksum");
      assertThat(cluster.getPinnedClients().get(2).get("rate").getValue())
          .isEqualTo(encodeNumber(1));
    }
  }

  @ConcurrentTest
  void allNodesRestartAfterOneHasLostBothFiles(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      LocalCluster processes = cluster.getProcesses();
      LocalNode node = processes.getNode(2);
      cluster.getClient().put("rate", encodeNumber(1));
      long version = cluster.getClient().get("rate").getVersion();
      for (LocalNode member : processes.getNodes()) {
        waitUntil("the layout is saved", () -> Files.exists(resolveFile(member, "layout.copy")));
      }
      processes.getNodes().forEach(LocalNode::kill);
      damageFile(resolveFile(node, "layout"));
      damageFile(resolveFile(node, "layout.copy"));
      for (LocalNode member : processes.getNodes()) {
        member.restart();
      }

      processes.waitUntilReady(TIMEOUT);
      assertThat(cluster.getPinnedClients().get(2).get("rate").getVersion()).isEqualTo(version);
    }
  }

  private static Path resolveFile(LocalNode node, String name) {
    return node.getDataDirectory().resolve(name);
  }

  private static void damageFile(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[0]++;
    Files.write(file, contents);
  }
}
