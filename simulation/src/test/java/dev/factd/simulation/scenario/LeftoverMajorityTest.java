package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Disk;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Majorities that an operator has replaced, and that no current member reaches. */
class LeftoverMajorityTest {
  @Test
  @ExpectedToFail(
      value = "to the other nodes, the survivor looks like a dead learner",
      withExceptions = OpenBugException.class)
  void restartedNodesGiveNoOldValueAfterARecoveryOnOneOfTwoLearners() {
    TestCluster context = TestCluster.startWithLearners(1, 2);
    List<Integer> droppedIds = List.of(0, 1, 2, 3);
    List.of(0, 1, 2, 3, 4).forEach(context::waitUntilReady);
    commitQuote(context);
    List.of(0, 1, 2, 3, 4).forEach(context.cluster::crashNode);
    context.cluster.startWithRecoveryFlag(4, Set.of(4));
    context.runFor(10_000);
    WriteRequest write = context.createWrite(Writer.createPut("rate", 2));
    context.waitFor(context.getApi(4).write(write));
    context.cluster.crashNode(4);

    droppedIds.forEach(context.cluster::startNode);

    assertQuoteIsNotValid(context);
  }

  @Test
  @ExpectedToFail(
      value = "to the replaced processes, the other nodes look like a partition",
      withExceptions = OpenBugException.class)
  void majorityOfReplacedProcessesGivesNoOldValue() {
    TestCluster context = new TestCluster(1);
    context.network.enableFencing();
    commitQuote(context);
    // Neither original process runs while the other is replaced.
    context.cluster.getDuplicates().startDuplicate(1, copyDisk(context, 1));
    context.cluster.getDuplicates().startDuplicate(2, copyDisk(context, 2));
    List.of(1, 2).forEach(context::waitUntilReady);
    context.putEvidence("rate", 2);
    context.network.dropMessages((_, _, _) -> true);
    context.runFor(100);

    context.network.dropMessages(matchNode(0));
    List.of(1, 2).forEach(context.cluster.getDuplicates()::swapProcesses);

    assertQuoteIsNotValid(context);
  }

  private static Disk copyDisk(TestCluster context, int nodeId) {
    return context.cluster.getConsensus().copyDisk(nodeId);
  }

  private static void commitQuote(TestCluster context) {
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(1_000);
  }

  /** The simulation may report the replaced log entry before the lookup does. */
  private static void assertQuoteIsNotValid(TestCluster context) {
    assertBugIsFixed(
        () -> {
          context.runFor(10_000);
          assertThat(context.lookupFact(1, "quote").getStatus()).isNotEqualTo(FACT_STATUS_VALID);
        });
  }
}
