package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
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
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Notice;
import dev.factd.protocol.ShardStatus;
import dev.factd.server.runtime.LayoutFile;
import dev.factd.systemtests.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** The recovery flags, and the nodes and data directories that return after a recovery. */
class RecoveryTest {
  private static final String EMPTY_SHARD_TEXT = "no node that --force-members lists has a log";
  private static final String LOST_SHARD_TEXT = "No running member has the facts of shard 1.";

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
      recreateSubscription(client);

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
      survivor.restart("--force-members=0,1,3");
      waitUntil("the flag is refused", () -> !survivor.isAlive());
      assertThat(Files.readString(survivor.getLogFile()))
          .contains("--force-members lists the nodes [1], which were removed or dropped");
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
    try (TestCluster cluster =
        TestCluster.start(directory, 5, "--shards=2", "--max-root-voters=3")) {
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

  /** The old disk has a withdrawal of "quote", and only the definition of "quote/new". */
  @ConcurrentTest
  void failureAfterARecoveryWithdrawsALostCommit() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode node = cluster.getProcesses().getNode(0);
      List<String> keys = List.of("quote", "quote/new");
      client.subscribe("quote", "quote");
      client.put("rate", encodeNumber(1));
      client.define(createDefinition("quote", "copy"));
      long version = repairQuote(cluster, 1);
      long lostVersion;
      try (var _ = cluster.buildWorker().register("copy", copyEvidence("rate")).start()) {
        client.delete("rate");
        waitUntil("quote is withdrawn", () -> client.lookup("quote").getVersion() > version);
        client.define(createDefinition("quote/new", "copy"));
        node.saveDataDirectory();
        client.put("rate", encodeNumber(2));
        lostVersion = Collections.max(cluster.waitForValues(keys, 2).values());
      }
      node.restoreDataDirectory();
      node.restart("--trust-disk");
      recreateSubscription(client);

      try (var _ = cluster.buildWorker().register("copy", copyEvidence("rate")).start()) {
        NoticeRecorder notices = new NoticeRecorder();
        try (var _ = client.consume("quote", notices)) {
          for (String key : keys) {
            waitUntilAsserted(
                () ->
                    assertThat(notices.getNotices(key))
                        .filteredOn(notice -> notice.getVersion() > lostVersion)
                        .singleElement()
                        .matches(Notice::getIsWithdrawn));
          }
        }
        client.put("rate", encodeNumber(3));
        waitUntil(
            "the facts are repaired",
            () ->
                client.lookupAll(keys).stream()
                    .allMatch(result -> result.getValue().equals(encodeNumber(3))));
      }
    }
  }

  /** A snapshot that covers the whole log leaves the replica no entry to apply. */
  @ConcurrentTest
  void appliedIndexIncludesTheSnapshotOfAnEpoch() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      node.restart("--trust-disk");
      cluster.getProcesses().waitUntilReady(TIMEOUT);

      ShardStatus shard = cluster.getClient().getNodeStatus().getShards(0);

      assertThat(shard.getReplica().getAppliedIndex())
          .isGreaterThanOrEqualTo(shard.getLastVersion());
    }
  }

  @ConcurrentTest
  void singleFoundingNodeWithAnEmptyDiskFoundsNoNewCluster() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      cluster.getClient().put("rate", encodeNumber(1));
      node.wipe();
      node.restart();

      try (FactdClient client = FactdClient.connect(cluster.getOptions())) {
        waitForStatusText(node, "'factd init'");
        Throwable error =
            catchThrowable(() -> client.withTimeout(Duration.ofSeconds(5)).get("rate"));
        assertThat(error).isInstanceOf(RetryableException.class);
        assertThat(node.getLogFile()).content().contains("run 'factd init' once");

        String endpoints = "--endpoints=" + node.getEndpoint();
        CommandResult.runFactd("init", endpoints).assertStatus(ExitStatus.OK);
        assertThat(client.get("rate").getVersion()).isZero();
        CommandResult.runFactd("init", endpoints).assertStatus(ExitStatus.CONFLICT);
      }
    }
  }

  @ConcurrentTest
  void emptyRootReplicaBesideItsShardsFoundsNoNewGroup() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      LocalNode node = nodes.getFirst();
      cluster.getClient().put("rate", encodeNumber(1));
      node.kill();
      Path rootDirectory = node.getDataDirectory().resolve("groups/0");
      Path copy = Files.move(rootDirectory, directory.resolve("root-copy"));

      restartNodes(nodes);
      waitForStatusText(node, "the root group: most voters have an empty disk");
      restartNodes(nodes, "--force-members=0");
      waitForStatusText(node, "the root group: " + EMPTY_SHARD_TEXT);

      node.kill();
      MoreFiles.deleteRecursively(rootDirectory);
      Files.move(copy, rootDirectory);
      restartNodes(nodes);
      assertThat(cluster.getClient().get("rate").getValue()).isEqualTo(encodeNumber(1));
    }
  }

  /** The trusted shard may have lost a definition that a fact of another shard has read. */
  @ConcurrentTest
  void trustedShardBesideAnEmptyRootReplicaMakesEveryFactStale() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode node = cluster.getProcesses().getNode(2);
      client.put("rate", encodeNumber(1));
      client.define(createDefinition("quote", "copy"));
      repairQuote(cluster, 1);
      node.kill();
      MoreFiles.deleteRecursively(node.getDataDirectory().resolve("groups/0"));

      node.restart("--trust-disk");

      cluster.getProcesses().waitUntilReady(TIMEOUT);
      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_STALE);
    }
  }

  /** Node 1 has the only files of a lost split, and is down from before the recovery. */
  @ConcurrentTest
  void lostSplitWaitsForTheOperatorAndARemovedNodeKeepsItsFiles() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getPinnedClients().getFirst();
      LocalNode holder = cluster.getProcesses().startNewNode();
      List<String> keys = loseSplit(cluster, holder, true);
      client.removeNode(holder.getId());
      waitUntil("node 1 has left", () -> client.getTopology().getNodesCount() == 1);

      // At its second start, the node has saved the layout of the new epoch.
      for (int startCount = 0; startCount < 2; startCount++) {
        holder.restart();
        waitUntil("node 1 exits", () -> !holder.isAlive());
      }
      assertThat(TestCluster.listGroupFiles(holder, 0, "log")).isNotEmpty();
      assertThat(TestCluster.listGroupFiles(holder, 2, "log")).isNotEmpty();

      waitForStatusText(cluster.getProcesses().getNode(0), LOST_SHARD_TEXT);
      acceptLossOfSecondShard(cluster, keys);
    }
  }

  @ConcurrentTest
  void lostSplitContinuesOnANodeThatIsAddedAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getPinnedClients().getFirst();
      LocalNode holder = cluster.getProcesses().startNewNode();
      List<String> keys = loseSplit(cluster, holder, false);
      waitForStatusText(cluster.getProcesses().getNode(0), LOST_SHARD_TEXT);

      holder.restart();
      client.addNode(holder.getNodeInfo());

      waitForDefinitions(cluster, 2, keys);
    }
  }

  /** The child first loses its files while the parent still has the facts, and then again. */
  @ConcurrentTest
  void emptyChildWaitsForTheOperatorAndImportsWhatItsParentHas() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      LocalNode node = cluster.getProcesses().getNode(0);
      List<String> keys = defineAndSave(cluster);
      splitFirstShard(cluster.getClient());

      restoreDirectoryExceptGroups(node, 0);
      node.restart("--trust-disk");
      waitForStatusText(node, "shard 1: most voters have an empty disk");
      node.kill();
      long earlierGeneration = readSavedLayout(node).getGeneration();
      node.restart("--force-members=0", "--accept-loss=1");
      waitForDefinitions(cluster, 2, keys);

      waitForHandoff(node, keys);
      waitUntil(
          "the layout has recorded that the accepted loss has ended",
          () -> {
            ClusterLayout layout = readSavedLayout(node);
            return layout.getGeneration() > earlierGeneration
                && layout.getShardsCount() == 2
                && !layout.getHasPendingShard()
                && layout.getAcceptedLossShardsCount() == 0;
          });
      node.kill();
      MoreFiles.deleteRecursively(node.getDataDirectory().resolve("groups/2"));
      node.restart("--force-members=0");
      waitForStatusText(node, EMPTY_SHARD_TEXT);
      acceptLossOfSecondShard(cluster, keys);
    }
  }

  @ConcurrentTest
  void shardWhoseReplicasAreAllEmptyWaitsForTheOperatorAndReusesNoVersion() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      FactdClient client = cluster.getClient();
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      client.put("rate", encodeNumber(1));
      client.define(createDefinition("quote", "copy"));
      long lostVersion = repairQuote(cluster, 1);
      nodes.forEach(LocalNode::kill);
      for (LocalNode node : nodes) {
        MoreFiles.deleteRecursively(node.getDataDirectory().resolve("groups/1"));
      }

      restartNodes(nodes);
      waitForStatusText(nodes.getFirst(), "shard 0: most voters have an empty disk");
      restartNodes(nodes, "--force-members=0,1,2");
      waitForStatusText(nodes.getFirst(), "shard 0: " + EMPTY_SHARD_TEXT);
      assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(1)).lookup("quote"))
          .isInstanceOf(RetryableException.class);
      restartNodes(nodes, "--force-members=0,1,2", "--accept-loss=0");

      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
      client.define(createDefinition("quote", "copy"));
      assertThat(repairQuote(cluster, 1)).isGreaterThan(lostVersion);
    }
  }

  @ConcurrentTest
  void lossOfAShardWhoseReplicasAreAllDamagedCanBeAccepted() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards=1")) {
      FactdClient client = cluster.getClient();
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      client.define(createDefinition("quote", "copy"));
      for (LocalNode node : nodes) {
        node.kill();
        Files.writeString(node.getDataDirectory().resolve("groups/1/term"), "damaged");
      }
      restartNodes(nodes);
      for (LocalNode node : nodes) {
        waitUntil(
            "the replica is set aside",
            () -> Files.exists(node.getDataDirectory().resolve("damaged/1")));
      }

      restartNodes(nodes, "--force-members=0,1,2", "--accept-loss=0");

      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
      assertThat(nodes.getFirst().getDataDirectory().resolve("damaged/1/term"))
          .hasContent("damaged");
    }
  }

  /** No start without a flag can set the files of an only replica aside. */
  @ConcurrentTest
  void acceptedLossSetsTheDamagedFilesOfThatShardAside() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      LocalNode node = cluster.getProcesses().getNode(0);
      client.put("rate", encodeNumber(1));
      client.define(createDefinition("quote", "copy"));
      node.kill();
      Files.writeString(node.getDataDirectory().resolve("groups/1/term"), "damaged");

      node.restart("--force-members=0");
      waitUntil("the node refuses the damaged file", () -> !node.isAlive());
      assertThat(Files.readString(node.getLogFile())).contains("--accept-loss sets");
      node.restart("--force-members=0", "--accept-loss=0");

      assertThat(client.lookup("quote").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
      assertThat(client.get("rate").getValue()).isEqualTo(encodeNumber(1));
      assertThat(node.getDataDirectory().resolve("damaged/1/term")).hasContent("damaged");
    }
  }

  private static void recreateSubscription(FactdClient client) {
    assertThatThrownBy(() -> client.subscribe("quote", "quote"))
        .hasMessageContaining("resynchronization required");
    client.unsubscribe("quote");
    client.subscribe("quote", "quote");
  }

  private static List<String> defineAndSave(TestCluster cluster) throws IOException {
    List<String> keys = createKeys("quote/", 20);
    cluster.getClient().defineAll(createDefinitions(keys, "copy"));
    cluster.getProcesses().getNode(0).saveDataDirectory();
    return keys;
  }

  /**
   * Gives node 0 the parent of a split, {@code holder} the child, and the root log neither. The
   * files are moved, because the planner's choice of nodes depends on the timing of heartbeats.
   */
  private List<String> loseSplit(TestCluster cluster, LocalNode holder, boolean isHolderMember)
      throws Exception {
    LocalNode survivor = cluster.getProcesses().getNode(0);
    List<String> keys = defineAndSave(cluster);
    splitFirstShard(cluster.getClient());
    waitForHandoff(survivor, keys);
    survivor.kill();
    Path splitGroups =
        Files.move(
            survivor.getDataDirectory().resolve("groups"), directory.resolve("split-groups"));
    survivor.restoreDataDirectory();
    if (isHolderMember) {
      survivor.restart();
      // Until the recovery, the rolled-back node refuses the clients that have seen the split.
      try (FactdClient newClient = FactdClient.connect(cluster.getOptions())) {
        newClient.addNode(holder.getNodeInfo());
      }
      cluster.getProcesses().waitUntilReady(List.of(holder), TIMEOUT);
      survivor.kill();
    }
    waitUntil("node 1 has a data directory", () -> holder.fetchStatus().isPresent());
    holder.kill();
    replaceGroup(survivor, 1, splitGroups);
    replaceGroup(holder, 2, splitGroups);
    survivor.restart("--trust-disk");
    return keys;
  }

  private static ClusterLayout readSavedLayout(LocalNode node) throws IOException {
    return new LayoutFile(node.getDataDirectory()).getLoadedLayout();
  }

  private static void waitForHandoff(LocalNode node, List<String> keys) {
    waitUntil(
        "shard 0 has deleted the moved facts",
        () ->
            node.fetchStatus()
                .filter(status -> status.getShards(0).getFactCount() < keys.size())
                .isPresent());
  }

  private static void acceptLossOfSecondShard(TestCluster cluster, List<String> keys)
      throws IOException {
    FactdClient client = cluster.getPinnedClients().getFirst();
    LocalNode node = cluster.getProcesses().getNode(0);
    assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(1)).lookupAll(keys))
        .isInstanceOf(RetryableException.class);

    node.restart("--force-members=0", "--accept-loss=1");

    assertThat(client.lookupAll(keys))
        .anyMatch(result -> result.getStatus() == FACT_STATUS_NOT_FOUND);
    client.defineAll(createDefinitions(keys, "copy"));
    waitForDefinitions(cluster, 2, keys);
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
      replaceGroup(node, groupId, currentCopy);
    }
    MoreFiles.deleteRecursively(currentCopy);
  }

  private static void replaceGroup(LocalNode node, int groupId, Path sourceGroups)
      throws IOException {
    Path groupDirectory = node.getDataDirectory().resolve("groups/" + groupId);
    MoreFiles.deleteRecursively(Files.createDirectories(groupDirectory));
    Files.move(sourceGroups.resolve(Integer.toString(groupId)), groupDirectory);
  }

  private static void restartNodes(List<LocalNode> nodes, String... flags) throws IOException {
    nodes.forEach(LocalNode::kill);
    for (LocalNode node : nodes) {
      node.restart(flags);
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
