package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An age does not depend on the difference between the wall clocks of two nodes. */
class SkewedStaleAgeTest {
  private static final long STALE_MILLIS = 70_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000, -30_000})
  void ageIsAnUpperBoundAfterACommitOnANodeWhoseClockIsSkewed(long skewMillis) {
    assertThat(measureAgeMillis(skewMillis))
        .isBetween(STALE_MILLIS, STALE_MILLIS + Math.max(0, -skewMillis) + 1_000);
  }

  /** The node replays the last revision long after its stamp. */
  @Test
  void ageIsAnUpperBoundOnARestartedNodeWhoseClockIsBehind() {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    commitQuote(context);
    context.putEvidence("rate", 2);
    context.runFor(STALE_MILLIS);

    context.cluster.crashNode(1);
    context.cluster.startNode(1);
    context.cluster.getNode(1).getProcess().setWallClockSkewMillis(-30_000);
    context.waitUntilReady(1);
    context.electLeader(TestCluster.SHARD_GROUP, 1);

    assertThat(context.explainFact("quote").getStaleAgeMs())
        .isBetween(STALE_MILLIS, STALE_MILLIS + 5_000);
  }

  private static void commitQuote(TestCluster context) {
    ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER);
    worker.commitJob(worker.takeJob());
    worker.close();
  }

  /** The second change makes the cluster forget the time of the first. */
  private static long measureAgeMillis(long skewMillis) {
    TestCluster context = new TestCluster(1);
    context
        .cluster
        .getNode(TestCluster.SHARD_LEADER)
        .getProcess()
        .setWallClockSkewMillis(skewMillis);
    context.defineQuote();
    commitQuote(context);
    context.electLeader(TestCluster.SHARD_GROUP, 1);
    context.putEvidence("rate", 2);
    context.runFor(STALE_MILLIS);
    context.putEvidence("rate", 3);

    ExplainResponse explanation = context.explainFact("quote");
    assertThat(explanation.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    return explanation.getStaleAgeMs();
  }
}
