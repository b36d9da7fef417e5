package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.runRestore;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.systemtests.backup.Backups.waitUntilValid;
import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Slots;
import dev.factd.server.backup.BackupDirectory;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.systemtests.cli.CommandResult;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages backups, and combines the files of several to get captures that are far apart in time.
 * The cluster has a chain of facts: rate, then SOURCE in shard 0, then COPY and TOP in shard 1.
 */
class BackupFilesTest {
  private static final String SOURCE = findKey("source", 0);
  private static final String COPY = findKey("copy", 1);
  private static final String TOP = findKey("top", 1);
  private static final List<String> KEYS = List.of(SOURCE, COPY, TOP);

  @TempDir private static Path backups;
  @TempDir private Path directory;
  @AutoClose private PortReservation ports;
  private Path backup;
  private String nodes;

  @BeforeAll
  static void createBackups() throws Exception {
    LocalCluster.Builder builder =
        LocalCluster.builder(backups.resolve("cluster"))
            .setNodeCount(1)
            .addServerArguments("--shards=2", "--sweep-interval-ms=50");
    try (LocalCluster cluster = startCluster(builder);
        FactdClient client = FactdClient.connect(createOptions(cluster))) {
      client.subscribe("audit\u001b[2J", "");
      try (Worker _ = startWorker(cluster)) {
        client.put("rate", toBytes(1));
        defineFacts(client, KEYS, "chain");
        waitUntilValid(client, KEYS);
        createBackup(cluster, backups.resolve("rate-1"));
        client.put("rate", toBytes(2));
        waitUntilValid(client, KEYS);
        createBackup(cluster, backups.resolve("rate-2"));
      }
      client.put("rate", toBytes(1));
      createBackup(cluster, backups.resolve("rate-1-again"));
      client.delete("rate");
      await().atMost(TIMEOUT).until(() -> client.getNodeStatus().getTombstoneCount() == 0);
      createBackup(cluster, backups.resolve("swept"));
      assertThat(cluster.getNode(0).getDataDirectory().resolve("scratch")).isEmptyDirectory();
    }
  }

  @BeforeEach
  void reservePorts() throws IOException {
    ports = PortReservation.reserveAny(1);
    nodes = LocalCluster.formatNodeAddresses(ports.getBasePort(), 1);
  }

  @BeforeEach
  void copyBackup() throws IOException {
    backup = directory.resolve("backup");
    FileUtils.copyDirectory(backups.resolve("rate-1").toFile(), backup.toFile());
  }

