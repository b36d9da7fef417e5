package dev.factd.systemtests.membership;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static dev.factd.systemtests.membership.CheckedLoad.TIMEOUT;
import static dev.factd.testsupport.HostStalls.repeatAfterStall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.systemtests.backup.Backups;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the membership of real processes under {@link CheckedLoad}. */
@Timeout(600)
class MembershipTest {
  @TempDir Path directory;

  @Test
  void replacesEveryFounderAndSurvivesARestartOfAllNodes() throws Exception {
    try (LocalCluster cluster = startCluster(3);
        CheckedLoad load = new CheckedLoad(cluster.getEndpoints())) {
      FactdClient client = load.getClient();
      LocalNode deadFounder = cluster.getNode(2);
      deadFounder.kill();
      Topology balanced = Topology.getDefaultInstance();
      for (int founderId : List.of(2, 0, 1)) {
        cluster.getNode(founderId).markRemoved();
        client.replaceNode(founderId, cluster.startNewNode().getNodeInfo());
        balanced =
            waitUntilBalanced(client, topology -> !listNodeIds(topology).contains(founderId));
        load.waitForNextRound();
      }
      assertThat(balanced.getRootVotersList()).containsExactlyInAnyOrder(3, 4, 5);
      for (int founderId : List.of(0, 1)) {
        assertHasLeft(cluster.getNode(founderId));
      }

      // The logs begin with voters that no longer exist.
      cluster.getMemberNodes().forEach(LocalNode::kill);
      for (LocalNode node : cluster.getMemberNodes()) {
        node.restart();
      }
      load.waitForNextRound();
      cluster.waitUntilReady(TIMEOUT);

      deadFounder.restart();
      cluster.getNode(4).wipe();
      cluster.getNode(4).restart();
      cluster.waitUntilReady(TIMEOUT);
    }
  }

