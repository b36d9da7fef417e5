package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.api.NodeConfig;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.RaftSettings;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator's request has the effect that the manual describes, or is refused. */
class OperatorRequestTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  @Test
  void isolatedNodeRefusesToTrustDisksWhileTheOthersServe() {
    TestCluster context = startCluster(3, 1);
    context.network.dropMessages(matchNode(0));
    context.runFor(10_000);

    boolean isAccepted = tryTrustDisks(context, 0);

    assertThat(isAccepted).as("request is accepted").isFalse();
  }

  @Test
  void restartedIsolatedNodeRefusesToTrustDisks() {
    TestCluster context = startCluster(3, 1);
    context.network.dropMessages(matchNode(0));
    context.cluster.crashNode(0);
    context.cluster.startNode(0);
    context.runFor(10_000);

    assertThat(tryTrustDisks(context, 0)).isFalse();
  }

  @Test
  void nodeThatHasKeptRunningAcceptsTheRequestForARestartedOne() {
    TestCluster context = startCluster(3, 1);
    List.of(1, 2).forEach(context.cluster::crashNode);
    context.cluster.startNode(1);
    context.runFor(10_000);

    assertThat(tryTrustDisks(context, 0)).isTrue();
    List.of(0, 1).forEach(context::waitUntilReady);
  }

  @Test
  void trustDisksEndsTheWaitAfterAnOrderlyShutdownOrIsRefused() {
    TestCluster context = startCluster(3, 1);
    NODE_IDS.reversed().forEach(id -> LeadershipHandoverTest.stopNodes(context, 5 * SECOND, id));
    List.of(1, 2).forEach(context.cluster::startNode);
    context.runFor(15_000);
    assertThat(context.getStatus(1).getIsReady()).isFalse();

    boolean isAccepted = tryTrustDisks(context, 1);
    context.runFor(70_000);

    assertThat(context.getStatus(1).getIsReady()).as("node 1 is ready").isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void trustDisksEndsTheWaitOfASoleVoter(int calledNodeId) {
    TestCluster context = TestCluster.startWithSpareNodes(1, 1, 2);
    for (int nodeId : List.of(1, 2)) {
      ChangeMembershipRequest addition =
          ChangeMembershipRequest.newBuilder()
              .setAdd(ClusterSettings.createNodeInfo(nodeId))
              .build();
      context.callWithRetries(api -> api.changeMembership(addition));
      context.waitUntilReady(nodeId);
    }
    context.runFor(5_000);
    List.of(2, 0).forEach(context.cluster::crashNode);
    context.cluster.startNode(0);
    context.runFor(15_000);
    assertThat(context.getStatus(0).getIsReady()).isFalse();

    assertThat(tryTrustDisks(context, calledNodeId)).isTrue();

    List.of(0, 1).forEach(context::waitUntilReady);
    // The disk may be an old copy, so no group may continue its versions.
    assertThat(context.cluster.getConsensus().getReplicas())
        .isNotEmpty()
        .allMatch(replica -> RecoveryEpoch.isBetween(0, replica.getLastPosition().index()));
  }

  /** {@code factd node remove} waits for the end of {@code is_rebalancing}. */
  @Test
  void removalEndsWhileAnUnrelatedNodeIsDown() {
    TestCluster context = startCluster(5, 10);
    context.cluster.crashNode(4);
    context.runFor(10_000);

    ChangeMembershipRequest removal = ChangeMembershipRequest.newBuilder().setRemove(0).build();
    context.callWithRetries(api -> api.changeMembership(removal));
    context.runFor(60_000);

    Topology topology = context.getStatus(1).getTopology();
    assertThat(topology.getNodesCount()).isEqualTo(4);
    assertThat(topology.getShardsList()).allMatch(shard -> shard.getTargetReplicasCount() == 0);
    assertThat(topology.getIsRebalancing()).as("is_rebalancing").isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a recovered shard cannot tell a new name from that of a lost subscription",
      withExceptions = OpenBugException.class)
  void newSubscriptionIsAcceptedAfterARecovery() {
    TestCluster context = startCluster(3, 1);
    recoverAllNodes(context);
    NODE_IDS.forEach(context::waitUntilReady);
    context.runFor(5_000);

    CompletableFuture<?> response =
        context.getApi(0).subscribe(SubscribeRequest.newBuilder().setName("new").build());
    context.waitUntil(response::isDone);

    if (response.isCompletedExceptionally()) {
      assertThat(response.exceptionNow()).hasMessageContaining("resynchronization required");
    }
    assertBugIsFixed(() -> assertThat(response).isCompleted());
  }

  /** A restore that follows takes its first version from the clock, and so reuses versions. */
  @Test
  void quickStartsWithARecoveryFlagPutNoEpochAheadOfTheClock() {
    TestCluster context = startCluster(3, 1);

    for (int startCount = 0; startCount < 20; startCount++) {
      recoverAllNodes(context);
      context.runFor(200);
    }
    NODE_IDS.forEach(context::waitUntilReady);

    long epoch = context.cluster.getNode(0).getApi().getRecoveryEpoch();
    long clockMicros = context.cluster.getConsensus().beginLossOfEntries();
    assertThat(epoch).isPositive();
    assertThat(epoch).isLessThan(clockMicros);
  }

  private static TestCluster startCluster(int nodeCount, int shardCount) {
    TestCluster context =
        new TestCluster(
            1,
            new ClusterSettings(
                nodeCount,
                0,
                3,
                shardCount,
                shardCount,
                NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
                NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
                NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
                0,
                new RaftSettings(SECOND, 5 * SECOND, 40, /* isTransferEnabled= */ true)));
    IntStream.range(0, nodeCount).forEach(context::waitUntilReady);
    return context;
  }

  private static void recoverAllNodes(TestCluster context) {
    NODE_IDS.forEach(context.cluster::crashNode);
    NODE_IDS.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.copyOf(NODE_IDS)));
  }

  /** Returns whether the node accepts the request. */
  private static boolean tryTrustDisks(TestCluster context, int nodeId) {
    context.cluster.getConsensus().beginLossOfEntries();
    CompletableFuture<?> response =
        context.getApi(nodeId).trustDisks(TrustDisksRequest.getDefaultInstance());
    context.waitUntil(response::isDone);
    return !response.isCompletedExceptionally();
  }
}
