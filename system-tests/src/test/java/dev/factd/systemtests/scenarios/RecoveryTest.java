package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.systemtests.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** The recovery flags, and the nodes and data directories that return after a recovery. */
class RecoveryTest {
  @TempDir Path directory;

  /** The survivor first has an old root log, and then an old shard log. */
  @ConcurrentTest
  void recoveryLeavesNoResultOfALostWriteAndReusesNoVersion() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode survivor = cluster.getProcesses().getNode(0);
      client.subscribe("quote", "quote");
      client.put("rate", encodeNumber(1));
      client.define(createDefinition("quote", "copy"));
      waitUntilStored(cluster, survivor);
      survivor.saveDataDirectory();
      long lostRevision = client.put("rate", encodeNumber(2)).getRevision();
      repairQuote(cluster, 2);
      waitUntilStored(cluster, survivor);
      cluster.getProcesses().getNodes().forEach(LocalNode::kill);

      restoreDirectoryExceptGroups(survivor, 1);
      survivor.restart("--force-members=0");
      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
      repairQuote(cluster, 1);

      survivor.saveDataDirectory();
      assertThat(client.put("rate", encodeNumber(3)).getRevision()).isGreaterThan(lostRevision);
      long lostVersion = repairQuote(cluster, 3);
      client.put("rate", encodeNumber(1));
      restoreDirectoryExceptGroups(survivor, 0);
      survivor.restart("--trust-disk");

