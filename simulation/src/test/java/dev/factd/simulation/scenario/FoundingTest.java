package dev.factd.simulation.scenario;

import static dev.factd.protocol.ErrorCode.ERROR_CODE_FAILED_PRECONDITION;
import static dev.factd.protocol.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.factd.protocol.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.NodeStatus;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Empty founding nodes, with and without {@code factd init}. */
class FoundingTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  @SeededTest
  void nodesWithoutTheirVolumesWaitUntilTheVolumesReturn(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      long revision = context.putEvidence("rate", 1).getRevision();
      NODE_IDS.forEach(context.cluster::crashNode);
      List<Disk> disks = NODE_IDS.stream().map(context.cluster.getConsensus()::copyDisk).toList();

      restartEmpty(context.cluster, NODE_IDS);
      assertNodesWaitForInit(context.cluster, NODE_IDS);

      NODE_IDS.forEach(nodeId -> context.restartWithDisk(nodeId, disks.get(nodeId)));
      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(revision);
    }
  }

  @SeededTest
  void oneRequestFoundsTheClusterAndOnlyItsRetriesSucceed(long seed) {
    SimulatedCluster cluster = startEmptyNodes(seed);

    assertRefused(initCluster(cluster, 1, 0), ERROR_CODE_INVALID_ARGUMENT, "request_id");
    assertThat(initCluster(cluster, 1, 7).join().getNodesCount()).isEqualTo(3);
    assertNodesBecomeReady(cluster);

    assertThat(initCluster(cluster, 2, 7)).isCompleted();
    assertRefused(initCluster(cluster, 2, 8), ERROR_CODE_FAILED_PRECONDITION, "exists already");
  }

  @Test
  void initIsRefusedWhileAFounderIsDownAndWhenItReturnsWithData() {
    SimulatedCluster cluster = new TestCluster(1).cluster;
    cluster.getScheduler().runFor(3 * SECOND);
    Disk disk = cluster.getConsensus().copyDisk(2);
    restartEmpty(cluster, NODE_IDS);

    cluster.crashNode(2);
    cluster.getScheduler().runFor(3 * SECOND);
    assertRefused(initCluster(cluster, 0, 7), ERROR_CODE_UNAVAILABLE, "nodes [2] do not answer");

    startWithDisk(cluster, 2, disk);
    cluster.getScheduler().runFor(SECOND);
    assertRefused(initCluster(cluster, 0, 7), ERROR_CODE_FAILED_PRECONDITION, "nodes [2] have");
  }

  @SeededTest
  void permitDoesNotExtendToALaterRunOfANode(long seed) {
    SimulatedCluster cluster = startInterruptedFounding(seed);

    restartEmpty(cluster, List.of(1, 2));
    cluster.getNetwork().dropMessages(Network.Filter.NONE);
    assertNodesWaitForInit(cluster, List.of(1, 2));

    assertThat(initCluster(cluster, 0, 8)).isCompleted();
    assertNodesBecomeReady(cluster);
  }

  private static SimulatedCluster startInterruptedFounding(long seed) {
    SimulatedCluster cluster = startEmptyNodes(seed);
    cluster.getNetwork().dropMessages((_, _, channel) -> channel == ROOT_GROUP);
    assertThat(initCluster(cluster, 0, 7)).isCompleted();
    cluster.getScheduler().runFor(SECOND);
    return cluster;
  }

  private static SimulatedCluster startEmptyNodes(long seed) {
    ClusterSettings settings =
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
            TestCluster.RAFT_SETTINGS);
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(seed, Scheduler.TraceLevel.NONE), settings);
    cluster.disableAutoInit();
    restartEmpty(cluster, NODE_IDS);
    return cluster;
  }

  private static void restartEmpty(SimulatedCluster cluster, List<Integer> nodeIds) {
    nodeIds.forEach(cluster::crashNode);
    cluster.getScheduler().runFor(SECOND);
    nodeIds.forEach(nodeId -> startWithDisk(cluster, nodeId, new Disk()));
    cluster.getScheduler().runFor(3 * SECOND);
  }

  private static void startWithDisk(SimulatedCluster cluster, int nodeId, Disk disk) {
    cluster.getConsensus().replaceDisk(nodeId, disk);
    cluster.startNode(nodeId);
  }

  private static void assertNodesWaitForInit(SimulatedCluster cluster, List<Integer> nodeIds) {
    cluster.getScheduler().runFor(20 * SECOND);
    for (int nodeId : nodeIds) {
      assertThat(getStatus(cluster, nodeId).getIsReady()).isFalse();
      assertThat(getStatus(cluster, nodeId).getRoot().getRecoveryDetail()).contains("'factd init'");
    }
  }

  private static CompletableFuture<InitClusterResponse> initCluster(
      SimulatedCluster cluster, int nodeId, long requestId) {
    CompletableFuture<InitClusterResponse> response =
        cluster
            .getNode(nodeId)
            .getApi()
            .initCluster(InitClusterRequest.newBuilder().setRequestId(requestId).build());
    cluster.getScheduler().runUntil(response::isDone, SECOND);
    return response;
  }

  private static void assertNodesBecomeReady(SimulatedCluster cluster) {
    cluster.getScheduler().runFor(20 * SECOND);
    assertThat(NODE_IDS).allMatch(nodeId -> getStatus(cluster, nodeId).getIsReady());
  }

  private static NodeStatus getStatus(SimulatedCluster cluster, int nodeId) {
    CompletableFuture<NodeStatus> status = cluster.getNode(nodeId).getApi().getStatus();
    cluster.getScheduler().runUntil(status::isDone, SECOND);
    return status.resultNow();
  }

  private static void assertRefused(CompletableFuture<?> response, ErrorCode code, String text) {
    assertThat(response.exceptionNow())
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            RequestException.class,
            error -> assertThat(error.getDetail().getCode()).isEqualTo(code));
  }
}
