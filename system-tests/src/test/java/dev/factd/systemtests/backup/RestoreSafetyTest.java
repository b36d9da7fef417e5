package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.runRestore;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.testsupport.OpenBugException;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore neither serves beside its original nor repeats a version. */
class RestoreSafetyTest {
  private static final long MIN_BASE_VERSION = 8_000_000_000_000_000L;

  @TempDir private Path directory;
  @AutoClose private PortReservation ports;
  @AutoClose private LocalCluster original;
  private Path backup;
  private Path outputDirectory;
  private String nodes;

  @BeforeEach
  void backUpOriginal() throws Exception {
    ports = PortReservation.reserveAny(1);
    nodes = LocalCluster.formatNodeAddresses(ports.getBasePort(), 1);
    backup = directory.resolve("backup");
    outputDirectory = directory.resolve("restored");
    original =
        startCluster(
            LocalCluster.builder(directory.resolve("original"))
                .setNodeCount(1)
                .addServerArguments("--shards=1"));
    createBackup(original, backup);
  }

  @Test
  void onlyASeparateCopyIsRestoredBesideTheRunningOriginal() throws Exception {
    assertThat(runRestore(backup, outputDirectory, nodes).assertStatus(1).error())
        .contains(original.getNode(0).getEndpoint(), "--separate-copy");
    assertThat(outputDirectory).doesNotExist();

    String[] flags = {"--separate-copy", "--min-base-version=" + MIN_BASE_VERSION};
    try (LocalCluster copy =
        restoreCluster(backup, outputDirectory, ports.getBasePort(), 1, flags)) {
      assertThat(readClusterUid(copy)).isNotEqualTo(readClusterUid(original));
      assertThat(commitFact(copy).getMin()).isGreaterThan(MIN_BASE_VERSION);
    }
  }

  /** The minimum stands for a clock that was ahead at the first restore. */
  @Test
  @ExpectedToFail(
      value = "a backup does not know the versions of an earlier restore",
      withExceptions = OpenBugException.class)
  void restoreAfterTheClockHasGoneBackLowersNoVersion() throws Exception {
    original.close();
    long earlierVersion;
    try (LocalCluster first =
        restoreCluster(
            backup,
            outputDirectory,
            ports.getBasePort(),
            1,
            "--min-base-version=" + MIN_BASE_VERSION)) {
      earlierVersion = commitFact(first).getMax();
    }

    try (LocalCluster second =
        restoreCluster(backup, directory.resolve("second"), ports.getBasePort(), 1)) {
      long version = commitFact(second).getMin();
      assertBugIsFixed(() -> assertThat(version).isGreaterThan(earlierVersion));
    }
  }

  @Test
  void keptCopyOfTheOutputRepeatsNoVersion() throws Exception {
    original.close();
    String clusterId =
        runRestore(backup, outputDirectory, nodes)
            .assertStatus(0)
            .parseJson()
            .get("cluster_id")
            .asText();
    Path keptCopy = directory.resolve("kept");
    FileUtils.copyDirectory(outputDirectory.toFile(), keptCopy.toFile());

    long highestVersion = 0;
    for (Path output : List.of(outputDirectory, keptCopy)) {
      try (LocalCluster cluster =
          startCluster(
              LocalCluster.builder(output)
                  .setNodeCount(1)
                  .setBasePort(ports.getBasePort())
                  .addServerArguments("--cluster-id", clusterId))) {
        LongSummaryStatistics versions = commitFact(cluster);
        assertThat(versions.getMin()).isGreaterThan(highestVersion);
        highestVersion = versions.getMax();
        assertRestoreIsRefusedThroughEndpoint(cluster.getNode(0).getEndpoint());
      }
    }
  }

  /** Neither the backup nor the new nodes have the address {@code endpoint}. */
  private void assertRestoreIsRefusedThroughEndpoint(String endpoint) throws IOException {
    try (PortReservation otherPorts = PortReservation.reserveAny(1)) {
      String otherNodes = LocalCluster.formatNodeAddresses(otherPorts.getBasePort(), 1);
      assertThat(
              runRestore(backup, directory.resolve("other"), otherNodes, "--endpoints=" + endpoint)
                  .assertStatus(1)
                  .error())
          .contains("still runs (at " + endpoint);
    }
  }

  private static long readClusterUid(LocalCluster cluster) {
    try (FactdClient client = FactdClient.connect(createOptions(cluster))) {
      return client.getTopology().getClusterUid();
    }
  }

  /** Returns the range of a new revision, fact version and token term. */
  private static LongSummaryStatistics commitFact(LocalCluster cluster) {
    try (FactdClient client = FactdClient.connect(createOptions(cluster));
        Worker _ =
            Worker.builder(createOptions(cluster)).register("one", _ -> toBytes(1)).start()) {
      long revision = client.put("rate", toBytes(1)).getRevision();
      Backups.defineFacts(client, List.of("fact"), "one");
      long version = Backups.waitUntilValid(client, List.of("fact")).getFirst().getVersion();
      long term = client.explain("fact").getToken().getTerm();
      return LongStream.of(revision, version, term).summaryStatistics();
    }
  }
}
