package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.GetRequest;
import dev.factd.simulation.consensus.Disk;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that start on old or empty disks. See journal/undetected-recoveries.md. */
class OldDisksTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  private final TestCluster context = TestCluster.startReadyNodes(1, 3, 1);

  @Test
  void oneOldDiskGivesNoOldValue() {
    assertThat(givesOldValue(List.of(0))).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "beside a voter that has missed the write, the old copies look like current disks",
      withExceptions = OpenBugException.class)
  void oldDisksOfMostVotersGiveNoOldValue() {
    boolean givesOldValue = givesOldValue(List.of(0, 1));

    assertBugIsFixed(() -> assertThat(givesOldValue).isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "a rollback of all disks looks like a power cycle at the time of the copies",
      withExceptions = OpenBugException.class)
  void rollbackOfAllDisksGivesANewClientNoOldValue() {
    boolean givesOldValue = givesOldValue(NODE_IDS);

    assertBugIsFixed(() -> assertThat(givesOldValue).isFalse());
  }

  @Test
  void trustedEmptyDiskStartsNoEpoch() {
    context.cluster.crashNode(0);
    context.cluster.getConsensus().replaceDisk(0, new Disk());

    context.cluster.startWithRecoveryFlag(0, Set.of());
    context.waitUntilReady(0);
    context.electLeader(TestCluster.ROOT_GROUP, 0);
    context.putEvidence("rate", 1);

    assertThat(context.cluster.getNode(0).getApi().getRecoveryEpoch()).isZero();
  }

  /** Nodes 0 and 1 store a write that node 2 misses, and {@code oldDiskIds} then lose it. */
  private boolean givesOldValue(List<Integer> oldDiskIds) {
    long oldVersion = context.putEvidence("rate", 1).getRevision();
    context.runFor(1_000);
    List<Disk> copies = NODE_IDS.stream().map(context.cluster.getConsensus()::copyDisk).toList();
    context.network.dropMessages(matchNode(2));
    context.putEvidence("rate", 2);
    oldDiskIds.forEach(context.cluster::crashNode);
    // Messages in flight are lost, and only the answer is checked.
    context.runFor(100);
    var _ = context.cluster.getConsensus().beginLossOfEntries();

    oldDiskIds.forEach(nodeId -> context.restartWithDisk(nodeId, copies.get(nodeId)));
    context.healNetwork();
    context.runFor(10_000);

    GetRequest request = GetRequest.newBuilder().addKeys("rate").build();
    var response = context.cluster.getNode(0).getApi().getEvidence(request);
    context.waitUntil(response::isDone);
    return !response.isCompletedExceptionally()
        && response.join().getRecords(0).getVersion() == oldVersion;
  }
}
