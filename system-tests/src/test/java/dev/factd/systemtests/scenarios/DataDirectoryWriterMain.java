package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readFactNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.systemtests.backup.Backups;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.FileUtils;

/**
 * Writes a data directory, its backup and its listing for {@link DataDirectoryCompatibilityTest}
 * into the directory in its first argument. Keys with "snapshot/" are stored in the snapshots, and
 * those with "log/" only in the logs. Add a fixture for each release, and never replace one:
 *
 * <pre>{@code
 * mvn -q -pl system-tests -am package dependency:build-classpath -DskipTests \
 *   -Dmdep.outputFile=target/classpath
 * cd system-tests
 * java -cp "target/test-classes:$(cat target/classpath)" \
 *   dev.factd.systemtests.scenarios.DataDirectoryWriterMain \
 *   src/test/resources/dev/factd/systemtests/scenarios/release-X.Y.Z
 * }</pre>
 *
 * <p>Then add its name to both methods of the test.
 */
final class DataDirectoryWriterMain {
  static final String ARCHIVE_FILE = "data-directory.zip";
  static final String BACKUP_DIRECTORY = "backup";
  static final String CONTENT_FILE = "content.txt";
  static final String DISABLE_SWEEP_FLAG = "--sweep-interval-ms=86400000";
  static final List<String> SECTIONS = List.of("snapshot/", "log/");

  /** Above 40, so that the closure of the fact "wide" is stored as a segment. */
  static final int WIDE_INPUT_COUNT = 50;

  static final int DEPENDENT_COUNT = 8;
  static final int ROLLOUT_FACT_COUNT = 16;

  private final TestCluster cluster;
  private final FactdClient client;
  private final LocalNode node;

  private DataDirectoryWriterMain(TestCluster cluster) {
    this.cluster = cluster;
    client = cluster.getClient();
    node = cluster.getProcesses().getNode(0);
  }

  public static void main(String[] arguments) throws Exception {
    Path outputDirectory = Files.createDirectory(Path.of(arguments[0]));
    Path clusterDirectory = Files.createTempDirectory("factd-fixture");
    try (TestCluster cluster = TestCluster.start(clusterDirectory, 1, "--shards=2")) {
      new DataDirectoryWriterMain(cluster).writeFixture(outputDirectory);
    } finally {
      FileUtils.deleteDirectory(clusterDirectory.toFile());
    }
  }

  /** The parameters of a fact list its inputs. Only version 2 of "sum" is offered. */
  static Worker startWorker(ClientOptions options) {
    return Worker.builder(options).register("sum", 2, DataDirectoryWriterMain::sumInputs).start();
  }

  /** Offers versions 1 and 2 of the section's rollout. A fact's value is that version. */
  static Worker startRolloutWorker(ClientOptions options, String section) {
    return Worker.builder(options)
        .register(section + "rollout", 1, _ -> encodeNumber(1))
        .register(section + "rollout", 2, _ -> encodeNumber(2))
        .start();
  }

  /** The function fails while the record {@code section + "required"} is absent. */
  static Worker startFailingWorker(ClientOptions options, String section) {
    return Worker.builder(options)
        .register(section + "failing", Fixtures.copyEvidence(section + "required"))
        .start();
  }

  private static ByteString sumInputs(FactContext context) {
    long sum = 0;
    for (String key : context.getParameters().toStringUtf8().split(",", -1)) {
      sum +=
          key.startsWith("fact/")
              ? readFactNumber(context, key)
              : context.readEvidence(key).map(Fixtures::decodeNumber).orElse(0L);
    }
    return encodeNumber(sum);
  }

