package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.placement.FeatureLevel;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Topology;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes change between two builds whose feature levels differ by one. */
class UpgradeTest {
  private static final int OLD_LEVEL = FeatureLevel.MAX_SUPPORTED;
  private static final int NEW_LEVEL = OLD_LEVEL + 1;

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "1, 6", "2, 6"})
  void otherNodesRefuseNoLookupDuringAnUpgradeAndItsRollback(long seed, int nodeCount) {
    try (TestCluster context = TestCluster.startReadyNodes(seed, nodeCount, 3)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");

      for (int level : List.of(NEW_LEVEL, OLD_LEVEL, NEW_LEVEL)) {
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
          assertThat(changeBuild(context, nodeId, level))
              .isNotEmpty()
              .allMatch(result -> result.getStatus() == FactStatus.FACT_STATUS_VALID);
        }
      }

      assertThat(finalizeUpgrade(context).getFeatureLevel()).isEqualTo(NEW_LEVEL);
    }
  }

  @SeededTest
  void finalizationIsRefusedWhileANodeIsOldOrDown(long seed) {
    try (TestCluster context = TestCluster.startReadyNodes(seed, 3, 1)) {
      List.of(0, 1).forEach(nodeId -> changeBuild(context, nodeId, NEW_LEVEL));
      assertThatThrownBy(() -> finalizeUpgrade(context)).hasMessageContaining("nodes [2]");

      changeBuild(context, 2, NEW_LEVEL);
      context.cluster.crashNode(1);
      context.runFor(10_000);

      assertThatThrownBy(() -> finalizeUpgrade(context)).hasMessageContaining("nodes [1]");
    }
  }

  /** The node finds the level in its layout file, or with an empty disk in the layout of a peer. */
  @SeededTest
  void oldBuildStopsAfterTheFinalization(long seed) {
    try (TestCluster context = TestCluster.startReadyNodes(seed, 3, 1)) {
      List.of(0, 1, 2).forEach(nodeId -> changeBuild(context, nodeId, NEW_LEVEL));
      finalizeUpgrade(context);
      context.runFor(1_000);
      List<Integer> stoppedIds = new ArrayList<>();
      context.cluster.setOutdatedBuildHandler(stoppedIds::add);
      context.cluster.installBuild(2, OLD_LEVEL);

      for (Disk disk : List.of(context.cluster.getConsensus().copyDisk(2), new Disk())) {
        context.restartWithDisk(2, disk);
        context.runFor(5_000);
      }

      assertThat(stoppedIds).containsExactly(2, 2);
    }
  }

  /** The node goes back between the check of its heartbeat and the commit of the level. */
  @SeededTest
  void oldBuildStopsWhenItAppliesTheFinalization(long seed) {
    try (TestCluster context = TestCluster.startReadyNodes(seed, 3, 1)) {
      List.of(0, 1, 2).forEach(nodeId -> changeBuild(context, nodeId, NEW_LEVEL));
      context.electLeader(TestCluster.ROOT_GROUP, 0);
      context.runFor(1_000);
      context.network.dropMessages(TestCluster.matchNode(2));
      finalizeUpgrade(context);
      context.cluster.crashNode(2);
      context.cluster.installBuild(2, OLD_LEVEL);
      context.cluster.startNode(2);
      SimulatedNode node = context.cluster.getNode(2);

      // Only the root log reaches the node, and no layout of a peer.
      context.network.dropMessages(TestCluster.matchNode(2, Network.PEER_CHANNEL));
      context.waitUntil(() -> !node.getProcess().isRunning());

      assertThat(context.cluster.getConsensus().getSavedLayout(2).getFeatureLevel())
          .isEqualTo(OLD_LEVEL);
    }
  }

  /** Returns the results of lookups on the other nodes, from the stop until the node is ready. */
  private static List<LookupResult> changeBuild(TestCluster context, int nodeId, int level) {
    List<CompletableFuture<LookupResult>> lookups = new ArrayList<>();
    CompletableFuture<Void> handover = context.cluster.getNode(nodeId).getApi().prepareToStop();
    do {
      assertThat(lookups).as("lookups during the handover").hasSizeLessThan(1_000);
      sendLookups(context, nodeId, lookups);
    } while (!handover.isDone());
    context.cluster.crashNode(nodeId);
    context.cluster.installBuild(nodeId, level);
    context.cluster.startNode(nodeId);
    do {
      assertThat(lookups).as("lookups until the node is ready").hasSizeLessThan(5_000);
      sendLookups(context, nodeId, lookups);
    } while (!context.getStatus(nodeId).getIsReady());
    context.runFor(200);
    return lookups.stream().map(context::waitFor).toList();
  }

  private static void sendLookups(
      TestCluster context, int stoppedId, List<CompletableFuture<LookupResult>> lookups) {
    IntStream.range(0, context.cluster.getNodes().size())
        .filter(nodeId -> nodeId != stoppedId)
        .forEach(nodeId -> lookups.add(context.startLookup(nodeId, "quote", 0)));
    context.runFor(20);
  }

  private static Topology finalizeUpgrade(TestCluster context) {
    return context.waitFor(
        context
            .getApi(0)
            .changeMembership(
                ChangeMembershipRequest.newBuilder().setFeatureLevel(NEW_LEVEL).build()));
  }
}
