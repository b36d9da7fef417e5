package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.ARCHIVE_FILE;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.BACKUP_DIRECTORY;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.CONTENT_FILE;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.DEPENDENT_COUNT;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.DISABLE_SWEEP_FLAG;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.ROLLOUT_FACT_COUNT;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.SECTIONS;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.WIDE_INPUT_COUNT;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.RolloutState;
import dev.factd.server.backup.BackupDirectory;
import dev.factd.server.backup.Restorer;
import dev.factd.server.config.NodeInfoConverter;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every version must open the data directories and backups that {@link DataDirectoryWriterMain}
 * wrote with earlier ones. If this test fails, fix the server: a stored fixture never changes.
 */
class DataDirectoryCompatibilityTest {
  /** Later than every fixture, whatever the clock of this host says. */
  private static final Instant RESTORE_TIME = Instant.parse("2100-01-01T00:00:00Z");

  /** Earlier than the deadline of every expiring record in a fixture. */
  private static final Instant NODE_TIME = Instant.parse("2027-01-11T00:00:00Z");

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "release-0.1.0",
        "release-0.2.0",
        "release-0.3.0",
        "release-0.4.0",
        "release-0.5.0",
        "release-0.6.0",
        "release-0.7.0"
      })
  void nodeServesAndRepairsStoredContent(String fixtureName) throws Exception {
    Path fixture = findFixture(fixtureName);
    extractArchive(fixture.resolve(ARCHIVE_FILE), directory.resolve("node-0"));
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .addJvmOptions(formatClockOption(NODE_TIME))
            .addServerArguments(DISABLE_SWEEP_FLAG)
            .start()) {
      cluster.waitUntilReady(TIMEOUT);
      // The stored layout has the port of the run that wrote it, so discovery must be off.
      ClientOptions options =
          ClientOptions.of(cluster.getEndpoints()).withPinned(true).withTimeout(TIMEOUT);
      try (FactdClient client = FactdClient.connect(options)) {
        assertThat(StoredContent.listContent(client))
            .containsExactlyElementsOf(Files.readAllLines(fixture.resolve(CONTENT_FILE)));
        checkRepairs(client, options, fixture);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"release-0.5.0", "release-0.6.0", "release-0.7.0"})
  void restoredNodeServesAndRepairsStoredBackup(String fixtureName) throws Exception {
    Path fixture = findFixture(fixtureName);
    runRestoredNode(fixture, NODE_TIME, options -> checkRestoredContent(options, fixture));
  }

  @Test
  void restoreExpiresTheRecordsThatFellDueInTheBackup() throws Exception {
    runRestoredNode(
        findFixture("release-0.6.0"),
        NODE_TIME.plus(Duration.ofDays(30)),
        options -> {
          try (FactdClient client = FactdClient.connect(options)) {
            assertThat(StoredContent.listRecords(client))
                .isNotEmpty()
                .noneMatch(line -> line.endsWith(" expires"));
          }
        });
  }

  private void runRestoredNode(
      Path fixture, Instant nodeTime, ThrowingConsumer<ClientOptions> check) throws Exception {
    try (PortReservation ports = PortReservation.reserveAny(1)) {
      NodeInfo node =
          new NodeInfoConverter().convert(LocalCluster.formatNodeAddresses(ports.getBasePort(), 1));
      Restorer.Result result =
          new Restorer(directory, List.of(node), null)
              .skipProbe()
              .restoreBackup(new BackupDirectory(fixture.resolve(BACKUP_DIRECTORY)), RESTORE_TIME);
      assertThat(result.backup().subscriptionNames()).containsExactlyInAnyOrderElementsOf(SECTIONS);
      try (LocalCluster cluster =
          LocalCluster.builder(directory)
              .setNodeCount(1)
              .setBasePort(ports.getBasePort())
              .addJvmOptions(formatClockOption(nodeTime))
              .addServerArguments(DISABLE_SWEEP_FLAG, "--cluster-id=" + result.clusterId())
              .startAndWait(TIMEOUT)) {
        check.accept(ClientOptions.of(cluster.getEndpoints()).withTimeout(TIMEOUT));
      }
    }
  }

  private static String formatClockOption(Instant nodeTime) {
    return "-Dfactd.wallClockOffsetMs=" + (nodeTime.toEpochMilli() - System.currentTimeMillis());
  }

  private static void checkRestoredContent(ClientOptions options, Path fixture) throws IOException {
    try (FactdClient client = FactdClient.connect(options)) {
      assertThat(StoredContent.listRecords(client))
          .containsExactlyElementsOf(
              Files.readAllLines(fixture.resolve(CONTENT_FILE)).stream()
                  .filter(line -> line.matches("(evidence|fact|rollout) .*"))
                  .toList());
      checkRepairs(client, options, fixture);
    }
  }

  private static Path findFixture(String name) throws URISyntaxException {
    return Path.of(Resources.getResource(DataDirectoryCompatibilityTest.class, name).toURI());
  }

  private static void checkRepairs(FactdClient client, ClientOptions options, Path fixture) {
    boolean hasFormat4State = !fixture.getFileName().toString().matches("release-0\\.[1-5]\\.0");
    for (String section : SECTIONS) {
      checkRepair(client, options, section);
      if (hasFormat4State) {
        checkRolloutCompletes(client, options, section);
        checkFailedFactRecovers(client, options, section);
      }
    }
  }

  /** The rest of the rollout recomputes exactly the facts that had not moved. */
  private static void checkRolloutCompletes(
      FactdClient client, ClientOptions options, String section) {
    String function = section + "rollout";
    List<String> keys = createKeys("fact/" + function + "/", ROLLOUT_FACT_COUNT);
    List<LookupResult> storedResults = client.lookupAll(keys);
    assertThat(storedResults)
        .extracting(LookupResult::getValue)
        .containsOnly(encodeNumber(1), encodeNumber(2));
    try (Worker _ = DataDirectoryWriterMain.startRolloutWorker(options, section)) {
      waitUntil(
          "the worker has connected",
          () ->
              client.listFunctions().stream()
                  .anyMatch(
                      info -> info.getFunction().equals(function) && info.getWorkersCount() == 2));
      client.startRollout(function, 2, 100);
      assertThat(client.waitForRollout(function, TIMEOUT).getState())
          .isEqualTo(RolloutState.ROLLOUT_STATE_COMPLETE);
      for (int index = 0; index < keys.size(); index++) {
        LookupResult stored = storedResults.get(index);
        LookupResult result = client.lookup(keys.get(index));
        assertThat(result.getValue()).isEqualTo(encodeNumber(2));
        assertThat(result.getVersion() == stored.getVersion())
            .isEqualTo(stored.getValue().equals(encodeNumber(2)));
      }
    }
  }

  private static void checkFailedFactRecovers(
      FactdClient client, ClientOptions options, String section) {
    String key = "fact/" + section + "failed";
    assertThat(client.listDependents(section + "required"))
        .toIterable()
        .extracting(ListedFact::getKey)
        .containsExactly(key);
    client.put(section + "required", encodeNumber(5));
    try (Worker _ = DataDirectoryWriterMain.startFailingWorker(options, section)) {
      assertThat(client.lookup(key, LookupOptions.waitFor(TIMEOUT)).getValue())
          .isEqualTo(encodeNumber(5));
    }
  }

  /** Changes a key that the dependents reach only through a stored closure segment. */
  private static void checkRepair(FactdClient client, ClientOptions options, String section) {
    List<String> keys = createKeys("fact/" + section + "dependent/", DEPENDENT_COUNT);
    client.put(section + "w0", encodeNumber(101));
    List<LookupResult> staleResults = client.lookupAll(keys);
    assertThat(staleResults).extracting(LookupResult::getStatus).containsOnly(FACT_STATUS_STALE);
    try (Worker _ = DataDirectoryWriterMain.startWorker(options)) {
      for (int index = 0; index < keys.size(); index++) {
        LookupResult result = client.lookup(keys.get(index), LookupOptions.waitFor(TIMEOUT));
        assertThat(result.getStatus()).isEqualTo(FACT_STATUS_VALID);
        assertThat(result.getValue()).isEqualTo(encodeNumber(WIDE_INPUT_COUNT + 100));
        assertThat(result.getVersion()).isGreaterThan(staleResults.get(index).getVersion());
      }
    }
  }

  private static void extractArchive(Path archive, Path outputDirectory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, Path.of(outputDirectory.toString(), entry.toString()));
      }
    }
  }
}