  private void writeFixture(Path outputDirectory) throws Exception {
    restartNode("--sweep-interval-ms=100");
    writeSweptFact();
    writeWithdrawnFact();
    restartNode(DISABLE_SWEEP_FLAG);
    writeSection(SECTIONS.getFirst());
    splitShards(3);

    NodeStatus status = client.getNodeStatus();
    restartNode(DISABLE_SWEEP_FLAG, "--snapshot-log-bytes=1024");
    waitForSnapshot(0, status.getRoot().getAppliedIndex());
    for (ShardStatus shard : status.getShardsList()) {
      waitForSnapshot(shard.getShard() + 1, shard.getReplica().getAppliedIndex());
    }

    restartNode(DISABLE_SWEEP_FLAG);
    writeSection(SECTIONS.getLast());
    splitShards(4);
    commitInEveryShard();
    // The listing must not depend on what only this leader knows, such as a failure's message.
    restartNode(DISABLE_SWEEP_FLAG);
    Files.write(outputDirectory.resolve(CONTENT_FILE), StoredContent.listContent(client));
    Backups.createBackup(cluster.getProcesses(), outputDirectory.resolve(BACKUP_DIRECTORY));
    node.kill();
    writeArchive(outputDirectory.resolve(ARCHIVE_FILE));
  }

  /** Leaves a fact that is STALE only by a sweep's mark, because its tombstone is dropped. */
  private void writeSweptFact() {
    client.setFunctionVersion("sum", 2);
    client.put("swept", encodeNumber(7));
    // No later worker offers this function, so the fact stays STALE.
    try (Worker _ =
        cluster.buildWorker().register("retired", Fixtures.copyEvidence("swept")).start()) {
      client.define(Fixtures.createDefinition("fact/swept", "retired"));
      cluster.waitForValue("fact/swept", 7);
    }
    client.delete("swept");
    waitUntil("the tombstone is dropped", () -> client.getNodeStatus().getTombstoneCount() == 0);
  }

  private void writeWithdrawnFact() {
    client.put("withdrawn", encodeNumber(7));
    try (Worker _ =
        cluster.buildWorker().register("failing", Fixtures.copyEvidence("withdrawn")).start()) {
      client.define(Fixtures.createDefinition("fact/withdrawn", "failing"));
      long version = cluster.waitForValue("fact/withdrawn", 7);
      client.delete("withdrawn");
      waitUntil(
          "the fact is withdrawn", () -> client.lookup("fact/withdrawn").getVersion() > version);
    }
  }

  private void splitShards(int shardCount) {
    client.splitShards(shardCount);
    waitUntil("the split has ended", () -> client.getTopology().getShardsCount() == shardCount);
  }

  /** {@link StoredContent} needs a notice with each shard's last version. */
  private void commitInEveryShard() {
    try (Worker _ = startWorker(cluster.getOptions())) {
      createKeys("fact/split/", 16).forEach(key -> defineFact(key, 1, "log/w1"));
    }
  }

