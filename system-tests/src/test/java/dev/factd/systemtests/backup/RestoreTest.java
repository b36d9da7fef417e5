package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.systemtests.backup.Backups.waitUntilValid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.client.PermanentException;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Put;
import dev.factd.protocol.Slots;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.systemtests.cli.CommandResult;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores one backup twice, at the same addresses, while its clients keep running. */
class RestoreTest {
  private static final List<String> KEYS =
      IntStream.range(0, 1000).mapToObj(index -> "quote/" + index).toList();
  private static final String CLAIMED_KEY = "claimed";

  @TempDir private Path directory;
  @AutoClose private final PortReservation ports = PortReservation.reserveAny(3);

  private final Queue<Notice> notices = new ConcurrentLinkedQueue<>();

  // The highest values that any cluster has issued so far.
  private long highestRevision;
  private long highestVersion;
  private final long[] lastVersions = new long[KEYS.size()];

  RestoreTest() throws IOException {}

  @Test
  void restoreReusesNoVersionOrTokenAndInterruptsSubscribers() throws Exception {
    int basePort = ports.getBasePort();
    Path backup = directory.resolve("backup");
    Path originalDirectory = directory.resolve("original");
    try (LocalCluster original =
            startCluster(
                LocalCluster.builder(originalDirectory)
                    .setBasePort(basePort)
                    .addServerArguments("--shards=4"));
        FactdClient client = FactdClient.connect(createOptions(original));
        Worker _ = startWorker(createOptions(original))) {
      client.subscribe("online", "");
      client.subscribe("offline", "");
      NoticeConsumer online = startConsumer(client, "online");
      client.put("rate", toBytes("unused"));
      defineFacts(client, KEYS, "copy");
      defineFacts(client, List.of(CLAIMED_KEY), "manual");
      List<LookupResult> savedResults = changeRate(client, "saved");
      createBackup(original, backup);

      client.subscribe("later", "");
      client.subscribe("later-offline", "");
      NoticeConsumer later = startConsumer(client, "later");
      changeRate(client, "lost");
      WriteRequest lostWrite = createWrite(highestRevision);
      LeaseBatch oldLease;
      try (RawNode node = connectToClaimedShard(client)) {
        assertThat(node.sendWrite(lostWrite).getOutcome())
            .isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
        oldLease = node.claimLease();
      }
      original.close();
      long lastOldVersion = highestVersion;

      try (LocalCluster restored =
          restoreCluster(backup, directory.resolve("first"), basePort, 3)) {
        assertThat(client.get("rate").getValue()).isEqualTo(toBytes("saved"));
        assertSameResults(client.lookupAll(KEYS), savedResults);
        changeRate(client, "first");
        changeRate(client, "second");
        oldLease = checkOldRequests(client, oldLease, lostWrite);

        assertMustResynchronize(online);
        assertMustResynchronize(later);
        assertMustResynchronize(startConsumer(client, "offline"));
        assertSubscribeIsRefused(client, "offline");
        assertSubscribeIsRefused(client, "later-offline");
        client.subscribe("temporary/new", "");
        assertThat(notices).isNotEmpty().allMatch(notice -> notice.getVersion() <= lastOldVersion);
        checkResynchronization(client);

        checkOldNodeIsRefused(restored, originalDirectory.resolve("node-2"), basePort);
        changeRate(client, "third");
      }

      try (LocalCluster _ = restoreCluster(backup, directory.resolve("second"), basePort, 3)) {
        assertSameResults(client.lookupAll(KEYS), savedResults);
        changeRate(client, "fourth");
        checkOldRequests(client, oldLease, createWrite(lostWrite.getId().getBaseRevision()));
        assertSubscribeIsRefused(client, "online");
      }
    }
  }

  private static Worker startWorker(ClientOptions options) {
    return Worker.builder(options)
        .register("copy", context -> context.readEvidence("rate").orElseThrow())
        .start();
  }

  private NoticeConsumer startConsumer(FactdClient client, String name) {
    return client.consume(name, batch -> notices.addAll(batch.getNoticesList()));
  }

  /** Commits every fact again, and checks that the revision and all versions are new. */
  private List<LookupResult> changeRate(FactdClient client, String rate) {
    long revision = client.put("rate", toBytes(rate)).getRevision();
    assertThat(revision).isGreaterThan(highestRevision);
    highestRevision = revision;
    List<LookupResult> results = waitUntilValid(client, KEYS);
    for (int index = 0; index < KEYS.size(); index++) {
      LookupResult result = results.get(index);
      assertThat(result.getValue()).isEqualTo(toBytes(rate));
      assertThat(result.getVersion()).isGreaterThan(lastVersions[index]);
      lastVersions[index] = result.getVersion();
      highestVersion = Math.max(highestVersion, result.getVersion());
    }
    return results;
  }

  private static void assertSameResults(List<LookupResult> actual, List<LookupResult> expected) {
    assertThat(
            actual.stream()
                .map(result -> result.toBuilder().clearId().clearNodeId().build())
                .toList())
        .isEqualTo(
            expected.stream()
                .map(result -> result.toBuilder().clearId().clearNodeId().build())
                .toList());
  }

