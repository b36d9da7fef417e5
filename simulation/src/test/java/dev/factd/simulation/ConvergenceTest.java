package dev.factd.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConvergenceTest {
  /** Each character of {@code zones} is a node's zone, and a hyphen is a node without one. */
  @ParameterizedTest
  @CsvSource({"-----, 5", "-aaaa, 5", "-aaa, 4", "--aaa, 4", "-aaab, 4", "-aabb, 5", "aaaab, 5"})
  void nodeWithoutALabelCountsAsOneZone(String zones, int expectedCount) {
    Topology.Builder topology = Topology.newBuilder();
    for (int id = 0; id < zones.length(); id++) {
      topology.addNodesBuilder().setId(id).setZone(zones.substring(id, id + 1).replace("-", ""));
    }

    assertThat(Convergence.countSpreadVoters(topology.build())).isEqualTo(expectedCount);
  }
}
