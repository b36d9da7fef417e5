package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All nodes lose their power, and one does not return. */
class TrustDisksTest {
  private static final int NODE_COUNT = 9;
  private static final int SHARD_COUNT = 3;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void oneRequestEndsEveryWait(long seed, boolean isRootVoterLost) {
    TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT);
    List<String> keys = commitFactInEachShard(context);
    int lostId = findLostId(context, isRootVoterLost);
    List<Integer> runningIds = restartAllNodesBut(context, lostId);
    context.runFor(10_000);

    TrustDisksResponse response = trustDisks(context, runningIds.getLast());

    assertThat(response.getMissingNodesList()).containsExactly(lostId);
    assertThat(response.getTrustedNodesList()).containsExactlyElementsOf(runningIds);
    context.runFor(15_000);
    for (String key : keys) {
      LookupResult result = context.lookupFact(runningIds.getFirst(), key);
      assertThat(result.getStatus()).isEqualTo(FactStatus.FACT_STATUS_VALID);
    }
    context.cluster.startNode(lostId);
    IntStream.range(0, NODE_COUNT).forEach(context::waitUntilReady);
  }

  @SeededTest
  void otherShardsServeAndAllRunningNodesAreReadyDuringTheWait(long seed) {
    try (TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT)) {
      List<String> keys = commitFactInEachShard(context);
      int lostId = findLostId(context, false);
      int waitingShard = findShard(context, lostId);

      List<Integer> runningIds = restartAllNodesBut(context, lostId);
      context.runFor(10_000);

      for (int nodeId : runningIds) {
        assertThat(context.getStatus(nodeId).getIsReady()).isTrue();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          assertThat(context.lookupFact(nodeId, keys.get(shard)).getStatus())
              .isEqualTo(
                  shard == waitingShard
                      ? FactStatus.FACT_STATUS_REFUSED
                      : FactStatus.FACT_STATUS_VALID);
        }
      }
    }
  }

  /** A restore that follows takes its first version from the clock. */
  @SeededTest
  void repeatedRequestsStartNoEpochAheadOfTheClock(long seed) {
    TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT);
    int nodeId = restartAllNodesBut(context, findLostId(context, false)).getFirst();
    context.runFor(10_000);

    trustDisks(context, nodeId);
    for (int count = 0; count < 20; count++) {
      var _ = context.getApi(nodeId).trustDisks(TrustDisksRequest.getDefaultInstance());
      context.runFor(10);
    }
    context.runFor(5_000);

    assertThat(context.cluster.getNode(nodeId).getApi().getRecoveryEpoch())
        .isPositive()
        .isLessThan(context.cluster.getConsensus().beginLossOfEntries());
  }

  /** The shard loses a definition, which a fact of another shard has read. */
  @SeededTest
  void dependentOfALostFactIsNotValid(long seed) {
    TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT);
    int lostId = findLostId(context, false);
    int shard = findShard(context, lostId);
    List<Integer> replicaIds = getTopology(context).getShards(shard).getReplicasList();
    List<Disk> oldDisks =
        replicaIds.stream().map(context.cluster.getConsensus()::copyDisk).toList();
    String input = context.findKey("input/", shard);
    String dependent = context.findKey("dependent/", (shard + 1) % SHARD_COUNT);
    context.defineFact(input);
    context.defineFact(dependent, Key.ofFact(input));
    context.startWorker();
    context.waitUntilValid(dependent);
    IntStream.range(0, NODE_COUNT).forEach(context.cluster::crashNode);
    for (int index = 0; index < replicaIds.size(); index++) {
      int nodeId = replicaIds.get(index);
      Disk disk = context.cluster.getConsensus().copyDisk(nodeId);
      context
          .cluster
          .getConsensus()
          .replaceDisk(
              nodeId, disk.replaceLog(LeaderDirectory.getGroupId(shard), oldDisks.get(index)));
    }
    int nodeId = restartAllNodesBut(context, lostId).getFirst();
    context.runFor(10_000);

    trustDisks(context, nodeId);
    context.runFor(15_000);

    assertThat(context.lookupFact(nodeId, input).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
    assertThat(context.lookupFact(nodeId, dependent).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_STALE);
  }

  /** Shard 0 has lost nothing and accepts the request, but another shard has started an epoch. */
  @SeededTest
  void subscriberIsToldToResynchronizeIfOnlySomeShardsHaveAnEpoch(long seed) {
    TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT);
    int lostId = getTopology(context).getShards(SHARD_COUNT - 1).getReplicas(0);
    assertThat(getTopology(context).getShards(0).getReplicasList()).doesNotContain(lostId);
    int nodeId = restartAllNodesBut(context, lostId).getFirst();
    context.runFor(10_000);
    trustDisks(context, nodeId);
    context.runFor(15_000);

    assertSubscriberMustResynchronize(context, nodeId);
  }

  /** The new shard loses its import and a later fact. Its parent is still frozen, and intact. */
  @SeededTest
  void subscriberIsToldToResynchronizeIfANewShardLosesItsImport(long seed) {
    // The new shard gets three nodes without another shard, so no other shard starts an epoch.
    int nodeCount = NODE_COUNT + 3;
    TestCluster context = TestCluster.startReadyNodes(seed, nodeCount, SHARD_COUNT);
    SimulatedConsensus consensus = context.cluster.getConsensus();
    ShardMap map = new ShardMap(SHARD_COUNT, SHARD_COUNT + 1);
    int childGroupId = LeaderDirectory.getGroupId(SHARD_COUNT);
    int parent = map.getParent(SHARD_COUNT);
    ChangeMembershipRequest split =
        ChangeMembershipRequest.newBuilder().setShardCount(map.shardCount()).build();
    var _ = context.getApi(0).changeMembership(split);
    context.waitUntil(() -> getLastIndex(context, childGroupId) > 1);
    List<Disk> oldDisks = IntStream.range(0, nodeCount).mapToObj(consensus::copyDisk).toList();
    consensus.getReplicas().stream()
        .filter(replica -> replica.getGroupId() == LeaderDirectory.getGroupId(parent))
        .forEach(replica -> replica.delayAppends(60 * Scheduler.SECOND));
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "quote/" + index)
            .filter(candidate -> map.getShard(candidate) == SHARD_COUNT)
            .findFirst()
            .orElseThrow();
    context.defineFact(key);
    context.startWorker();
    context.waitUntil(() -> !context.cluster.getHistory().getNotices(key).isEmpty());
    int lostId = getTopology(context).getShards(SHARD_COUNT).getReplicas(0);
    for (int id = 0; id < nodeCount; id++) {
      context.cluster.crashNode(id);
      consensus.replaceDisk(id, consensus.copyDisk(id).replaceLog(childGroupId, oldDisks.get(id)));
    }
    int nodeId = restartAllNodesBut(context, lostId).getFirst();
    context.runFor(10_000);

    trustDisks(context, nodeId);
    context.runFor(15_000);

    assertThat(context.lookupFact(nodeId, key).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
    assertSubscriberMustResynchronize(context, nodeId);
  }

  @SeededTest
  void laterProcessIsNotTrusted(long seed) {
    TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, SHARD_COUNT);
    int lostId = findLostId(context, false);
    int shard = findShard(context, lostId);
    List<Integer> replicaIds = getTopology(context).getShards(shard).getReplicasList();
    int restartedId = replicaIds.stream().filter(id -> id != lostId).findFirst().orElseThrow();
    List<Integer> runningIds = restartAllNodesBut(context, lostId);
    context.runFor(10_000);

    trustDisks(
        context, runningIds.stream().filter(id -> id != restartedId).findFirst().orElseThrow());
    context.cluster.crashNode(restartedId);
    context.cluster.startNode(restartedId);
    context.runFor(20_000);

    assertThat(
            context.getReplica(restartedId, LeaderDirectory.getGroupId(shard)).describeRecovery())
        .contains("waiting for the log positions of nodes [" + lostId + "]");
  }

  @Test
  void requestIsRefusedWhileEveryGroupServes() {
    try (TestCluster context = new TestCluster(1)) {
      context.cluster.crashNode(1);
      context.runFor(10_000);

      assertThatThrownBy(
              () ->
                  context.waitFor(
                      context.getApi(0).trustDisks(TrustDisksRequest.getDefaultInstance())))
          .hasMessageContaining("no group waits for a node that is down");
    }
  }

  private static void assertSubscriberMustResynchronize(TestCluster context, int nodeId) {
    SubscribeRequest request = SubscribeRequest.newBuilder().setName("audit").build();
    assertThatThrownBy(() -> context.waitFor(context.getApi(nodeId).subscribe(request)))
        .rootCause()
        .isInstanceOfSatisfying(
            RequestException.class,
            error ->
                assertThat(error.getDetail().getCode())
                    .isEqualTo(ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED));
  }

  private static long getLastIndex(TestCluster context, int groupId) {
    return context.cluster.getConsensus().getReplicas().stream()
        .filter(replica -> replica.getGroupId() == groupId)
        .mapToLong(replica -> replica.getLastPosition().index())
        .max()
        .orElse(0);
  }

  private static List<String> commitFactInEachShard(TestCluster context) {
    List<String> keys =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> context.findKey("quote/", shard))
            .toList();
    context.putEvidence("rate", 1);
    keys.forEach(key -> context.defineFact(key, Key.ofEvidence("rate")));
    context.startWorker();
    keys.forEach(context::waitUntilValid);
    return keys;
  }

  private static int findLostId(TestCluster context, boolean isRootVoter) {
    List<Integer> voters = getTopology(context).getRootVotersList();
    return IntStream.range(1, NODE_COUNT)
        .filter(id -> voters.contains(id) == isRootVoter)
        .findFirst()
        .orElseThrow();
  }

  private static int findShard(TestCluster context, int nodeId) {
    Topology topology = getTopology(context);
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> topology.getShards(shard).getReplicasList().contains(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private static List<Integer> restartAllNodesBut(TestCluster context, int lostId) {
    int nodeCount = context.cluster.getNodes().size();
    IntStream.range(0, nodeCount).forEach(context.cluster::crashNode);
    List<Integer> runningIds =
        IntStream.range(0, nodeCount).filter(id -> id != lostId).boxed().toList();
    runningIds.forEach(context.cluster::startNode);
    return runningIds;
  }

  private static TrustDisksResponse trustDisks(TestCluster context, int nodeId) {
    context.cluster.getConsensus().beginLossOfEntries();
    return context.waitFor(
        context.getApi(nodeId).trustDisks(TrustDisksRequest.getDefaultInstance()));
  }

  private static Topology getTopology(TestCluster context) {
    return context.getStatus(0).getTopology();
  }
}
