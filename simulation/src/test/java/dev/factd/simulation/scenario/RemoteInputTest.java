package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Topology;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leaders of one node share the copies of facts that only another node has. */
class RemoteInputTest {
  @Test
  void secondShardUsesACopyWhileItIsCurrent() {
    try (TestCluster context = TestCluster.startNodes(1, 2, 1, 0, 4)) {
      List<Integer> localShards = listShards(context, 0);
      String cost = context.findKey("cost", listShards(context, 1).getFirst());
      String first = context.findKey("first", localShards.getFirst());
      String second = context.findKey("second", localShards.getLast());
      context.putEvidence("rate", 1);
      context.defineFact(cost, Key.ofEvidence("rate"));
      context.defineFact(first, Key.ofFact(cost));
      context.startWorker();
      context.waitUntilValid(first);

      context.cluster.crashNode(1);
      context.defineFact(second, Key.ofFact(cost));

      assertThat(context.waitUntilValid(second).getValue())
          .isEqualTo(context.lookupFact(0, first).getValue());
      context.putEvidence("rate", 2);
      context.runFor(2_000);
      assertThat(context.lookupFact(0, second).getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  private static List<Integer> listShards(TestCluster context, int nodeId) {
    Topology topology = context.getStatus(0).getTopology();
    return IntStream.range(0, topology.getShardsCount())
        .filter(shard -> topology.getShards(shard).getReplicasList().contains(nodeId))
        .boxed()
        .toList();
  }
}
