package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitForResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Slots;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.protocol.WriteResponse;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A ready cluster of node processes, with a routing client and pinned clients. Thread-safe. */
final class TestCluster implements AutoCloseable {
  private record Replica(LocalNode node, ReplicaStatus status) {}

  private final LocalCluster processes;
  private final FactdClient client;
  private final List<FactdClient> pinnedClients;

  private TestCluster(LocalCluster processes) {
    this.processes = processes;
    client = FactdClient.connect(getOptions());
    pinnedClients =
        processes.getEndpoints().stream()
            .map(endpoint -> ClientOptions.of(endpoint).withPinned(true).withTimeout(TIMEOUT))
            .map(FactdClient::connect)
            .toList();
  }

  static TestCluster start(Path directory, int nodeCount, String... serverArguments)
      throws Exception {
    TestCluster cluster =
        new TestCluster(
            LocalCluster.builder(directory)
                .setHttpEnabled(true)
                .setNodeCount(nodeCount)
                .addServerArguments(serverArguments)
                .startAndWait(TIMEOUT));
    try {
      cluster.waitUntilBalanced();
      return cluster;
    } catch (Exception e) {
      cluster.close();
      throw e;
    }
  }

  /** Waits until all nodes are ready and no leadership transfer, which voids leases, is due. */
  void waitUntilBalanced() throws Exception {
    processes.waitUntilBalanced(TIMEOUT);
  }

  LocalCluster getProcesses() {
    return processes;
  }

  ClientOptions getOptions() {
    return ClientOptions.of(processes.getEndpoints()).withTimeout(TIMEOUT);
  }

  FactdClient getClient() {
    return client;
  }

  /** Indexed by node id. */
  List<FactdClient> getPinnedClients() {
    return pinnedClients;
  }

  Worker.Builder buildWorker() {
    return Worker.builder(getOptions()).slots(4);
  }

  /** Waits until the shard of {@code factKey} has a leader, and returns it. */
  LocalNode getShardLeader(String factKey) {
    return waitForLeader(getShard(factKey)).node();
  }

  int getShard(String factKey) {
    return Slots.getShard(factKey.getBytes(UTF_8), client.getTopology().getShardsCount());
  }

  /** Waits until {@code shard} has a leader, and returns its term. */
  long getLeaderTerm(int shard) {
    return waitForLeader(shard).status().getTerm();
  }

  /** Asks the replicas themselves, because a node's topology may name an old leader or none. */
  private Replica waitForLeader(int shard) {
    return waitForResult(
            () ->
                processes.getNodes().stream()
                    .flatMap(node -> fetchReplica(node, shard))
                    .max(
                        comparingLong((Replica replica) -> replica.status().getTerm())
                            .thenComparing(replica -> replica.status().getIsLeader()))
                    .filter(replica -> replica.status().getIsLeader()),
            Optional::isPresent)
        .orElseThrow();
  }

  private static Stream<Replica> fetchReplica(LocalNode node, int shard) {
    return node.fetchStatus().stream()
        .flatMap(status -> status.getShardsList().stream())
        .filter(status -> status.getShard() == shard)
        .map(status -> new Replica(node, status.getReplica()));
  }

  /** Returns the Raft term of every replica of every group. */
  List<Long> getTerms() {
    return Stream.concat(
            pinnedClients.stream().map(node -> node.getNodeStatus().getRoot()),
            getShardStatuses().stream().map(ShardStatus::getReplica))
        .map(ReplicaStatus::getTerm)
        .toList();
  }

  /** Returns the status of every replica of every shard. */
  List<ShardStatus> getShardStatuses() {
    return pinnedClients.stream()
        .flatMap(node -> node.getNodeStatus().getShardsList().stream())
        .toList();
  }

  /** Returns the status of the subscription {@code name} on the leader of each shard. */
  List<SubscriptionStatus> getSubscriptionStatuses(String name) {
    return getShardStatuses().stream()
        .flatMap(shard -> shard.getLeader().getSubscriptionsList().stream())
        .filter(status -> status.getName().equals(name))
        .toList();
  }

  /**
   * Lists {@code subdirectory} of a Raft group on {@code node}, as docs/storage.md describes it.
   */
  static List<String> listGroupFiles(LocalNode node, int groupId, String subdirectory) {
    Path directory = node.getDataDirectory().resolve("groups/" + groupId).resolve(subdirectory);
    String[] names = directory.toFile().list();
    return names == null ? List.of() : Stream.of(names).sorted().toList();
  }

  /** Waits until the fact is VALID, asserts its value, and returns its version. */
  long waitForValue(String key, long expectedValue) {
    return waitForValues(List.of(key), expectedValue).get(key);
  }

  /** Waits until the facts are VALID, asserts their values, and returns their versions by key. */
  Map<String, Long> waitForValues(List<String> keys, long expectedValue) {
    List<LookupResult> results = waitUntilValid(keys);
    Map<String, Long> versions = new HashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      LookupResult result = results.get(index);
      assertThat(decodeNumber(result.getValue())).as(keys.get(index)).isEqualTo(expectedValue);
      versions.put(keys.get(index), result.getVersion());
    }
    return versions;
  }

  List<LookupResult> waitUntilValid(List<String> keys) {
    List<LookupResult> results = client.lookupAll(keys, LookupOptions.waitFor(TIMEOUT));
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      assertThat(results.get(index).getStatus())
          .as(() -> Ascii.truncate(client.explain(key).toString(), 2000, "..."))
          .isEqualTo(FACT_STATUS_VALID);
    }
    return results;
  }

  void assertStatusOnEveryNode(String key, FactStatus expectedStatus) {
    for (FactdClient node : pinnedClients) {
      assertThat(node.lookup(key).getStatus()).as(key).isEqualTo(expectedStatus);
    }
  }

  void assertNodesAreAlive() {
    for (LocalNode node : processes.getNodes()) {
      assertThat(node.isAlive()).as(node.getProcess()::readLogTail).isTrue();
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    pinnedClients.forEach(FactdClient::close);
    processes.close();
  }

  /**
   * Returns the responses to concurrent writes, of which the last has overwritten the one before.
   */
  List<WriteResponse> putUntilOverwritten(String key) {
    return waitForResult(
        () -> putConcurrently(key, 100),
        result -> result.get(result.size() - 2).getIsOverwritten());
  }

  private List<WriteResponse> putConcurrently(String key, int writeCount) {
    List<CompletableFuture<WriteResponse>> writes =
        IntStream.range(0, writeCount)
            .mapToObj(value -> client.async().put(key, encodeNumber(value)))
            .toList();
    return writes.stream().map(CompletableFuture::join).toList();
  }
}
