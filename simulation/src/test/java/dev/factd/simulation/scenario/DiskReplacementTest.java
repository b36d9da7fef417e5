package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Topology;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.simulation.consensus.Replica;
import dev.factd.testsupport.OpenBugException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes 1 and 0 get empty or old disks, one after the other, while node 2 is demoted. */
class DiskReplacementTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final int FACT_COUNT = 1_000;

  /** A copy of the shard takes longer than node 1 needs to find node 2 silent. */
  private static final long LINK_BYTES_PER_SECOND = 3_000;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void replacementAfterReadinessLosesNothing(boolean isDiskOld, boolean isThirdDiskHung) {
    try (TestCluster context = startCluster()) {
      List<Disk> disks =
          List.of(createDisk(context, 0, isDiskOld), createDisk(context, 1, isDiskOld));
      if (isThirdDiskHung) {
        context.cluster.getNode(2).reportDiskStall();
        context.network.dropMessages(matchNode(2, SHARD_GROUP));
      } else {
        context.cluster.crashNode(2);
      }
      defineFactsAfterDemotion(context);

      replaceDisk(context, 1, disks.get(1));
      context.waitUntilReady(1);
      assertThat(context.getStatus(1).getShards(0).getFactCount()).isEqualTo(FACT_COUNT);

      context.cluster.crashNode(2);
      context.healNetwork();
      replaceDisk(context, 0, disks.get(0));
      context.cluster.startNode(2);
      NODE_IDS.forEach(context::waitUntilReady);
      assertLastFactIsDefined(context);
    }
  }

  /** The oracle checks that the subscriber gets every commit, and no version twice. */
  @Test
  void replacementAfterReadinessKeepsCommitsAndTheirVersions() {
    try (TestCluster context = startCluster()) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.cluster.crashNode(2);
      defineFactsAfterDemotion(context);
      context.putEvidence("rate", 2);
      long version = context.waitUntilValid("quote").getVersion();

      replaceDisk(context, 1, new Disk());
      context.waitUntilReady(1);
      replaceDisk(context, 0, new Disk());
      context.cluster.startNode(2);
      NODE_IDS.forEach(context::waitUntilReady);

      assertThat(context.waitUntilValid("quote").getVersion()).isEqualTo(version);
      assertThat(context.collectNotices("quote")).hasSize(2);
    }
  }

  /** The restart of node 1 leaves only the layout with a record of the lost entries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardStopsInsteadOfContinuingFromTheDemotedLog(boolean isNodeOneRestarted) {
    TestCluster context = startCluster();
    context.cluster.crashNode(2);
    defineFactsAfterDemotion(context);
    Disk currentDisk = replaceSecondDiskDuringTheCopy(context, new Disk(), new Disk());
    if (isNodeOneRestarted) {
      context.waitUntil(() -> context.cluster.getNode(0).hasCaughtUp());
      context.runFor(1_000);
      context.cluster.crashNode(1);
      context.cluster.startNode(1);
    }

    context.cluster.startNode(2);

    assertShardHasStopped(context);
    context.restartWithDisk(0, currentDisk);
    NODE_IDS.forEach(context::waitUntilReady);
    assertLastFactIsDefined(context);
    context.close();
  }

  /** Both copies have the demotion, so only the leader's messages have shown the later commits. */
  @Test
  void shardStopsInsteadOfContinuingFromOldCopiesUntilTheMembersAreForced() {
    TestCluster context = startCluster();
    context.cluster.crashNode(2);
    context.runFor(10_000);
    List<Disk> oldDisks = List.of(createDisk(context, 0, true), createDisk(context, 1, true));
    defineFactsAfterDemotion(context);
    replaceSecondDiskDuringTheCopy(context, oldDisks.get(1), oldDisks.get(0));

    context.cluster.startNode(2);

    assertShardHasStopped(context);
    NODE_IDS.forEach(context.cluster::crashNode);
    NODE_IDS.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(NODE_IDS)));
    NODE_IDS.forEach(context::waitUntilReady);
  }

  /**
   * No replica is demoted, and the one that has the definition has forgotten that it is committed.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskIsNotReadyUntilItMatchesAnotherVoter(boolean isCurrentVoterRunning) {
    try (TestCluster context = TestCluster.startReadyNodes(1, 9, 9)) {
      int shard = findShardWithoutRootVoter(context);
      List<Integer> replicas =
          context.getStatus(0).getTopology().getShards(shard).getReplicasList();
      Disk oldDisk = createDisk(context, replicas.get(1), true);
      context.cluster.crashNode(replicas.get(2));
      context.defineFact(context.findKey("fact/", shard));
      context.cluster.crashNode(replicas.get(0));
      context.restartWithDisk(replicas.get(1), oldDisk);
      if (isCurrentVoterRunning) {
        context.cluster.startNode(replicas.get(0));
      }

      context.runFor(30_000);

      assertThat(context.getStatus(replicas.get(1)).getIsReady()).isFalse();
      if (isCurrentVoterRunning) {
        context.waitUntilReady(replicas.get(0));
      }
      replicas.forEach(context.cluster::startNode);
      replicas.forEach(context::waitUntilReady);
    }
  }

  @Test
  @ExpectedToFail(
      value = "no voter replies, so the disk equals the old copy of the previous test",
      withExceptions = OpenBugException.class)
  void currentDiskIsReadyBesideTwoDeadReplicas() {
    TestCluster context = TestCluster.startReadyNodes(1, 9, 9);
    int shard = findShardWithoutRootVoter(context);
    List<Integer> replicas = context.getStatus(0).getTopology().getShards(shard).getReplicasList();
    replicas.forEach(context.cluster::crashNode);

    context.cluster.startNode(replicas.get(1));
    context.runFor(30_000);

    boolean isReady = context.getStatus(replicas.get(1)).getIsReady();
    OpenBugException.assertBugIsFixed(() -> assertThat(isReady).isTrue());
  }

  /** The next test has the same disks and messages, apart from those of the dead node. */
  @Test
  void currentDiskIsReadyBesideADeadLeader() {
    assertThat(isReadyBesideADeadLeader(false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "no running node knows of the entry, so the copy equals a current disk",
      withExceptions = OpenBugException.class)
  void oldDiskIsNotReadyIfOnlyADeadLeaderHasNewerEntries() {
    boolean isReady = isReadyBesideADeadLeader(true);

    OpenBugException.assertBugIsFixed(() -> assertThat(isReady).isFalse());
  }

  /** One follower is cut off while the leader fails, and the other restarts on a recent copy. */
  private static boolean isReadyBesideADeadLeader(boolean hasLaterDefinition) {
    TestCluster context = TestCluster.startReadyNodes(1, 9, 9);
    int shard = findShardWithoutRootVoter(context);
    int groupId = shard + 1;
    List<Integer> replicas = context.getStatus(0).getTopology().getShards(shard).getReplicasList();
    context.electLeader(groupId, replicas.get(0));
    context.runFor(1_000);
    Disk copy = createDisk(context, replicas.get(1), true);
    context.network.dropMessages(matchNode(replicas.get(2), groupId));
    if (hasLaterDefinition) {
      context.defineFact(context.findKey("fact/", shard));
    }
    context.cluster.crashNode(replicas.get(0));
    context.restartWithDisk(replicas.get(1), copy);
    context.healNetwork();

    context.runFor(30_000);

    // The shard itself waits in both cases.
    assertThat(replicas.subList(1, 3)).noneMatch(id -> context.getReplica(id, groupId).isLeader());
    return context.getStatus(replicas.get(1)).getIsReady();
  }

  private static int findShardWithoutRootVoter(TestCluster context) {
    Topology topology = context.getStatus(0).getTopology();
    return IntStream.range(0, topology.getShardsCount())
        .filter(
            shard ->
                Collections.disjoint(
                    topology.getShards(shard).getReplicasList(), topology.getRootVotersList()))
        .findFirst()
        .orElseThrow();
  }

  private static TestCluster startCluster() {
    TestCluster context =
        new TestCluster(
            1,
            new ClusterSettings(
                3,
                0,
                3,
                1,
                1,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, SECOND, 40, false, 1 << 20, LINK_BYTES_PER_SECOND)));
    NODE_IDS.forEach(context::waitUntilReady);
    return context;
  }

  private static Disk createDisk(TestCluster context, int nodeId, boolean isCopy) {
    return isCopy ? context.cluster.getConsensus().copyDisk(nodeId) : new Disk();
  }

  private static void defineFactsAfterDemotion(TestCluster context) {
    context.runFor(10_000);
    assertThat(context.cluster.getConsensus().getCommittedMembers(SHARD_GROUP).voters())
        .containsExactly(0, 1);
    for (int offset = 0; offset < FACT_COUNT; offset += 50) {
      var request =
          context.createDefineRequest(
              IntStream.range(offset, offset + 50).mapToObj(index -> "fact/" + index).toList());
      context.callWithRetries(api -> api.define(request));
    }
  }

  /** The shard's leader steps down meanwhile, because it needs both voters. */
  private static void replaceDisk(TestCluster context, int nodeId, Disk disk) {
    context.cluster.crashNode(nodeId);
    context.runFor(5_000);
    context.restartWithDisk(nodeId, disk);
  }

  /** Returns the disk that node 0 had. */
  private static Disk replaceSecondDiskDuringTheCopy(
      TestCluster context, Disk firstDisk, Disk secondDisk) {
    replaceDisk(context, 1, firstDisk);
    context.waitUntil(() -> context.getReplica(0, SHARD_GROUP).isLeader());
    context.runFor(1_000);
    assertThat(context.getReplica(1, SHARD_GROUP).hasCaughtUp()).isFalse();
    context.cluster.crashNode(0);
    Disk currentDisk = context.cluster.getConsensus().copyDisk(0);
    context.restartWithDisk(0, secondDisk);
    return currentDisk;
  }

  private static void assertShardHasStopped(TestCluster context) {
    boolean hasLeader =
        context.scheduler.runUntil(
            () ->
                context.cluster.getConsensus().getReplicas().stream()
                    .filter(replica -> replica.getGroupId() == SHARD_GROUP)
                    .anyMatch(Replica::isLeader),
            30 * SECOND);
    assertThat(hasLeader).as("the shard has a leader").isFalse();
    for (int nodeId : List.of(0, 1)) {
      assertThat(context.getStatus(nodeId).getIsReady()).isFalse();
      assertThat(context.getReplica(nodeId, SHARD_GROUP).describeRecovery())
          .contains("no voter has the acknowledged entry", "--force-members");
    }
  }

  private static void assertLastFactIsDefined(TestCluster context) {
    assertThat(context.explainFact("fact/" + (FACT_COUNT - 1)).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_STALE);
  }
}
