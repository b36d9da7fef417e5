package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_UNKNOWN;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.parseIndex;
import static dev.factd.systemtests.scenarios.Fixtures.takeNext;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilNotReady;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Notice;
import dev.factd.protocol.WriteResponse;
import dev.factd.worker.Attempt;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Leader changes, partitions, lost disks and restarts (P1, P5, P6). Each test has a cluster. */
class NodeFaultTest {
  @ConcurrentTest
  void retriedWriteDoesNotOverwriteLaterWrite(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "1");
        FaultProxy proxy = new FaultProxy(cluster);
        FactdClient retryingClient = FactdClient.connect(proxy.getOptions())) {
      FactdClient client = cluster.getClient();
      proxy.startDropping();
      CompletableFuture<WriteResponse> write = retryingClient.async().put("rate", encodeNumber(1));
      waitUntil("the write is applied", () -> client.get("rate").getVersion() > 0);
      waitUntil("its response is dropped", () -> proxy.getDroppedCount() > 0);
      long firstRevision = client.get("rate").getVersion();
      long secondRevision = client.put("rate", encodeNumber(2)).getRevision();
      cluster.getProcesses().waitForRootLeader(TIMEOUT).kill();
      cluster.getProcesses().waitForRootLeader(TIMEOUT);
      assertThat(write).isNotDone();
      proxy.stopDropping();

      assertThat(write.join().getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
      assertThat(write.join().getRevision()).isEqualTo(firstRevision);
      assertThat(client.get("rate").getValue()).isEqualTo(encodeNumber(2));
      assertThat(client.get("rate").getVersion()).isEqualTo(secondRevision);
    }
  }

  @ConcurrentTest
  void retriedCommitCreatesOneVersion(@TempDir Path directory) throws Exception {
    BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
    NoticeRecorder notices = new NoticeRecorder();
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "1");
        FaultProxy proxy = new FaultProxy(cluster);
        NoticeConsumer _ = notices.subscribe(cluster.getClient(), "quote");
        Worker _ =
            Worker.builder(proxy.getOptions())
                .register("quote", copyEvidence("rate"))
                .listener(attempts::add)
                .start()) {
      proxy.startDropping();
      long version = defineQuotes(cluster, List.of("quote")).get("quote");
      waitUntil("the commit's response is dropped", () -> proxy.getDroppedCount() > 0);
      LocalNode oldLeader = cluster.getShardLeader("quote");
      oldLeader.kill();
      // A lookup of an undefined fact needs the new leader.
      assertThat(cluster.getClient().lookup("undefined").getStatus())
          .isEqualTo(FACT_STATUS_NOT_FOUND);
      proxy.stopDropping();

      assertThat(takeNext(attempts))
          .satisfiesAnyOf(
              attempt -> assertThat(attempt.version()).isEqualTo(version),
              attempt -> assertThat(attempt.outcome()).isEqualTo(OUTCOME_UNKNOWN));
      assertThat(cluster.waitForValue("quote", 1)).isEqualTo(version);
      notices.assertOnlyVersion("quote", version);
    }
  }

  @ConcurrentTest
  void emptyReplicaAndLaggingReplicaFormNoMajority(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "1")) {
      try (Worker _ = startWorker(cluster)) {
        defineQuotes(cluster, List.of("quote"));
      }
      LocalCluster processes = cluster.getProcesses();
      LocalNode leader = processes.waitForRootLeader(TIMEOUT);
      LocalNode erased = processes.getNode((leader.getId() + 1) % 3);
      LocalNode lagging = processes.getNode((leader.getId() + 2) % 3);
      processes.partition(List.of(lagging.getId()));
      cluster.getPinnedClients().get(leader.getId()).put("rate", encodeNumber(2));
      leader.pause();
      erased.wipe();
      erased.restart();
      processes.healPartitions();
      waitUntil("the erased node listens", () -> erased.fetchStatus().isPresent());

      assertNodeRefusesRequests(cluster, erased.getId());
      assertNodeRefusesRequests(cluster, lagging.getId());

      leader.resume();
      cluster.waitUntilBalanced();
      assertRateOnEveryNode(cluster, 2);
      waitUntilNodeServesRequests(cluster, erased.getId());
      waitUntilNodeServesRequests(cluster, lagging.getId());
      erased.wipe();
      erased.restart();
      cluster.waitUntilBalanced();
      assertRateOnEveryNode(cluster, 2);
      cluster.assertStatusOnEveryNode("quote", FACT_STATUS_STALE);
      assertThat(cluster.getShardStatuses()).allMatch(shard -> shard.getFactCount() >= 1);
    }
  }

  @ConcurrentTest
  void minorityRefusesWritesDefinitionsAndLeases(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "1")) {
      try (Worker _ = startWorker(cluster)) {
        defineQuotes(cluster, List.of("quote"));
      }
      cluster.getClient().define(createDefinition("unrepaired", "quote"));
      LocalNode isolated = cluster.getShardLeader("quote");
      cluster.getProcesses().partition(List.of(isolated.getId()));
      waitUntilNotReady(isolated);
      AtomicInteger runCount = new AtomicInteger();
      try (NodeRequests requests = new NodeRequests(cluster, isolated.getId());
          Worker _ =
              Worker.builder(ClientOptions.of(isolated.getEndpoint()).withPinned(true))
                  .register("quote", _ -> encodeNumber(runCount.incrementAndGet()))
                  .start()) {
        cluster.getPinnedClients().get((isolated.getId() + 1) % 3).put("rate", encodeNumber(2));
        requests.assertRefusals();
        requests.assertNoLease("quote");
        try (Worker _ = startWorker(cluster)) {
          cluster.waitForValues(List.of("quote", "unrepaired"), 2);
        }
        assertThat(runCount).hasValue(0);

        cluster.getProcesses().healPartitions();
        cluster.waitUntilBalanced();
        assertRateOnEveryNode(cluster, 2);
        cluster.assertStatusOnEveryNode("quote", FACT_STATUS_VALID);
        // The controls: with a majority, the node serves the same requests and the same worker.
        requests.waitUntilServed();
        cluster.getClient().define(createDefinition("control", "quote"));
        cluster.waitUntilValid(List.of("control"));
        assertThat(runCount).hasPositiveValue();
      }
    }
  }

  @ConcurrentTest
  void largerSideWithoutRootMajorityRefusesWhileItsVoterIsRemoved(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            directory, 5, "--replicas", "3", "--shards", "5", "--max-root-voters=3")) {
      try (Worker _ = startWorker(cluster)) {
        defineQuotes(cluster, List.of("quote"));
      }
      LocalCluster processes = cluster.getProcesses();
      List<Integer> voterIds = cluster.getClient().getTopology().getRootVotersList();
      assertThat(voterIds).hasSize(3);
      List<Integer> majorityIds = voterIds.subList(0, 2);
      List<Integer> otherIds =
          IntStream.range(0, 5).boxed().filter(id -> !majorityIds.contains(id)).toList();
      processes.partition(otherIds);
      for (int nodeId : otherIds) {
        waitUntilNotReady(processes.getNode(nodeId));
      }
      FactdClient majority = cluster.getPinnedClients().get(majorityIds.getFirst());
      LocalNode removed = processes.getNode(voterIds.getLast());
      removed.markRemoved();
      majority.removeNode(removed.getId());
      majority.put("rate", encodeNumber(2));

      otherIds.forEach(nodeId -> assertNodeRefusesRequests(cluster, nodeId));

      processes.healPartitions();
      waitUntil("the removed node has exited", () -> !removed.isAlive());
      otherIds.stream()
          .filter(nodeId -> nodeId != removed.getId())
          .forEach(nodeId -> waitUntilNodeServesRequests(cluster, nodeId));
      try (Worker _ = startWorker(cluster)) {
        cluster.waitForValue("quote", 2);
      }
    }
  }

  @ConcurrentTest
  void deletesAndRedefinitionsSurviveTheLossOfTheLeadersDisk(@TempDir Path directory)
      throws Exception {
    List<String> deletedKeys = createKeys("fact/deleted/", 100);
    List<String> redefinedKeys = createKeys("fact/redefined/", 100);
    NoticeRecorder notices = new NoticeRecorder();
    try (TestCluster cluster =
            TestCluster.start(directory, 3, "--shards", "1", "--sweep-interval-ms", "100");
        NoticeConsumer _ = notices.subscribe(cluster.getClient(), "fact/");
        Worker _ = startWorker(cluster);
        Worker _ = cluster.buildWorker().register("constant", _ -> encodeNumber(7)).start()) {
      FactdClient client = cluster.getClient();
      defineQuotes(cluster, Stream.concat(deletedKeys.stream(), redefinedKeys.stream()).toList());
      LocalNode leader = cluster.getShardLeader(deletedKeys.getFirst());
      List<CompletableFuture<?>> changes = new ArrayList<>();
      for (int index = 0; index < deletedKeys.size(); index++) {
        changes.add(client.async().deleteFact(deletedKeys.get(index)));
        changes.add(
            client.async().redefine(createDefinition(redefinedKeys.get(index), "constant")));
        if (index == deletedKeys.size() / 2) {
          changes.getFirst().join();
          leader.wipe();
        }
      }
      changes.forEach(CompletableFuture::join);
      leader.restart();
      cluster.waitUntilBalanced();

      notices.waitForVersions(cluster.waitForValues(redefinedKeys, 7));
      waitUntil(
          "every delete has a notice",
          () -> deletedKeys.stream().allMatch(key -> notices.getNotices(key).size() >= 2));
      for (String key : deletedKeys) {
        assertThat(notices.getNotices(key))
            .extracting(Notice::getIsDeleted)
            .containsExactly(false, true);
      }
      for (FactdClient node : cluster.getPinnedClients()) {
        assertThat(node.lookupAll(deletedKeys))
            .allMatch(result -> result.getStatus() == FACT_STATUS_NOT_FOUND);
        assertThat(node.lookupAll(redefinedKeys))
            .allMatch(result -> result.getValue().equals(encodeNumber(7)));
      }
    }
  }

  @ConcurrentTest
  void threeNodesRestartFromSnapshots(@TempDir Path directory) throws Exception {
    checkRestartFromSnapshots(directory, 3);
  }

  @ConcurrentTest
  void singleNodeRestartsFromSnapshots(@TempDir Path directory) throws Exception {
    checkRestartFromSnapshots(directory, 1);
  }

  @ConcurrentTest
  void fiveNodesWithThreeReplicasRepairAcrossShardsAndSurviveALoss(@TempDir Path directory)
      throws Exception {
    List<String> quoteKeys = createKeys("quote/", 500);
    List<String> totalKeys = createKeys("total/", 500);
    NoticeRecorder notices = new NoticeRecorder();
    FactFunction total = context -> context.readFact(quoteKeys.get(parseIndex(context.getKey())));
    try (TestCluster cluster = TestCluster.start(directory, 5, "--replicas", "3", "--shards", "5");
        NoticeConsumer _ = notices.subscribe(cluster.getClient(), "total/");
        Worker _ = startWorker(cluster);
        Worker _ = cluster.buildWorker().register("total", total).start()) {
      FactdClient client = cluster.getClient();
      assertThat(client.getTopology().getShardsList())
          .allMatch(shard -> shard.getReplicasCount() == 3);
      client.defineAll(createDefinitions(totalKeys, "total"));
      defineQuotes(cluster, quoteKeys);
      notices.waitForVersions(cluster.waitForValues(totalKeys, 1));
      for (FactdClient node : cluster.getPinnedClients()) {
        assertThat(node.lookupAll(totalKeys))
            .allMatch(result -> result.getValue().equals(encodeNumber(1)));
      }

      cluster.getProcesses().waitForRootLeader(TIMEOUT).kill();
      client.put("rate", encodeNumber(2));
      notices.waitForVersions(cluster.waitForValues(totalKeys, 2));
      assertThat(notices.getNoticeCount()).isEqualTo(2 * totalKeys.size());
    }
  }

  /** Values, versions, staleness and unacknowledged notices survive SIGKILL of every node. */
  private static void checkRestartFromSnapshots(Path directory, int nodeCount) throws Exception {
    List<String> keys = createKeys("quote/", 2000);
    try (TestCluster cluster =
        TestCluster.start(directory, nodeCount, "--shards", "2", "--snapshot-log-bytes", "65536")) {
      FactdClient client = cluster.getClient();
      List<LocalNode> nodes = cluster.getProcesses().getNodes();
      client.subscribe("quotes", "quote/");
      Map<String, Long> versions;
      try (Worker _ = startWorker(cluster)) {
        versions = defineQuotes(cluster, keys);
      }
      ByteString padding = ByteString.copyFrom(new byte[200_000]);
      client.put("padding", padding);
      waitUntil(
          "the root group and shard 0 have snapshots",
          () -> nodes.stream().allMatch(node -> hasSnapshot(node, 0) && hasSnapshot(node, 1)));
      client.invalidate(keys.getFirst());

      nodes.forEach(LocalNode::kill);
      for (LocalNode node : nodes) {
        node.restart();
      }
      cluster.getProcesses().waitUntilReady(TIMEOUT);

      assertRateOnEveryNode(cluster, 1);
      assertThat(client.get("padding").getValue()).isEqualTo(padding);
      cluster.assertStatusOnEveryNode(keys.getFirst(), FACT_STATUS_STALE);
      assertThat(versions).containsAllEntriesOf(cluster.waitForValues(keys.subList(1, 2000), 1));
      NoticeRecorder notices = new NoticeRecorder();
      try (NoticeConsumer _ = client.consume("quotes", notices);
          Worker _ = startWorker(cluster)) {
        notices.waitForVersions(versions);
        client.put("rate", encodeNumber(2));
        Map<String, Long> newVersions = cluster.waitForValues(keys, 2);
        notices.waitForVersions(newVersions);
        versions.forEach((key, version) -> assertThat(newVersions.get(key)).isGreaterThan(version));
      }
    }
  }

  private static boolean hasSnapshot(LocalNode node, int groupId) {
    return TestCluster.listGroupFiles(node, groupId, "snapshot").stream()
        .anyMatch(name -> name.endsWith(".snapshot"));
  }

  private static Worker startWorker(TestCluster cluster) {
    return cluster.buildWorker().register("quote", copyEvidence("rate")).start();
  }

  /** Writes rate 1, defines the facts, and returns their first versions. */
  private static Map<String, Long> defineQuotes(TestCluster cluster, List<String> keys) {
    cluster.getClient().put("rate", encodeNumber(1));
    cluster.getClient().defineAll(createDefinitions(keys, "quote"));
    return cluster.waitForValues(keys, 1);
  }

  private static void assertRateOnEveryNode(TestCluster cluster, long expectedRate) {
    for (FactdClient node : cluster.getPinnedClients()) {
      assertThat(node.get("rate").getValue()).isEqualTo(encodeNumber(expectedRate));
    }
  }

  private static void assertNodeRefusesRequests(TestCluster cluster, int nodeId) {
    try (NodeRequests requests = new NodeRequests(cluster, nodeId)) {
      requests.assertRefusals();
    }
  }

  private static void waitUntilNodeServesRequests(TestCluster cluster, int nodeId) {
    try (NodeRequests requests = new NodeRequests(cluster, nodeId)) {
      requests.waitUntilServed();
    }
  }
}