  private static WriteRequest createWrite(long baseRevision) {
    return WriteRequest.newBuilder()
        .addChanges(Change.newBuilder().setPut(Put.newBuilder().setKey("retried")))
        .setId(WriteId.newBuilder().setClientId(7).setSequence(1).setBaseRevision(baseRevision))
        .build();
  }

  /** Waits until the preferred replica leads, so that the leader does not change afterwards. */
  private static RawNode connectToClaimedShard(FactdClient client) throws Exception {
    int shard = Slots.getShard(toBytes(CLAIMED_KEY).toByteArray(), 4);
    Topology topology =
        await()
            .atMost(TIMEOUT)
            .until(
                client::getTopology,
                next ->
                    next.getShards(shard).hasLeader()
                        && next.getShards(shard).getLeader()
                            == next.getShards(shard).getReplicas(0));
    int leaderId = topology.getShards(shard).getLeader();
    return new RawNode(topology.getNodes(leaderId).getClientAddress(), "manual");
  }

  /** Repeats a commit and a write from before the restore. Returns a lease of this cluster. */
  private static LeaseBatch checkOldRequests(
      FactdClient client, LeaseBatch oldLease, WriteRequest oldWrite) throws Exception {
    try (RawNode node = connectToClaimedShard(client)) {
      LeaseBatch newLease = node.claimLease();
      assertThat(newLease.getTerm()).isGreaterThan(oldLease.getTerm());
      assertThat(node.commitLease(oldLease, "old")).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
      assertThat(client.lookup(CLAIMED_KEY).getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);

      assertThat(node.sendWrite(oldWrite).getOutcome())
          .isEqualTo(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED);
      assertThat(client.get("retried").getVersion()).isZero();
      long lostRevision = oldWrite.getId().getBaseRevision() + 1;
      assertThatThrownBy(() -> client.waitForRepairs(lostRevision, TIMEOUT))
          .hasMessageContaining("may have lost that write");
      return newLease;
    }
  }

  private static void assertMustResynchronize(NoticeConsumer consumer) {
    await().atMost(TIMEOUT).until(() -> consumer.getTermination().isDone());
    assertIsResynchronizationError(consumer.getTermination().exceptionNow());
  }

  private static void assertSubscribeIsRefused(FactdClient client, String name) {
    assertThatThrownBy(() -> client.subscribe(name, ""))
        .satisfies(RestoreTest::assertIsResynchronizationError);
  }

  private static void assertIsResynchronizationError(Throwable error) {
    assertThat(error)
        .isInstanceOfSatisfying(
            PermanentException.class,
            exception ->
                assertThat(exception.getCode())
                    .isEqualTo(ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED));
  }

  /** Follows the procedure in docs/backup.md. */
  private void checkResynchronization(FactdClient client) {
    Map<String, Long> versions = new ConcurrentHashMap<>();
    client.unsubscribe("online");
    try (NoticeConsumer _ =
        client.consumeFromCurrentState(
            "online",
            "quote/",
            fact -> versions.put(fact.getDefinition().getKey(), fact.getResult().getVersion()),
            batch ->
                batch
                    .getNoticesList()
                    .forEach(
                        notice ->
                            versions.merge(notice.getKey(), notice.getVersion(), Math::max)))) {
      await().atMost(TIMEOUT).until(() -> versions.size() == KEYS.size());
      List<Long> expectedVersions =
          changeRate(client, "resynchronized").stream().map(LookupResult::getVersion).toList();
      await()
          .atMost(TIMEOUT)
          .until(() -> KEYS.stream().map(versions::get).toList().equals(expectedVersions));
    }
  }

  /** Starts node 2 from the old cluster's disk, and then from an empty one. */
  private void checkOldNodeIsRefused(LocalCluster restored, Path oldDirectory, int basePort)
      throws Exception {
    LocalNode node = restored.getNode(2);
    node.wipe();
    Path logFile = directory.resolve("old-node.log");
    JavaProcess oldNode =
        JavaProcess.builder("dev.factd.cli.Main", logFile)
            .addArguments("server", "--node-id=2", "--data-directory=" + oldDirectory)
            .addArguments("--shards=4", "--nodes=" + LocalCluster.formatNodeAddresses(basePort, 3))
            .start();
    try (FactdClient client =
        FactdClient.connect(
            ClientOptions.of(node.getEndpoint()).withPinned(true).withTimeout(TIMEOUT))) {
      await().atMost(TIMEOUT).until(() -> Files.readString(logFile).contains("restored-"));
      assertThat(client.getNodeStatus().getIsReady()).isFalse();
      assertThat(client.getNodeStatus().getRoot().getIsRecovering()).isTrue();
    } finally {
      oldNode.kill();
    }
    node.restart();
    restored.waitUntilReady(TIMEOUT);
    CommandResult list =
        CommandResult.runFactd("subscription", "list", "--endpoints", node.getEndpoint());
    assertThat(list.assertStatus(0).output()).containsPattern("offline .*must resynchronize");
  }
}