  private void writeSection(String section) {
    String prefix = "fact/" + section;
    List<String> wideKeys = createKeys(section + "w", WIDE_INPUT_COUNT);
    wideKeys.forEach(key -> client.put(key, encodeNumber(1)));
    client.put(section + "rate", encodeNumber(2));
    client.put(section + "removed", encodeNumber(3));
    // Stores a reserved log index.
    cluster.putUntilOverwritten(section + "overwritten");
    client.setHoldPolicy(section, Duration.ZERO);
    client.subscribe(
        SubscribeRequest.newBuilder()
            .setName(section)
            .setPrefix("fact/")
            .setIncludeValues(true)
            .build());
    // No later worker offers this function, so its facts stay STALE.
    String function = section + "sum";
    try (Worker _ = startWorker(cluster.getOptions());
        Worker _ =
            cluster.buildWorker().register(function, DataDirectoryWriterMain::sumInputs).start()) {
      try (NoticeConsumer _ = client.consume(section, _ -> {})) {
        defineFact(prefix + "acknowledged", 1, section + "w1");
        waitUntil("the notice is acknowledged", () -> getLagCount(section) == 0);
      }
      defineFact(prefix + "wide", WIDE_INPUT_COUNT, String.join(",", wideKeys));
      for (String key : createKeys(prefix + "dependent/", DEPENDENT_COUNT)) {
        defineFact(key, WIDE_INPUT_COUNT, prefix + "wide," + section + "absent");
      }
      client.define(createDefinition(prefix + "stale-by-put", function, section + "rate"));
      client.define(createDefinition(prefix + "stale-by-delete", function, section + "removed"));
      cluster.waitUntilValid(List.of(prefix + "stale-by-put", prefix + "stale-by-delete"));
      defineFact(prefix + "deleted", 1, section + "w1");
      client.deleteFact(prefix + "deleted");
      defineFact(prefix + "invalidated", 1, section + "w1");
      client.invalidate(prefix + "invalidated");
      cluster.waitForValue(prefix + "invalidated", 1);
      defineFact(prefix + "redefined", 1, section + "w1");
      client.redefine(
          createDefinition(prefix + "redefined", "sum", section + "w1," + section + "w2"));
      cluster.waitForValue(prefix + "redefined", 2);
    }
    client.define(Fixtures.createDefinition(prefix + "never-computed", "retired"));
    client.put(section + "rate", encodeNumber(20));
    client.delete(section + "removed");
    // The tests open the directory with a wall clock from before this deadline.
    client.put(section + "expiring", encodeNumber(4), Duration.ofDays(20));
    writePausedRollout(section);
    writeFailedRun(section);
  }

  private void writePausedRollout(String section) {
    String function = section + "rollout";
    List<String> keys = createKeys("fact/" + function + "/", ROLLOUT_FACT_COUNT);
    try (Worker _ = startRolloutWorker(cluster.getOptions(), section)) {
      client.defineAll(Fixtures.createDefinitions(keys, function));
      cluster.waitUntilValid(keys);
      client.startRollout(function, 2, 50);
      client.waitForRollout(function, Fixtures.TIMEOUT);
      client.pauseRollout(function);
      cluster.waitUntilValid(keys);
    }
  }

  /** Leaves a fact that has no commit, and depends on what its failed run has read. */
  private void writeFailedRun(String section) {
    String key = "fact/" + section + "failed";
    try (Worker _ = startFailingWorker(cluster.getOptions(), section)) {
      client.define(Fixtures.createDefinition(key, section + "failing"));
      waitUntil(
          "the fact is FAILED",
          () -> client.lookup(key).getStatus() == FactStatus.FACT_STATUS_FAILED);
    }
  }

  private long getLagCount(String subscription) {
    return cluster.getSubscriptionStatuses(subscription).stream()
        .mapToLong(SubscriptionStatus::getLagCount)
        .sum();
  }

  private void defineFact(String key, long expectedValue, String inputKeys) {
    client.define(createDefinition(key, "sum", inputKeys));
    cluster.waitForValue(key, expectedValue);
  }

  private static Definition createDefinition(String key, String function, String inputKeys) {
    return Fixtures.createDefinition(key, function).toBuilder()
        .setParameters(ByteString.copyFromUtf8(inputKeys))
        .build();
  }

  private void restartNode(String... flags) throws Exception {
    node.restart(flags);
    cluster.waitUntilBalanced();
  }

  private void waitForSnapshot(int groupId, long minimumIndex) {
    waitUntil(
        "group " + groupId + " has a snapshot through index " + minimumIndex,
        () ->
            TestCluster.listGroupFiles(node, groupId, "snapshot").stream()
                .filter(name -> name.endsWith(".snapshot"))
                .anyMatch(name -> Long.parseLong(name.replace(".snapshot", "")) >= minimumIndex));
  }

  private void writeArchive(Path archive) throws IOException {
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        output.putNextEntry(new ZipEntry(node.getDataDirectory().relativize(file).toString()));
        Files.copy(file, output);
      }
    }
  }
}
