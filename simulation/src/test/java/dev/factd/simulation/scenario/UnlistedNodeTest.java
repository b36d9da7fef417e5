package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that keep running although {@code --force-members} does not list them. */
class UnlistedNodeTest {
  private static final Set<Integer> SURVIVOR_IDS = Set.of(0, 1, 5);
  private static final Set<Integer> DROPPED_IDS = Set.of(2, 3, 4);

  /** Node 0 waits for the log position of node 3, so the recovery does not finish. */
  @Test
  void unfinishedRecoveryLeavesTheirTermUnchanged() {
    TestCluster context = TestCluster.startWithLearners(1, 1);
    context.putEvidence("rate", 1);
    context.electLeader(ROOT_GROUP, 1);
    List.of(0, 3).forEach(context.cluster::crashNode);

    context.network.dropMessages(TestCluster.matchNode(3, ROOT_GROUP));
    List.of(0, 3).forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.of(0, 3)));
    context.runFor(2_000);
    context.electLeader(ROOT_GROUP, 2);
    context.runFor(5_000);

    assertThat(List.of(1, 2))
        .noneMatch(id -> RecoveryEpoch.isBetween(0, context.getStatus(id).getRoot().getTerm()));
  }

  /** Otherwise the survivors' epoch, as FACTD_MIN_EPOCH, admits the dropped nodes too. */
  @Test
  void droppedNodesHaveALowerEpochBesideAListedNodeWithoutTheFlag() {
    TestCluster context = startCluster();
    keepOnlyLinksWithin(context, Set.of(0, 1), DROPPED_IDS);
    List.of(5, 0).forEach(id -> context.cluster.startWithRecoveryFlag(id, SURVIVOR_IDS));
    context.runFor(5_000);
    keepOnlyLinksWithin(context, Set.of(1, 2, 3, 4), Set.of());
    context.runFor(10_000);
    keepOnlyLinksWithin(context, SURVIVOR_IDS, DROPPED_IDS);
    context.runFor(20_000);

    assertThat(getEpoch(context, 2)).isZero();
    assertThat(context.getStatus(0).getRoot().getRecoveryDetail())
        .contains("waiting for nodes [1], which --force-members lists");

    context.cluster.crashNode(1);
    context.cluster.startWithRecoveryFlag(1, SURVIVOR_IDS);
    SURVIVOR_IDS.stream().sorted().forEach(context::waitUntilReady);
    assertThat(getEpoch(context, 2)).isLessThan(getEpoch(context, 0));
  }

  @Test
  void droppedNodesExitAfterARestartedSurvivorHasPassedThemTheTerm() {
    TestCluster context = passTermThroughARestartedSurvivor();

    context.healNetwork();
    context.runFor(5_000);

    assertThat(context.cluster.getNodes())
        .extracting(node -> node.getProcess().isRunning())
        .containsExactly(true, true, false, false, false, true);
  }

  @Test
  @ExpectedToFail(
      value = "a survivor that restarts keeps the recovery's term, but not the list of survivors",
      withExceptions = OpenBugException.class)
  void droppedNodesHaveALowerEpochAfterASurvivorHasRestartedDuringTheRecovery() {
    TestCluster context = passTermThroughARestartedSurvivor();

    long survivorEpoch = getEpoch(context, 0);
    long droppedEpoch = getEpoch(context, 2);

    assertThat(survivorEpoch).isPositive();
    OpenBugException.assertBugIsFixed(() -> assertThat(droppedEpoch).isLessThan(survivorEpoch));
  }

  /** Node 2 leads the root group, and nodes 0 and 5 are down. */
  private static TestCluster startCluster() {
    TestCluster context = TestCluster.startNodes(1, 6, 5, 0, 1);
    IntStream.range(0, 6).forEach(context::waitUntilReady);
    context.electLeader(ROOT_GROUP, 2);
    List.of(0, 5).forEach(context.cluster::crashNode);
    return context;
  }

  /** Node 1 restarts without the flag before an election, and reaches the dropped voters. */
  private static TestCluster passTermThroughARestartedSurvivor() {
    TestCluster context = startCluster();
    context.cluster.crashNode(1);
    context.network.dropMessages(
        (senderId, receiverId, channel) ->
            SURVIVOR_IDS.contains(senderId) != SURVIVOR_IDS.contains(receiverId)
                || (channel == ROOT_GROUP && senderId == 5));
    List.of(5, 0, 1).forEach(id -> context.cluster.startWithRecoveryFlag(id, SURVIVOR_IDS));
    context.runFor(5_000);
    context.cluster.crashNode(1);
    keepOnlyLinksWithin(context, Set.of(1, 2, 3, 4), Set.of());
    context.cluster.startNode(1);

    context.waitUntil(() -> !context.getReplica(2, ROOT_GROUP).isLeader());
    keepOnlyLinksWithin(context, SURVIVOR_IDS, DROPPED_IDS);
    context.runFor(20_000);
    return context;
  }

  private static long getEpoch(TestCluster context, int nodeId) {
    return context.cluster.getNode(nodeId).getApi().getRecoveryEpoch();
  }

  private static void keepOnlyLinksWithin(
      TestCluster context, Set<Integer> nodeIds, Set<Integer> otherNodeIds) {
    context.network.dropMessages(
        (senderId, receiverId, _) ->
            !nodeIds.containsAll(List.of(senderId, receiverId))
                && !otherNodeIds.containsAll(List.of(senderId, receiverId)));
  }

  @Test
  void droppedNodesExitAlthoughTheyHaveStartedALaterEpoch() {
    TestCluster context = new TestCluster(1);
    List<Integer> droppedIds = List.of(1, 2);
    context.putEvidence("rate", 1);
    List.of(0, 1, 2).forEach(context.cluster::crashNode);
    context.network.dropMessages((senderId, receiverId, _) -> (senderId == 0) != (receiverId == 0));
    context.cluster.startWithRecoveryFlag(0, Set.of(0));
    context.waitUntilReady(0);
    droppedIds.forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.of()));
    droppedIds.forEach(context::waitUntilReady);

    context.healNetwork();
    context.runFor(5_000);

    assertThat(context.cluster.getNodes())
        .extracting(node -> node.getProcess().isRunning())
        .containsExactly(true, false, false);
  }
}
