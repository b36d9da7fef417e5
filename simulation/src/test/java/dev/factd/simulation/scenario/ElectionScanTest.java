package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each task of the leader takes 10 ms, so a pass over its 10,000 other facts would take 1.5 s. */
class ElectionScanTest {
  /** The followers search a change after ten seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12_000})
  void newLeaderFindsAStaleFactWithoutReadingTheOthers(int staleMillis) {
    try (TestCluster context = startCluster()) {
      context.functionVersions.put("risk", 2);
      context.runFor(1_000);
      long revision = context.putEvidence("rate", 1).getRevision();
      // The entries of these commits carry the repaired revision, which must stay below the put.
      for (int index = 0; index < 3; index++) {
        context.redefineFact("fee/" + index);
        context.runFor(100);
      }
      context.runFor(staleMillis);
      context.cluster.getNode(0).getShardLoop(0).setTaskDuration(10 * MILLISECOND);

      context.electLeader(SHARD_GROUP, 0);

      var progress = waitForRepairs(context, revision, 700);
      assertThat(progress.getIsScanning()).isFalse();
      assertThat(progress.getStaleCount()).isOne();
    }
  }

  @Test
  void restartedLeaderFindsAStaleFactAsSoonAsItIsReady() {
    assertThat(isScanningAfterRestart(0)).isFalse();
  }

  @Test
  void restartedLeaderFindsAStaleFactOnceItHasBuiltItsIndex() {
    assertThat(isScanningAfterRestart(30_000)).isFalse();
  }

  /** The replica gets its snapshot from a peer, so it has no time for the build before it votes. */
  @Test
  void leaderWithoutItsIndexHandsOverToAVoterThatHasOne() {
    try (TestCluster context = defineFacts(DegradedNodeTest.startCluster(1))) {
      context.functionVersions.put("risk", 2);
      context.restartWithDisk(0, new Disk());
      context.cluster.getNode(0).getShardLoop(0).setTaskDuration(10 * MILLISECOND);
      context.waitUntilReady(0);
      context.electLeader(SHARD_GROUP, 0);
      assertThat(context.getStatus(0).getShards(0).getLeader().getIsScanning()).isTrue();

      context.runFor(700);

      assertThat(context.getReplica(0, SHARD_GROUP).isLeader()).isFalse();
      var progress = waitForRepairs(context, context.putEvidence("rate", 1).getRevision(), 700);
      assertThat(progress.getIsScanning()).isFalse();
      assertThat(progress.getStaleCount()).isOne();
    }
  }

  private static boolean isScanningAfterRestart(int electionDelayMillis) {
    try (TestCluster context = startCluster()) {
      context.functionVersions.put("risk", 2);
      context.cluster.crashNode(0);
      context.cluster.startNode(0);
      context.cluster.getNode(0).getShardLoop(0).setTaskDuration(10 * MILLISECOND);
      context.waitUntilReady(0);
      context.runFor(electionDelayMillis);
      context.electLeader(SHARD_GROUP, 0);

      long revision = context.putEvidence("rate", 1).getRevision();

      return waitForRepairs(context, revision, 700).getIsScanning();
    }
  }

  @Test
  void functionVersionReadsOnlyTheFactsThatDependOnIt() {
    try (TestCluster context = startCluster()) {
      context.defineFact("report", Key.ofFact("risk"));
      context.waitUntilValid("report");
      context
          .cluster
          .getNode(TestCluster.SHARD_LEADER)
          .getShardLoop(0)
          .setTaskDuration(10 * MILLISECOND);

      long revision = context.writeChange(setVersion("risk", 2, false)).getRevision();

      var progress = waitForRepairs(context, revision, 700);
      assertThat(progress.getIsScanning()).isFalse();
      assertThat(progress.getStaleCount()).isEqualTo(2);
    }
  }

  /** Both commits of the report have the same inputs and evidence. */
  @Test
  void commitThatGainsAFunctionThroughItsInputDependsOnIt() {
    try (TestCluster context = new TestCluster(1)) {
      context.functionVersions.put("risk", 1);
      context.defineFact("score");
      context.defineFact("report", Key.ofFact("score"));
      context.startWorker();
      context.waitUntilValid("report");
      Program program = new Program("risk", List.of(), 1_000, 0);
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.createDefinition("score", program, List.of()))
              .build());
      context.waitUntilValid("report");

      context.writeChange(setVersion("risk", 2, false));
      context.functionVersions.put("risk", 2);
      context.runFor(2_000);

      assertThat(context.collectNotices("report")).hasSize(3);
    }
  }

  private static TestCluster startCluster() {
    return defineFacts(new TestCluster(1));
  }

  private static TestCluster defineFacts(TestCluster context) {
    context.functionVersions.put("risk", 1);
    DefineRequest request =
        context.createDefineRequest(IntStream.range(0, 10_000).mapToObj(i -> "fee/" + i).toList());
    context.callWithRetries(api -> api.define(request));
    context.defineFact(
        "risk", new Program("risk", List.of(new Program.Read(Key.ofEvidence("rate"))), 1_000, 0));
    context.startWorker();
    context.runFor(15_000);
    return context;
  }
}
