package dev.factd.core.root;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTreeTest {
  private static final int FANOUT = 12;

  private final Map<Integer, Integer> lostPercents = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 48, 500})
  void noNodeServesMoreThanTheFanout(int nodeCount) {
    Map<Integer, Long> childCounts = countChildren(nodeCount, _ -> true);

    assertThat(childCounts).containsEntry(RelayTree.NO_RELAY, (long) FANOUT);
    assertThat(childCounts.values()).allMatch(count -> count <= FANOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 500})
  void unhealthyNodeIsNoRelay(int nodeCount) {
    assertThat(countChildren(nodeCount, id -> id != 4)).containsKey(5).doesNotContainKey(4);
  }

  @Test
  void nodeThatLosesMuchMoreCpuTimeThanOthersIsNoRelay() {
    Map<Integer, Long> usualCounts = countChildren(24, _ -> true);
    IntStream.range(0, 24).forEach(id -> lostPercents.put(id, 40 + id % 5));
    assertThat(countChildren(24, _ -> true)).isEqualTo(usualCounts).containsKey(4);

    lostPercents.put(4, 60);

    assertThat(countChildren(24, _ -> true))
        .doesNotContainKey(4)
        .containsEntry(RelayTree.NO_RELAY, (long) FANOUT);
  }

  /** Returns the number of non-voters by relay. */
  private Map<Integer, Long> countChildren(int nodeCount, IntPredicate isHealthy) {
    ClusterLayout.Builder builder = ClusterLayout.newBuilder().addAllVoters(List.of(0, 1, 2));
    IntStream.range(0, nodeCount).forEach(id -> builder.addNodes(NodeInfo.newBuilder().setId(id)));
    ClusterLayout layout = builder.build();
    return IntStream.range(3, nodeCount)
        .boxed()
        .collect(
            groupingBy(
                id ->
                    RelayTree.findRelayId(
                        layout,
                        id,
                        FANOUT,
                        isHealthy,
                        other -> lostPercents.getOrDefault(other, 0)),
                counting()));
  }
}
