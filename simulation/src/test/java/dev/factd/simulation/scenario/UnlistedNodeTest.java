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
  /** Node 0 waits for node 3, so the recovery does not finish. */
  @Test
  void unfinishedRecoveryLeavesTheirTermUnchanged() {
    TestCluster context = TestCluster.startWithLearners(1, 1);
    context.putEvidence("rate", 1);
    context.electLeader(ROOT_GROUP, 1);
    List.of(0, 3).forEach(context.cluster::crashNode);

    context.cluster.startWithRecoveryFlag(0, Set.of(0, 3));
    context.runFor(2_000);
    context.electLeader(ROOT_GROUP, 2);
    context.runFor(5_000);

    assertThat(List.of(1, 2))
        .noneMatch(id -> RecoveryEpoch.isBetween(0, context.getStatus(id).getRoot().getTerm()));
  }

  @Test
  void droppedNodesExitAfterAListedNodeWithoutTheFlagHasPassedThemTheTerm() {
    TestCluster context = passTermThroughAListedNode();

    context.healNetwork();
    context.runFor(5_000);

    assertThat(context.cluster.getNodes())
        .extracting(node -> node.getProcess().isRunning())
        .containsExactly(true, true, false, false, false, true);
  }

  /** Otherwise the survivors' epoch, as FACTD_MIN_EPOCH, admits the dropped nodes too. */
  @Test
  @ExpectedToFail(
      value = "a listed node without the flag passes the recovery's term to the dropped nodes",
      withExceptions = OpenBugException.class)
  void droppedNodesHaveALowerEpochBesideAListedNodeWithoutTheFlag() {
    TestCluster context = passTermThroughAListedNode();

    long survivorEpoch = context.cluster.getNode(0).getApi().getRecoveryEpoch();
    long droppedEpoch = context.cluster.getNode(2).getApi().getRecoveryEpoch();

    OpenBugException.assertBugIsFixed(() -> assertThat(droppedEpoch).isLessThan(survivorEpoch));
  }

  /** Node 1 lacks the flag, and reaches the dropped voters while the recovery waits for node 5. */
  private static TestCluster passTermThroughAListedNode() {
    TestCluster context = TestCluster.startNodes(1, 6, 5, 0, 1);
    Set<Integer> survivorIds = Set.of(0, 1, 5);
    IntStream.range(0, 6).forEach(context::waitUntilReady);
    context.electLeader(ROOT_GROUP, 2);
    List.of(0, 5).forEach(context.cluster::crashNode);
    keepOnlyLinksWithin(context, Set.of(0, 1), Set.of(2, 3, 4));
    List.of(5, 0).forEach(id -> context.cluster.startWithRecoveryFlag(id, survivorIds));
    context.runFor(5_000);

    keepOnlyLinksWithin(context, Set.of(1, 2, 3, 4), Set.of());
    context.waitUntil(() -> !context.getReplica(2, ROOT_GROUP).isLeader());
    keepOnlyLinksWithin(context, survivorIds, Set.of(2, 3, 4));
    context.runFor(20_000);
    return context;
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