  private static String findKey(String prefix, int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(key -> Slots.getShard(toBytes(key).toByteArray(), 2) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static Worker startWorker(LocalCluster cluster) {
    return Worker.builder(createOptions(cluster))
        .register(
            "chain",
            context ->
                context.getKey().equals(SOURCE)
                    ? context.readEvidence("rate").orElseThrow()
                    : context.readFact(KEYS.get(KEYS.indexOf(context.getKey()) - 1)))
        .start();
  }

  @Test
  void secondBackupIsRefusedWhileTheFirstHasTheDirectory() throws IOException {
    Path target = directory.resolve("shared");
    try (var _ = new BackupDirectory(target).createEmpty()) {
      assertThatThrownBy(() -> new BackupDirectory(target).createEmpty())
          .hasMessageContaining("another backup is writing");
    }
    assertThat(target).isEmptyDirectory();
  }

  @Test
  void summaryEscapesTheControlCharactersOfASubscriptionName() {
    assertThat(runFactd("backup", "verify", backup.toString()).assertStatus(0).output())
        .containsIgnoringCase("audit\\u001b[2J");
  }

  @Test
  void intactBackupIsVerified() {
    assertThat(runFactd("backup", "verify", backup.toString()).assertStatus(0).output())
        .contains("1 evidence records, 3 facts in 2 shards (0 dangling)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"root.zst", "shard-1.zst", "manifest.json"})
  void damagedOrMissingFileIsNamed(String name) throws IOException {
    Path file = backup.resolve(name);
    byte[] original = Files.readAllBytes(file);
    Files.write(file, flipBit(original, name.endsWith(".zst") ? original.length / 2 : 0));
    assertIsRefused(name + " is damaged");
    Files.write(file, Arrays.copyOf(original, original.length - 1));
    assertIsRefused(name + " is damaged");
    Files.write(file, new byte[0]);
    assertIsRefused(name + " is damaged");
    Files.delete(file);
    assertIsRefused(name);
  }

  @Test
  void damageBeforeTheManifestIsWrittenIsDetected() throws IOException {
    Path file = backup.resolve("shard-0.zst");
    byte[] original = Files.readAllBytes(file);
    Files.write(file, flipBit(original, original.length / 2));
    assertThatThrownBy(() -> new BackupDirectory(backup).completeBackup(2, Instant.now(), false))
        .hasMessageContaining("shard-0.zst is damaged");
  }

  @Test
  void newerFormatVersionIsRefused() throws IOException {
    Files.writeString(backup.resolve("manifest.json"), "{\"format_version\": 99}");
    assertIsRefused("has format version 99");
  }

  @Test
  void restoreKeepsAnExistingDataDirectory() throws IOException {
    Path file = Files.createDirectories(directory.resolve("data/node-0")).resolve("layout");
    Files.writeString(file, "existing");
    assertThat(runRestore(backup, directory.resolve("data"), nodes).assertStatus(1).error())
        .contains("node-0 exists and is not an empty directory");
    assertThat(file).hasContent("existing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--replicas=2", "--replicas=3"})
  void restoreWithAnInvalidOptionWritesNothing(String option) {
    assertThat(runRestore(backup, directory.resolve("data"), nodes, option).assertStatus(2).error())
        .contains(option.substring(0, option.indexOf('=')));
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @Test
  void restoreOfASecuredClusterStaysSecured() throws IOException {
    new BackupDirectory(backup).completeBackup(2, Instant.EPOCH, true);
    String clusterId =
        runRestore(backup, directory.resolve("data"), nodes)
            .assertStatus(0)
            .parseJson()
            .get("cluster_id")
            .asText();

    try (DataDirectory restored =
        DataDirectory.open(directory.resolve("data/node-0"), 0, clusterId)) {
      assertThatThrownBy(restored::checkIsNotSecured).hasMessageContaining("--security-directory");
    }
  }

  @Test
  void restoreRefusesAClockThatIsBehindTheBackup() throws IOException {
    new BackupDirectory(backup).completeBackup(2, Instant.now().plus(Duration.ofDays(1)), false);
    assertThat(runRestore(backup, directory.resolve("data"), nodes).assertStatus(1).error())
        .contains("is behind the backup");
  }

  @Test
  void evidenceOlderThanAFactIsInconsistent() {
    assertThatThrownBy(() -> combineBackups("rate-1", "rate-2", "rate-1"))
        .hasMessageContaining("shard 1 reflects revision");
  }

  @Test
  void shardCapturedBeforeADroppedTombstoneIsInconsistent() {
    assertThatThrownBy(() -> combineBackups("rate-1", "swept", "swept"))
        .isInstanceOf(BackupDirectory.CaptureConflictException.class)
        .hasMessageContaining("shard 0 is swept through revision 0");
  }

  @Test
  void commitsThatReadALostVersionAreStale() throws Exception {
    try (LocalCluster cluster = restoreOneNode(combineBackups("rate-1", "rate-2", "rate-2"));
        FactdClient client = FactdClient.connect(createOptions(cluster))) {
      assertThat(client.lookupAll(KEYS))
          .extracting(LookupResult::getStatus)
          .containsOnly(FactStatus.FACT_STATUS_STALE);
    }
  }

  /** SOURCE recomputes to its captured value 1, but COPY holds the value 2 of a lost version. */
  @Test
  void earlyCutoffKeepsNoValueOfALostVersion() throws Exception {
    try (LocalCluster cluster = restoreOneNode(combineBackups("rate-1", "rate-2", "rate-1-again"));
        FactdClient client = FactdClient.connect(createOptions(cluster));
        Worker _ = startWorker(cluster)) {
      assertThat(waitUntilValid(client, KEYS))
          .extracting(LookupResult::getValue)
          .containsOnly(toBytes(1));
    }
  }

  @Test
  void backupRequiresTheAdminToken() throws Exception {
    Path credentials = directory.resolve("credentials");
    int basePort = ports.getBasePort();
    String nodes = LocalCluster.formatNodeAddresses(basePort, 1);
    runFactd("credentials", "generate", "--directory=" + credentials, "--nodes=" + nodes)
        .assertStatus(0);
    try (LocalCluster cluster =
        startCluster(
            LocalCluster.builder(directory.resolve("cluster"))
                .setNodeCount(1)
                .setBasePort(basePort)
                .setCredentialsDirectory(credentials))) {
      CommandResult refusal = createBackupAs("reader", cluster, credentials);
      assertThat(refusal.exitStatus()).isNotZero();
      assertThat(refusal.error()).contains("PERMISSION_DENIED");
      createBackupAs("admin", cluster, credentials).assertStatus(0);
      assertThat(createBackupAs("admin", cluster, credentials).assertStatus(1).error())
          .contains("is not an empty directory");
    }
  }

  private CommandResult createBackupAs(String role, LocalCluster cluster, Path credentials) {
    return runFactd(
        "backup",
        "create",
        directory.resolve("secured-backup").toString(),
        "--endpoints=" + cluster.getNode(0).getEndpoint(),
        "--timeout=2m",
        "--ca-file=" + credentials.resolve("ca.pem"),
        "--token-file=" + credentials.resolve(role + ".token"));
  }

  private Path combineBackups(String firstShard, String secondShard, String root)
      throws IOException {
    Path combined = Files.createDirectory(directory.resolve("combined"));
    Files.copy(backups.resolve(firstShard, "shard-0.zst"), combined.resolve("shard-0.zst"));
    Files.copy(backups.resolve(secondShard, "shard-1.zst"), combined.resolve("shard-1.zst"));
    Files.copy(backups.resolve(root, "root.zst"), combined.resolve("root.zst"));
    new BackupDirectory(combined).completeBackup(2, Instant.now(), false);
    return combined;
  }

  private LocalCluster restoreOneNode(Path source) throws Exception {
    return restoreCluster(source, directory.resolve("data"), ports.getBasePort(), 1);
  }

  private void assertIsRefused(String expectedMessage) {
    assertThat(runFactd("backup", "verify", backup.toString()).assertStatus(1).error())
        .contains(expectedMessage);
    assertThat(runRestore(backup, directory.resolve("data"), nodes).assertStatus(1).error())
        .contains(expectedMessage);
    assertThat(directory.resolve("data")).doesNotExist();
  }

  private static byte[] flipBit(byte[] original, int index) {
    byte[] damaged = original.clone();
    damaged[index] ^= 1;
    return damaged;
  }
}