  @Test
  void rebuildsTheReplicasOfADeadNodeAndUsesItAgainWhenItReturns() throws Exception {
    try (LocalCluster cluster = startCluster(4, "--dead-node-timeout-ms", "5000");
        CheckedLoad load = new CheckedLoad(cluster.getEndpoints())) {
      FactdClient client = load.getClient();
      cluster.getNode(0).kill();
      Topology balanced = waitUntilBalanced(client, topology -> countReplicas(topology, 0) == 0);
      assertThat(balanced.getRootVotersList()).containsExactlyInAnyOrder(1, 2, 3);

      cluster.getNode(1).pause();
      load.waitForNextRound();
      cluster.getNode(1).resume();

      cluster.getNode(0).restart();
      waitUntilBalanced(client, topology -> countReplicas(topology, 0) == 3);
      for (LocalNode node : cluster.getNodes()) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(node.getDataDirectory().resolve("groups").toFile().list())
                        .as("the root group and 3 shards")
                        .hasSize(4));
      }
    }
  }

  @Test
  void removedNodeThatReturnsDeletesItsDataAndExits() throws Exception {
    try (LocalCluster cluster = startCluster(4);
        CheckedLoad load = new CheckedLoad(cluster.getEndpoints())) {
      LocalNode removed = cluster.getNode(0);
      removed.kill();
      load.getClient().removeNode(0);
      waitUntilBalanced(load.getClient(), topology -> !listNodeIds(topology).contains(0));
      removed.restart();
      assertHasLeft(removed);
      removed.wipe();
      removed.restart();
      assertHasLeft(removed);
    }
  }

  @Test
  void rollingRestartHandsOverLeadershipsAndFailsNoRequest() throws Exception {
    try (LocalCluster cluster = startCluster(3);
        CheckedLoad load = new CheckedLoad(cluster.getEndpoints())) {
      for (LocalNode node : cluster.getNodes()) {
        // The server gives a handover 5 s.
        repeatAfterStall(
            Duration.ofMillis(2_500),
            () -> {
              node.getProcess().stop(TIMEOUT);
              String log = node.getProcess().readLogTail();
              node.restart();
              cluster.waitUntilReady(TIMEOUT);
              load.waitForNextRound();
              return log;
            },
            log -> assertThat(log).contains("handed over its leaderships"));
      }
    }
  }

  @Test
  void splitsShardsOntoANewNodeAndSurvivesARestartAndARestore() throws Exception {
    Path backup = directory.resolve("backup");
    try (LocalCluster cluster = startCluster(3, "--snapshot-log-bytes=20000");
        CheckedLoad load = new CheckedLoad(cluster.getEndpoints())) {
      String endpoints = "--endpoints=" + String.join(",", cluster.getEndpoints());
      load.getClient().addNode(cluster.startNewNode().getNodeInfo());

      runFactd("split", endpoints, "--timeout=2m").assertStatus(0);

      // The command has seen the end on one node. The others may still lag.
      assertThat(cluster.getEndpoints())
          .map(MembershipTest::fetchTopology)
          .anySatisfy(
              topology -> {
                assertThat(topology.getShardsCount()).isEqualTo(8);
                assertThat(countReplicas(topology, 3)).isEqualTo(6);
              });
      for (String endpoint : cluster.getEndpoints()) {
        await()
            .atMost(TIMEOUT)
            .until(
                () -> fetchTopology(endpoint),
                topology -> topology.getShardsCount() == 8 && countReplicas(topology, 3) == 6);
      }
      load.waitForNextRound();
      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNode(3).wipe();
      for (LocalNode node : cluster.getNodes()) {
        node.restart();
      }
      cluster.waitUntilReady(TIMEOUT);
      runFactd("backup", "create", backup.toString(), endpoints, "--timeout=2m").assertStatus(0);
    }

    try (PortReservation ports = PortReservation.reserveAny(1);
        LocalCluster cluster =
            Backups.restoreCluster(
                backup, directory.resolve("restored"), ports.getBasePort(), 1, "--replicas=1");
        FactdClient client =
            FactdClient.connect(ClientOptions.of(cluster.getEndpoints()).withTimeout(TIMEOUT))) {
      client.splitShards(9);
      waitUntilBalanced(client, topology -> topology.getShardsCount() == 9);
      assertThat(client.scanFacts(""))
          .toIterable()
          .hasSize(200)
          .allSatisfy(
              fact ->
                  assertThat(client.lookup(fact.getDefinition().getKey()).getVersion())
                      .isPositive());
    }
  }

  /** Waits for every founder: one that is still recovering is no part of a later majority. */
  private LocalCluster startCluster(int nodeCount, String... serverArguments) throws Exception {
    return LocalCluster.builder(directory)
        .setNodeCount(nodeCount)
        .addServerArguments("--shards", "4")
        .addServerArguments(serverArguments)
        .startAndWait(TIMEOUT);
  }

  private static Topology fetchTopology(String endpoint) {
    try (FactdClient client =
        FactdClient.connect(ClientOptions.of(endpoint).withPinned(true).withTimeout(TIMEOUT))) {
      return client.getTopology();
    }
  }

  /** Returns the topology that met the condition. A second call might reach a node that lags. */
  private static Topology waitUntilBalanced(FactdClient client, Predicate<Topology> condition) {
    return await()
        .atMost(TIMEOUT)
        .until(client::getTopology, condition.and(topology -> !topology.getIsRebalancing()));
  }

  private static void assertHasLeft(LocalNode node) {
    await().atMost(TIMEOUT).until(() -> !node.isAlive());
    assertThat(node.getProcess().getExitCode()).as(node.getProcess().readLogTail()).isZero();
    assertThat(node.getDataDirectory().resolve("groups").toFile().list()).isNullOrEmpty();
  }

  private static List<Integer> listNodeIds(Topology topology) {
    return topology.getNodesList().stream().map(NodeInfo::getId).toList();
  }

  private static long countReplicas(Topology topology, int nodeId) {
    return topology.getShardsList().stream()
        .map(ShardInfo::getReplicasList)
        .filter(replicas -> replicas.contains(nodeId))
        .count();
  }
}
