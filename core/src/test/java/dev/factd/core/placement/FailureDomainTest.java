package dev.factd.core.placement;

import static dev.factd.core.placement.LayoutPlanner.computeFinalLayout;
import static dev.factd.core.placement.TestLayouts.addNode;
import static dev.factd.core.placement.TestLayouts.createNode;
import static dev.factd.core.placement.TestLayouts.removeNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.node.InitialLayout;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each letter of a string of labels is the zone, or the machine, of the node with its index. */
class FailureDomainTest {
  @ParameterizedTest
  @CsvSource({"abcaa, false, 3", "abcaa, true, 3", "abcab, false, 5", "abcaab, true, 5"})
  void rootGroupGrowsOnlyIfItOutlastsEveryDomain(String labels, boolean isMachine, int voterCount) {
    ClusterLayout layout = growCluster(labels, isMachine);

    assertThat(layout.getVotersList()).hasSize(voterCount);
    assertThat(findCriticalLabels(layout, labels)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedNodeMakesNoDomainCritical(boolean isMachine) {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String labels =
          random
              .ints(8, 'a', 'c' + seed % 3)
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      ClusterLayout layout = growCluster(labels.substring(0, 3), isMachine);
      for (int id = 3; id < labels.length(); id++) {
        Set<Character> criticalLabels = findCriticalLabels(layout, labels);

        layout = computeFinalLayout(addNode(layout, createLabeledNode(labels, id, isMachine)));

        assertThat(criticalLabels)
            .as("node %d of %s", id, labels)
            .containsAll(findCriticalLabels(layout, labels));
      }
    }
  }

  /** Two replicas of each shard share a machine in zone a, so the cluster can lose zone b. */
  @ParameterizedTest
  @ValueSource(strings = {"aabb", "aabbb", "aabba"})
  void separationOfTwoReplicasOnOneMachineKeepsTheirZone(String zones) {
    List<NodeInfo> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(id -> createNode(id, zones.substring(id, id + 1), "m" + Math.max(id, 1)))
            .toList();
    ClusterLayout layout = InitialLayout.createLayout(nodes.subList(0, 3), 6, 3, 0);

    for (NodeInfo node : nodes.subList(3, nodes.size())) {
      layout = computeFinalLayout(addNode(layout, node));
      assertThat(findCriticalLabels(layout, zones)).containsExactly('a');
    }

    // A second machine in zone a separates them.
    assertThat(findCriticalLabels(layout, "11234").isEmpty()).isEqualTo(zones.endsWith("a"));
  }

  @Test
  void storedLayoutWithAMajorityInOneZoneIsCorrected() {
    ClusterLayout stored =
        growCluster("abcaa", false).toBuilder()
            .setRootVoterCount(5)
            .clearVoters()
            .addAllVoters(List.of(0, 1, 2, 3, 4))
            .build();

    assertThat(findCriticalLabels(computeFinalLayout(stored), "abcaa")).isEmpty();
  }

  @Test
  void removalShrinksTheRootGroupInsteadOfFillingOneZone() {
    ClusterLayout layout = computeFinalLayout(removeNode(growCluster("abcaba", false), 4));

    assertThat(findCriticalLabels(layout, "abcaba")).isEmpty();
  }

  private static ClusterLayout growCluster(String labels, boolean isMachine) {
    ClusterLayout layout =
        InitialLayout.createLayout(
            IntStream.range(0, 3).mapToObj(id -> createLabeledNode(labels, id, isMachine)).toList(),
            6,
            3,
            0);
    for (int id = 3; id < labels.length(); id++) {
      layout = computeFinalLayout(addNode(layout, createLabeledNode(labels, id, isMachine)));
    }
    return layout;
  }

  private static NodeInfo createLabeledNode(String labels, int id, boolean isMachine) {
    String label = labels.substring(id, id + 1);
    return isMachine ? createNode(id, "", label) : createNode(id, label, "");
  }

  /** Returns the labels without whose nodes some group has no majority. */
  private static Set<Character> findCriticalLabels(ClusterLayout layout, String labels) {
    return Stream.concat(
            Stream.of(layout.getVotersList()),
            layout.getShardsList().stream().map(Placement::getReplicasList))
        .flatMap(
            group ->
                group.stream()
                    .map(labels::charAt)
                    .filter(
                        label ->
                            2 * group.stream().filter(id -> labels.charAt(id) == label).count()
                                >= group.size()))
        .collect(Collectors.toSet());
  }
}