      long version = repairQuote(cluster, 1);
      assertThat(version).isGreaterThan(lostVersion);
      NoticeRecorder notices = new NoticeRecorder();
      try (var _ = client.consume("quote", notices)) {
        notices.waitForVersions(Map.of("quote", version));
      }
      assertThat(notices.getNotices("quote").getLast().getIsUnchanged())
          .as("is_unchanged, though a subscriber may hold the lost value 3")
          .isFalse();
    }
  }

  @ConcurrentTest
  void neitherAnOldCopyNorDroppedNodesReviveAnEarlierCluster() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      LocalCluster processes = cluster.getProcesses();
      FactdClient client = cluster.getPinnedClients().getFirst();
      LocalNode survivor = processes.getNode(0);
      List<LocalNode> droppedNodes = List.of(processes.getNode(1), processes.getNode(2));
      client.put("rate", encodeNumber(1));
      processes.getNodes().forEach(LocalNode::kill);
      survivor.restart("--force-members=0");
      List<LocalNode> members =
          List.of(survivor, processes.startNewNode(), processes.startNewNode());
      processes.waitUntilReady(List.of(survivor), TIMEOUT);
      survivor.saveDataDirectory();
      client.addNode(members.get(1).getNodeInfo());
      client.addNode(members.get(2).getNodeInfo());
      processes.waitUntilReady(members, TIMEOUT);
      // The survivor's flag must not force the members of the new shard.
      client.splitShards(2);
      waitUntil("the groups have grown", () -> !client.getTopology().getIsRebalancing());
      assertThat(Files.readString(survivor.getLogFile()))
          .contains("Group 1 starts with")
          .doesNotContain("Group 2 starts with");
      client.put("rate", encodeNumber(2));
      client.define(createDefinition("quote", "copy"));

      members.forEach(LocalNode::kill);
      survivor.wipe();
      restartNodes(List.of(survivor));
      restartNodes(droppedNodes);
      waitForStatusText(survivor, "this data directory is new, and nodes [1, 2] have restarted");
      waitForStatusText(droppedNodes.getFirst(), "waiting for the log positions of nodes [0]");

      survivor.restoreDataDirectory();
      survivor.restart();
      waitForStatusText(survivor, "this node is the only voter on its disk");
      waitUntil(
          "the dropped nodes exit", () -> droppedNodes.stream().noneMatch(LocalNode::isAlive));
      assertThat(TestCluster.listGroupFiles(droppedNodes.getFirst(), 1, "log")).isNotEmpty();

      restartNodes(members.subList(1, 3));
      processes.waitUntilReady(members, TIMEOUT);
      assertThat(client.get("rate").getValue()).isEqualTo(encodeNumber(2));
      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  @ConcurrentTest
  void shardOfALostSplitDoesNotReplaceNewerFacts() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode node = cluster.getProcesses().getNode(0);
      node.saveDataDirectory();
      splitFirstShard(client);
      restoreDirectoryExceptGroups(node, 2);
      node.restart("--trust-disk");
      List<String> keys = createKeys("quote/", 20);
      client.defineAll(createDefinitions(keys, "copy"));

      splitFirstShard(client);

      assertThat(client.lookupAll(keys))
          .allMatch(result -> result.getStatus() == FACT_STATUS_STALE);
      assertThat(node.getDataDirectory().resolve("orphaned/2")).isDirectory();
    }
  }

  /** The root voters return to copies from before two splits. Nodes 3 and 4 keep running. */
  @ConcurrentTest
  void lostSplitsContinueFromSurvivingReplicas() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5, "--shards=2")) {
      FactdClient client = cluster.getClient();
      List<LocalNode> voters = cluster.getProcesses().getNodes().subList(0, 3);
      List<String> keys = createKeys("quote/", 200);
      client.defineAll(createDefinitions(keys, "copy"));
      for (LocalNode voter : voters) {
        voter.saveDataDirectory();
      }
      client.splitShards(4);
      waitUntil("the splits have ended", () -> client.getTopology().getShardsCount() == 4);
      voters.forEach(LocalNode::kill);

      for (LocalNode voter : voters) {
        voter.restoreDataDirectory();
        voter.restart("--trust-disk");
      }

      waitForDefinitions(cluster, 4, keys);
      cluster.waitUntilBalanced();
      assertThat(client.getTopology().getShardsList())
          .allMatch(shard -> shard.getReplicasCount() == 3);
      cluster.assertNodesAreAlive();
    }
  }

  @ConcurrentTest
  void lostSplitContinuesOnASingleForcedMember() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode survivor = cluster.getProcesses().getNode(0);
      waitUntilStored(cluster, survivor);
      survivor.saveDataDirectory();
      splitFirstShard(client);
      List<String> keys = createKeys("quote/", 20);
      client.defineAll(createDefinitions(keys, "copy"));
      waitUntilStored(cluster, survivor);
      cluster.getProcesses().getNodes().forEach(LocalNode::kill);
      restoreDirectoryExceptGroups(survivor, 1, 2);

      survivor.restart("--force-members=0");

      waitForDefinitions(cluster, 2, keys);
      client.put("rate", encodeNumber(7));
      try (var _ = cluster.buildWorker().register("copy", copyEvidence("rate")).start()) {
        cluster.waitForValues(keys, 7);
      }
    }
  }

  private static void waitForDefinitions(TestCluster cluster, int shardCount, List<String> keys) {
    FactdClient client = cluster.getPinnedClients().getFirst();
    waitUntilAsserted(
        () -> {
          assertThat(client.getTopology().getShardsCount()).isEqualTo(shardCount);
          assertThat(client.lookupAll(keys))
              .allMatch(result -> result.getStatus() == FACT_STATUS_STALE);
        });
  }

  private static void splitFirstShard(FactdClient client) {
    client.splitShards(2);
    waitUntil("the split has ended", () -> client.getTopology().getShardsCount() == 2);
  }

  private static long repairQuote(TestCluster cluster, long expectedValue) {
    try (var _ = cluster.buildWorker().register("copy", copyEvidence("rate")).start()) {
      return cluster.waitForValue("quote", expectedValue);
    }
  }

  /** A restarted node is ready only once its logs have every committed entry. */
  private static void waitUntilStored(TestCluster cluster, LocalNode node) throws Exception {
    node.restart();
    cluster.getProcesses().waitUntilReady(TIMEOUT);
  }

  private void restoreDirectoryExceptGroups(LocalNode node, int... groupIds) throws IOException {
    node.kill();
    Path groupsDirectory = node.getDataDirectory().resolve("groups");
    Path currentCopy = Files.move(groupsDirectory, directory.resolve("current-groups"));
    node.restoreDataDirectory();
    for (int groupId : groupIds) {
      Path groupDirectory = groupsDirectory.resolve(Integer.toString(groupId));
      MoreFiles.deleteRecursively(Files.createDirectories(groupDirectory));
      Files.move(currentCopy.resolve(Integer.toString(groupId)), groupDirectory);
    }
    MoreFiles.deleteRecursively(currentCopy);
  }

  private static void restartNodes(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      node.restart();
    }
  }

  private static void waitForStatusText(LocalNode node, String expectedText) {
    waitUntilAsserted(
        () ->
            assertThat(
                    CommandResult.runFactd("status", "--endpoints=" + node.getEndpoint()).output())
                .contains(expectedText));
  }
}
