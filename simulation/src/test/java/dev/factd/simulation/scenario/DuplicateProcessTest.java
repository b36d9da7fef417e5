package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.simulation.consensus.Disk;
import java.util.List;

/** A replaced process of node 1 resumes beside node 2, after a write that neither has seen. */
class DuplicateProcessTest {
  @SeededTest
  void replacedProcessAndDemotedNodeAnswerNothing(long seed) {
    try (TestCluster context = startWithValidQuote(seed)) {
      context.network.dropMessages(matchNode(2));
      context.runFor(10_000);
      replaceProcess(context);

      assertOriginalFormsNoMajority(context);
    }
  }

  @SeededTest
  void replacedProcessAndPeerThatHasLostItsFenceAnswerNothing(long seed) {
    try (TestCluster context = startWithValidQuote(seed)) {
      Disk oldDisk = context.cluster.getConsensus().copyDisk(2);
      replaceProcess(context);
      context.restartWithDisk(2, oldDisk);
      context.waitUntilReady(2);
      context.network.dropMessages(matchNode(2));
      context.electLeader(TestCluster.ROOT_GROUP, 0);

      assertOriginalFormsNoMajority(context);
    }
  }

  private static TestCluster startWithValidQuote(long seed) {
    TestCluster context = new TestCluster(seed);
    context.network.enableFencing();
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(1_000);
    return context;
  }

  private static void replaceProcess(TestCluster context) {
    context.cluster.getDuplicates().startDuplicate(1, new Disk());
    context.waitUntilReady(1);
  }

  private static void assertOriginalFormsNoMajority(TestCluster context) {
    context.putEvidence("rate", 2);
    context.runFor(10);
    context.network.dropMessages((_, _, _) -> true);
    context.runFor(100);
    context.network.dropMessages(matchNode(0));
    context.cluster.getDuplicates().swapProcesses(1);

    for (int attempt = 0; attempt < 20; attempt++) {
      for (int nodeId : List.of(2, 1)) {
        assertThat(context.lookupFact(nodeId, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
      }
      context.runFor(200);
    }
    context.cluster.getDuplicates().removeOriginal(1);
    context.healNetwork();
    List.of(0, 1, 2).forEach(context::waitUntilReady);
  }
}
