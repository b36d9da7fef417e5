package dev.factd.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.NodeReport;
import dev.factd.protocol.Degradation;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes with five root voters, and shards on the even and on the odd nodes. */
class FaultToleranceTest {
  private static final Set<Integer> ALL_IDS = Set.of(0, 1, 2, 3, 4, 5);

  @Test
  void wholeZoneCanStopIfNoGroupHasAMajorityInIt() {
    FaultTolerance tolerance = new FaultTolerance(createTopology("aabbcc").build(), ALL_IDS);

    assertThat(tolerance.describeTolerance())
        .isEqualTo("The cluster can lose 1 node or 1 zone now.");
    assertThat(tolerance.listObstacles(Set.of(0, 1))).isEmpty();
    assertThat(tolerance.listObstacles(Set.of(0, 2)))
        .containsExactly("shard 0 needs 2 of the nodes [0, 2, 4], and only [4] would be ready");
    assertThat(new FaultTolerance(createTopology("aaabbb").build(), ALL_IDS).countLosableZones())
        .contains(0);
  }

  @Test
  void unreadyNodeBlocksOnlyTheNodesThatShareAShardWithIt() {
    FaultTolerance tolerance =
        new FaultTolerance(createTopology("aabbcc").build(), Set.of(1, 2, 3, 4, 5));

    assertThat(tolerance.countLosableNodes()).isZero();
    assertThat(IntStream.range(0, 6).filter(id -> tolerance.listObstacles(Set.of(id)).isEmpty()))
        .containsExactly(0, 1, 3, 5);
  }

  @Test
  void moveNeedsAMajorityOfItsTargetToo() {
    Topology.Builder topology = createTopology("aabbcc");
    topology.getShardsBuilder(0).addAllTargetReplicas(List.of(0, 2, 5));

    assertThat(new FaultTolerance(topology.build(), ALL_IDS).listObstacles(Set.of(0, 5)))
        .singleElement()
        .asString()
        .startsWith("the move of shard 0");
  }

  @Test
  void brokenLinkNeedsARelayThatKeepsRunning() {
    FaultTolerance tolerance =
        createTolerance(Set.of(0, 2, 4), 2, status -> status.addRelayedNodes(4));

    assertThat(tolerance.listObstacles(Set.of(0))).anyMatch(text -> text.contains("[[2, 4]]"));
    assertThat(
            createTolerance(ALL_IDS, 2, status -> status.addRelayedNodes(4))
                .listObstacles(Set.of(0)))
        .isEmpty();
  }

  @Test
  void reservedNodeCountsAsStoppedOnlyForOtherNodes() {
    FaultTolerance tolerance =
        createTolerance(ALL_IDS, 0, status -> status.setIsStopReserved(true));

    assertThat(IntStream.range(0, 6).filter(id -> tolerance.listObstacles(Set.of(id)).isEmpty()))
        .containsExactly(0, 1, 3, 5);
  }

  @Test
  void nodeThatLosesEntriesDoesNotCount() {
    FaultTolerance tolerance =
        createTolerance(
            ALL_IDS, 0, status -> status.setDegradation(Degradation.DEGRADATION_LARGE_PACKET_LOSS));

    assertThat(IntStream.range(0, 6).filter(id -> tolerance.listObstacles(Set.of(id)).isEmpty()))
        .containsExactly(0, 1, 3, 5);
  }

  private static FaultTolerance createTolerance(
      Set<Integer> readyIds, int changedId, UnaryOperator<NodeStatus.Builder> change) {
    List<NodeReport> reports = new ArrayList<>();
    for (int id : readyIds) {
      NodeStatus.Builder status =
          NodeStatus.newBuilder()
              .setIsReady(true)
              .setTopology(createTopology("aabbcc").setNodeId(id));
      NodeInfo node = status.getTopology().getNodes(id);
      reports.add(
          new NodeReport(node, (id == changedId ? change.apply(status) : status).build(), null));
    }
    return FaultTolerance.fromReports(reports);
  }

  @Test
  void largeClusterWithoutZonesGetsAWarning() {
    assertThat(new FaultTolerance(createTopology("aabbc ").build(), ALL_IDS).describeTolerance())
        .startsWith("The cluster can lose 1 node now. Some nodes have no zone");
  }

  private static Topology.Builder createTopology(String zones) {
    Topology.Builder topology = Topology.newBuilder().addAllRootVoters(List.of(0, 1, 2, 3, 4));
    for (int id = 0; id < zones.length(); id++) {
      topology.addNodesBuilder().setId(id).setZone(zones.substring(id, id + 1).strip());
    }
    topology.addShardsBuilder().addAllReplicas(List.of(0, 2, 4));
    topology.addShardsBuilder().addAllReplicas(List.of(1, 3, 5));
    return topology;
  }
}
