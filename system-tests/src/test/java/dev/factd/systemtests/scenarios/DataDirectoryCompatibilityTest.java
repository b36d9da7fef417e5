package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.ARCHIVE_FILE;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.CONTENT_FILE;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.DEPENDENT_COUNT;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.DISABLE_SWEEP_FLAG;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.SECTIONS;
import static dev.factd.systemtests.scenarios.DataDirectoryWriterMain.WIDE_INPUT_COUNT;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.LookupResult;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every version must open the data directories that {@link DataDirectoryWriterMain} wrote with
 * earlier ones. If this test fails, fix the server: a stored fixture never changes.
 */
class DataDirectoryCompatibilityTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"release-0.1.0", "release-0.2.0", "release-0.3.0", "release-0.4.0"})
  void nodeServesAndRepairsStoredContent(String fixtureName) throws Exception {
    Path fixture =
        Path.of(Resources.getResource(DataDirectoryCompatibilityTest.class, fixtureName).toURI());
    extractArchive(fixture.resolve(ARCHIVE_FILE), directory.resolve("node-0"));
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .addServerArguments(DISABLE_SWEEP_FLAG)
            .start()) {
      cluster.waitUntilReady(TIMEOUT);
      // The stored layout has the port of the run that wrote it, so discovery must be off.
      ClientOptions options =
          ClientOptions.of(cluster.getEndpoints()).withPinned(true).withTimeout(TIMEOUT);
      try (FactdClient client = FactdClient.connect(options)) {
        assertThat(StoredContent.listContent(client))
            .containsExactlyElementsOf(Files.readAllLines(fixture.resolve(CONTENT_FILE)));
        for (String section : SECTIONS) {
          checkRepair(client, options, section);
        }
      }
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
