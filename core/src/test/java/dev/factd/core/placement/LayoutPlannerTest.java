package dev.factd.core.placement;

import static dev.factd.core.placement.TestLayouts.addNode;
import static dev.factd.core.placement.TestLayouts.createLayout;
import static dev.factd.core.placement.TestLayouts.createNode;
import static dev.factd.core.placement.TestLayouts.removeNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.factd.core.node.InitialLayout;
import dev.factd.core.placement.ClusterObservation.ShardReport;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.EntryPosition;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutPlannerTest {
  private static final EntryPosition POSITION =
      EntryPosition.newBuilder().setTerm(2).setIndex(7).build();

  private int moveCount;

  @Test
  void newNodeGetsItsShareWithTheFewestMoves() {
    ClusterLayout layout = planUntilStable(createLayout(4, 12), Map.of());
    assertThat(moveCount).isEqualTo(9);
    for (int nodeId = 0; nodeId < 4; nodeId++) {
      assertThat(countReplicas(layout, nodeId)).isEqualTo(9);
      assertThat(countPreferredLeaders(layout, nodeId)).isEqualTo(3);
    }
    assertThat(layout.getVotersList()).containsExactly(0, 1, 2);
  }

  @Test
  void leavingNodeIsDroppedOnlyAfterItsReplicasAndItsVoteHaveMoved() {
    ClusterLayout layout = planUntilStable(removeNode(createLayout(4, 6), 1), Map.of());
    assertThat(Layouts.listNodeIds(layout)).containsExactly(0, 2, 3);
    assertThat(layout.getRemovedNodesList()).containsExactly(1);
    assertThat(layout.getVotersList()).containsExactly(0, 2, 3);
    assertThat(countReplicas(layout, 3)).isEqualTo(6);
  }

  @Test
  void noShardMovesOffOrOntoANodeThatIsOnlyDown() {
    for (NodeHealth health : List.of(NodeHealth.UNREADY, NodeHealth.UNREACHABLE)) {
      ClusterLayout layout = createLayout(4, 6);
      assertThat(planUntilStable(layout, Map.of(0, health)).getShardsList())
          .isEqualTo(layout.getShardsList());
      assertThat(planUntilStable(layout, Map.of(3, health))).isEqualTo(layout);
    }
  }

  @Test
  void deadNodeLosesItsReplicasOnlyIfAnotherNodeCanTakeThem() {
    Map<Integer, NodeHealth> health = Map.of(0, NodeHealth.DEAD);
    assertThat(planUntilStable(createLayout(3, 6), health)).isEqualTo(createLayout(3, 6));
    ClusterLayout layout = planUntilStable(createLayout(4, 6), health);
    assertThat(countReplicas(layout, 0)).isZero();
    assertThat(layout.getVotersList()).containsExactly(1, 2, 3);
    assertThat(Layouts.listNodeIds(layout)).contains(0);
  }

  @Test
  void moveToAFailedNodeIsRedirectedAndIgnoresTheReportOfTheOldTarget() {
    ClusterLayout moving = planStep(removeNode(createLayout(5, 1), 2), Map.of()).orElseThrow();
    assertThat(moving.getShards(0).getTargetList()).containsExactly(0, 1, 3);

    ClusterLayout redirected =
        planWithReport(moving, Map.of(3, NodeHealth.UNREACHABLE), List.of(0, 1, 2), 0);
    assertThat(redirected.getShards(0).getTargetList()).containsExactly(0, 1, 4);
    assertThat(Layouts.listHosts(redirected.getShards(0))).contains(3);

    ClusterLayout afterLateReport =
        planWithReport(redirected, Map.of(), List.of(0, 1, 3), moving.getGeneration());
    assertThat(afterLateReport.getShards(0)).isEqualTo(redirected.getShards(0));

    Placement moved =
        planWithReport(redirected, Map.of(), List.of(0, 1, 4), redirected.getGeneration())
            .getShards(0);
    assertThat(moved.getReplicasList()).containsExactly(0, 1, 4);
    assertThat(Layouts.setTarget(moved, List.of(0, 1, 3), 9).getReplicasPosition())
        .isEqualTo(POSITION);
  }

  @Test
  void votersDoNotChangeAgainBeforeTheLogHasFollowed() {
    ClusterLayout layout = planStep(removeNode(createLayout(4, 1), 2), Map.of()).orElseThrow();
    assertThat(layout.getVotersList()).containsExactly(0, 1, 2, 3);
    ClusterObservation observation =
        new ClusterObservation(observe(layout, Map.of()).nodeHealth(), Set.of(0, 1, 2), Map.of());
    assertThat(LayoutPlanner.planNextLayout(layout, observation)).isEmpty();
  }

  /** Each such pair is one whose failure stops a shard. Three zones of eight have 192 pairs. */
  @Test
  void fewPairsOfNodesShareAShard() {
    List<NodeInfo> nodes =
        IntStream.range(0, 24).mapToObj(id -> createNode(id, "z" + id / 8, "")).toList();
    ClusterLayout founded = InitialLayout.createLayout(nodes, 72, 3, 0);
    ClusterLayout grown =
        InitialLayout.createLayout(
            nodes.stream().filter(node -> node.getId() % 8 < 4).toList(), 72, 3, 0);
    for (NodeInfo node : nodes) {
      grown = node.getId() % 8 < 4 ? grown : addNode(grown, node);
    }
    assertThat(countSharingPairs(founded)).isEqualTo(48);
    assertThat(countSharingPairs(LayoutPlanner.computeFinalLayout(grown))).isLessThan(80);
  }

  private static long countSharingPairs(ClusterLayout layout) {
    return layout.getShardsList().stream()
        .flatMap(shard -> Sets.combinations(Set.copyOf(shard.getReplicasList()), 2).stream())
        .map(Set::copyOf)
        .distinct()
        .count();
  }

  @Test
  void rootVotersLeaveALostZoneAndReturnToIt() {
    ClusterLayout layout = createLayout(9, 9);
    for (int id = 0; id < 9; id++) {
      layout = addNode(layout, createNode(id, "z" + id / 3, ""));
    }
    NodeHealth silent = NodeHealth.UNREACHABLE;
    NodeHealth dead = NodeHealth.DEAD;

    ClusterLayout waiting =
        planUntilStable(planUntilStable(layout, Map.of()), Map.of(0, silent, 1, silent, 2, silent));
    ClusterLayout reduced = planUntilStable(waiting, Map.of(0, dead, 1, dead, 2, dead));

    assertThat(waiting.getVotersList().stream().map(id -> id / 3))
        .containsExactlyInAnyOrder(0, 1, 1, 2, 2);
    assertThat(reduced.getVotersList()).hasSize(5).doesNotContain(0, 1, 2);
    assertThat(
            planUntilStable(reduced, Map.of()).getVotersList().stream()
                .collect(Collectors.groupingBy(id -> id / 3, Collectors.counting()))
                .values())
        .containsExactlyInAnyOrder(1L, 2L, 2L);
  }

  @Test
  void replacementOfASilentVoterLetsNoZoneCommitAlone() {
    for (String zones : List.of("abca", "abcaba")) {
      ClusterLayout layout = createLayout(zones.length(), 1);
      for (int id = 0; id < zones.length(); id++) {
        layout = addNode(layout, createNode(id, zones.substring(id, id + 1), ""));
      }
      layout = planUntilStable(layout, Map.of());

      ClusterLayout next = planUntilStable(layout, Map.of(1, NodeHealth.UNREACHABLE));

      assertThat(new RootWitnesses().getWitnessIds(layout)).isEmpty();
      if (layout.getVotersCount() == 3) {
        assertThat(next.getVotersList()).containsExactlyInAnyOrder(0, 2, 3);
        assertThat(new RootWitnesses().getWitnessIds(next)).containsExactlyInAnyOrder(1, 2);
        assertThat(planUntilStable(next, Map.of()).getVotersList()).contains(1, 2).hasSize(3);
      } else {
        assertThat(next.getVotersList()).isEqualTo(layout.getVotersList());
      }
    }
  }

  @Test
  void demotedVoterIsReplacedOnceItIsSilent() {
    ClusterLayout layout = createLayout(4, 1);
    for (NodeHealth health : List.of(NodeHealth.UNREADY, NodeHealth.UNREACHABLE, NodeHealth.DEAD)) {
      ClusterObservation observation =
          new ClusterObservation(
              observe(layout, Map.of(2, health)).nodeHealth(), Set.of(0, 1), Map.of());
      assertThat(LayoutPlanner.planNextLayout(layout, observation).orElse(layout).getVotersList())
          .isEqualTo(health.isSilent() ? List.of(0, 1) : List.of(0, 1, 2));
    }
  }

  @Test
  void newVoterTakesTheVoteOfTheLeavingNodeAndNotOfADemotedOne() {
    ClusterLayout layout =
        createLayout(6, 0).toBuilder()
            .setReplicaCount(5)
            .addAllVoters(List.of(3, 4, 5))
            .addLeavingNodes(4)
            .build();
    Map<Integer, NodeHealth> health = Map.of(3, NodeHealth.UNREACHABLE, 4, NodeHealth.UNREACHABLE);
    ClusterObservation observation =
        new ClusterObservation(observe(layout, health).nodeHealth(), Set.of(0, 1, 2, 5), Map.of());

    assertThat(LayoutPlanner.planNextLayout(layout, observation).orElseThrow().getVotersList())
        .containsExactly(0, 1, 2, 3, 5);
  }

  @Test
  void replacementOfEitherOfTwoDeadNodesFinishes() {
    assertThat(replaceDeadNode(1, 3, NodeHealth.UNREACHABLE)).doesNotContain(1);
    assertThat(replaceDeadNode(3, 1, NodeHealth.UNREACHABLE)).doesNotContain(3);

    assertThat(replaceDeadNode(1, 3, NodeHealth.DEAD)).doesNotContain(1);
    assertThat(replaceDeadNode(3, 1, NodeHealth.DEAD)).doesNotContain(3);
  }

  /** Returns the node ids of a cluster of five replicas once its layout is stable. */
  private List<Integer> replaceDeadNode(int nodeId, int otherNodeId, NodeHealth otherHealth) {
    ClusterLayout.Builder layout =
        createLayout(6, 1).toBuilder()
            .setReplicaCount(5)
            .addAllVoters(List.of(3, 4))
            .addLeavingNodes(nodeId);
    layout.getShardsBuilder(0).addAllReplicas(List.of(3, 4));
    return Layouts.listNodeIds(
        planUntilStable(layout.build(), Map.of(nodeId, NodeHealth.DEAD, otherNodeId, otherHealth)));
  }

  @Test
  void groupsGrowBackAfterAForcedMembership() {
    ClusterLayout layout =
        planUntilStable(
            MembershipChanges.dropLostNodes(createLayout(3, 4), Set.of(1), List.of(1)), Map.of());
    assertThat(listGroups(layout)).containsOnly(List.of(1));
    layout = addNode(addNode(layout, createNode(3, "", "")), createNode(4, "", ""));
    assertThat(listGroups(planUntilStable(layout, Map.of())))
        .allSatisfy(group -> assertThat(group).containsExactlyInAnyOrder(1, 3, 4));
  }

  @Test
  void randomLabelsEndWithEveryGroupInTheMostZonesAndMachines() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int nodeCount = random.nextInt(3, 10);
      int zoneCount = random.nextInt(1, 5);
      ClusterLayout labeled = createLayout(nodeCount, random.nextInt(1, 30));
      List<String> zones = new ArrayList<>();
      List<String> machines = new ArrayList<>();
      for (int id = 0; id < nodeCount; id++) {
        zones.add("z" + random.nextInt(zoneCount));
        machines.add(zones.getLast() + "m" + random.nextInt(2));
        labeled = addNode(labeled, createNode(id, zones.getLast(), machines.getLast()));
      }
      List<List<Integer>> groups = listGroups(planUntilStable(labeled, Map.of()));
      // If one of two zones has every majority, no machine of the other may take a second replica.
      Set<String> medianZones =
          groups.stream()
              .map(group -> group.stream().map(zones::get).sorted().toList().get(group.size() / 2))
              .collect(Collectors.toSet());
      String majorityZone = medianZones.iterator().next();
      boolean needsSharedMachine =
          Set.copyOf(zones).size() == 2
              && medianZones.size() == 1
              && machines.stream().filter(name -> name.startsWith(majorityZone)).distinct().count()
                  == 1;
      if (needsSharedMachine) {
        assertThat(labeled.getShardsList())
            .as("zones of the majorities before planning, with seed %d", seed)
            .map(shard -> shard.getReplicasList().stream().map(zones::get).sorted().toList().get(1))
            .containsOnly(majorityZone);
      }
      boolean needsThreeVoters =
          nodeCount < 5
              || favorsThreeVoters(zones, groups.getFirst())
              || (!needsSharedMachine && favorsThreeVoters(machines, groups.getFirst()));
      assertThat(groups.getFirst()).as("seed %d", seed).hasSize(needsThreeVoters ? 3 : 5);
      assertThat(groups.subList(1, groups.size())).allMatch(group -> group.size() == 3);
      for (List<Integer> group : groups) {
        assertThat(group).doesNotHaveDuplicates();
        assertThat(group.stream().map(zones::get).distinct())
            .as("zones with seed %d", seed)
            .hasSize(Math.min(group.size(), Set.copyOf(zones).size()));
        assertThat(group.stream().map(machines::get).distinct())
            .as("machines with seed %d", seed)
            .hasSize(
                Math.min(
                    needsSharedMachine ? 1 + group.size() / 2 : group.size(),
                    Set.copyOf(machines).size()));
      }
    }
  }

  /** Returns whether three voters outlast one of the {@code labels} that five cannot. */
  private static boolean favorsThreeVoters(List<String> labels, List<Integer> voters) {
    Set<String> distinct = Set.copyOf(labels);
    if (distinct.size() == 2) {
      // Five voters would move the majority to the other label.
      List<String> voterLabels = voters.stream().map(labels::get).sorted().toList();
      return Collections.frequency(labels, voterLabels.get(voters.size() / 2)) < 3;
    }
    return distinct.size() >= 3
        && distinct.stream()
                .mapToInt(label -> Math.min(2, Collections.frequency(labels, label)))
                .sum()
            < 5;
  }

  /** Checks the invariants of each step. */
  private ClusterLayout planUntilStable(ClusterLayout first, Map<Integer, NodeHealth> health) {
    ClusterLayout layout = first;
    for (int stepCount = 0; stepCount < 1000; stepCount++) {
      ClusterLayout next = planStep(layout, health).orElse(null);
      if (next == null) {
        return layout;
      }
      assertThat(
              Sets.symmetricDifference(
                  Set.copyOf(layout.getVotersList()), Set.copyOf(next.getVotersList())))
          .hasSizeLessThan(2);
      List<Integer> destinations = new ArrayList<>();
      for (Placement placement : next.getShardsList()) {
        assertThat(Layouts.listNodeIds(next)).containsAll(Layouts.listHosts(placement));
        destinations.addAll(
            Layouts.subtract(placement.getTargetList(), placement.getReplicasList()));
      }
      for (int nodeId : destinations) {
        assertThat(destinations.stream().filter(id -> id == nodeId))
            .hasSizeLessThanOrEqualTo(ShardPlanner.MAX_INCOMING_MOVE_COUNT);
      }
      moveCount += destinations.size();
      layout = next;
    }
    throw new AssertionError("planning does not end for " + first);
  }

  @Test
  void lostSplitWaitsForEveryNodeThatMayHaveTheOnlyCopy() {
    ClusterLayout layout = createLayout(3, 1);
    ClusterObservation unreachable = observe(layout, Map.of(2, NodeHealth.UNREACHABLE));
    ClusterObservation dead = observe(layout, Map.of(2, NodeHealth.DEAD));
    Map<Integer, Boolean> oneCopy = Map.of(0, false, 1, true);
    Map<Integer, Boolean> noCopy = Map.of(0, false, 1, false);

    assertThat(SplitPlanner.chooseSurvivors(layout, unreachable, oneCopy)).isEmpty();
    assertThat(SplitPlanner.chooseSurvivors(layout, dead, oneCopy)).contains(List.of(1));
    assertThat(SplitPlanner.chooseSurvivors(layout, dead, noCopy)).isEmpty();
    ClusterLayout leaving = layout.toBuilder().addLeavingNodes(2).build();
    assertThat(SplitPlanner.chooseSurvivors(leaving, unreachable, noCopy)).contains(List.of());
  }

  @Test
  void recoveredShardStartsOnAllSurvivorsAndThenShrinksToTheReplicaCount() {
    List<Integer> survivors = List.of(0, 1, 2, 3);
    ClusterLayout pending = planLostSplit(createLayout(4, 1), survivors);
    assertThat(Layouts.isRecovering(pending, 1)).isTrue();
    assertThat(pending.getShards(1).getReplicasList()).isEqualTo(survivors);

    ClusterLayout completed = planLostSplit(pending, survivors);
    assertThat(Layouts.isRecovering(completed, 1)).isFalse();
    assertThat(completed.getShards(1).getTargetList()).containsExactly(0, 1, 2);
  }

  private static ClusterLayout planLostSplit(ClusterLayout layout, List<Integer> survivors) {
    return SplitPlanner.planNextLayout(
            layout, observe(layout, Map.of()), _ -> 2, () -> Optional.of(survivors))
        .orElseThrow();
  }

  private static Optional<ClusterLayout> planStep(
      ClusterLayout layout, Map<Integer, NodeHealth> health) {
    return LayoutPlanner.planNextLayout(layout, observe(layout, health));
  }

  private static ClusterLayout planWithReport(
      ClusterLayout layout,
      Map<Integer, NodeHealth> health,
      List<Integer> voters,
      long generation) {
    ClusterObservation converged = observe(layout, health);
    return LayoutPlanner.planNextLayout(
            layout,
            new ClusterObservation(
                converged.nodeHealth(),
                converged.rootVoters(),
                Map.of(0, new ShardReport(voters, generation, POSITION))))
        .orElse(layout);
  }

  private static ClusterObservation observe(ClusterLayout layout, Map<Integer, NodeHealth> health) {
    return ClusterObservation.assumeConverged(
        layout, id -> health.getOrDefault(id, NodeHealth.READY));
  }

  private static List<List<Integer>> listGroups(ClusterLayout layout) {
    return Stream.concat(
            Stream.of(layout.getVotersList()),
            layout.getShardsList().stream().map(Placement::getReplicasList))
        .map(List::copyOf)
        .toList();
  }

  private static long countReplicas(ClusterLayout layout, int nodeId) {
    return layout.getShardsList().stream()
        .filter(placement -> placement.getReplicasList().contains(nodeId))
        .count();
  }

  private static long countPreferredLeaders(ClusterLayout layout, int nodeId) {
    return layout.getShardsList().stream()
        .filter(placement -> placement.getReplicas(0) == nodeId)
        .count();
  }
}
