package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stale value has an upper bound on how long it has been outdated. */
class StaleAgeTest {
  private static final long QUIET_MILLIS = 70_000;

  @Test
  void ageCountsFromTheFirstChangeOfAnyInput() {
    try (TestCluster context = startWithOldQuote()) {
      context.putEvidence("fee", 2);
      context.runFor(2_000);
      context.putEvidence("rate", 2);
      context.runFor(1_000);

      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs()).isBetween(3_000L, 3_100L);
      ExplainResponse explanation = context.explainFact("quote");
      assertThat(explanation.getStaleAgeMs()).isBetween(3_000L, 3_100L);
      assertThat(explanation.getFunctionVersion()).isOne();
      assertThat(explanation.getCommitTimeMs() - SimulatedProcess.START_WALL_CLOCK_MILLIS)
          .isBetween(1L, 10_000L);
    }
  }

  @Test
  void ageUnderAFeedCountsFromItsStartAndSurvivesASnapshot() {
    try (TestCluster context = startWithOldQuote()) {
      context.cluster.crashNode(1);
      long startNanos = context.scheduler.getTimeNanos();
      for (int value = 2; value < 200; value++) {
        context.putEvidence("rate", value);
        context.runFor(20);
      }
      context.cluster.startNode(1);
      context.waitUntilReady(1);
      context.electLeader(TestCluster.SHARD_GROUP, 1);

      long ageMillis = lookUpQuote(context, 60_000).getStaleAgeMs();

      long elapsedMillis = (context.scheduler.getTimeNanos() - startNanos) / 1_000_000;
      assertThat(ageMillis).isBetween(elapsedMillis - 100, elapsedMillis + 1);
    }
  }

  @Test
  void ageCountsFromTheCommitIfTheFirstChangeIsForgotten() {
    try (TestCluster context = startWithOldQuote()) {
      context.putEvidence("rate", 2);
      context.runFor(QUIET_MILLIS);
      context.putEvidence("rate", 3);

      assertThat(lookUpQuote(context, 1_000_000).getStaleAgeMs()).isGreaterThan(2 * QUIET_MILLIS);
    }
  }

  /** After the second change, the time of the first is forgotten. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ageCoversAWriteThatOverlapsTheCommit(int changeCount) {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.putEvidence("rate", 2);
      context.defineFact(
          "quote", TestCluster.createProgram(Integer.MAX_VALUE, 5_000, Key.ofEvidence("rate")));
      context.startWorker();
      context.runFor(4_990);

      // The replies to the result's barrier precede the writes, and arrive after them.
      context.network.holdMessages(
          (_, receiver, channel) -> receiver == 2 && channel == Network.PEER_CHANNEL);
      context.runFor(40);
      context.network.holdMessages(Network.Filter.NONE);
      context.network.dropMessages(
          TestCluster.matchNode(2, TestCluster.ROOT_GROUP, Network.PEER_CHANNEL));
      context.putEvidence("rate", 3);
      long writeNanos = context.scheduler.getTimeNanos();
      IntStream.range(1, changeCount).forEach(index -> context.putEvidence("rate", 3 + index));
      context.runFor(150);
      context.network.dropMessages(
          (sender, receiver, channel) ->
              channel == Network.PEER_CHANNEL
                  ? sender == 2
                  : channel == TestCluster.ROOT_GROUP && receiver == 2);
      context.network.releaseMessages();
      context.runFor(5);
      context.healNetwork();
      context.runFor(1_000);

      long elapsedMillis = (context.scheduler.getTimeNanos() - writeNanos) / 1_000_000;
      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs())
          .isBetween(elapsedMillis, elapsedMillis + 100);
    }
  }

  /** The step is shorter than the age, so the difference of the two times stays positive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ageIncludesABackwardStepOfAllWallClocks(boolean hasNewLeader) {
    try (TestCluster context = startWithOldQuote()) {
      context.putEvidence("rate", 2);
      long writeNanos = context.scheduler.getTimeNanos();
      context.runFor(5_000);
      if (hasNewLeader) {
        context.cluster.crashNode(1);
      }
      setWallClockSkew(context, -3_000);
      context.runFor(100);
      if (hasNewLeader) {
        IntStream.range(0, 200).forEach(index -> context.putEvidence("unread", index));
        context.cluster.startNode(1);
        setWallClockSkew(context, -3_000);
        context.waitUntilReady(1);
        context.electLeader(TestCluster.SHARD_GROUP, 1);
      }

      long elapsedMillis = (context.scheduler.getTimeNanos() - writeNanos) / 1_000_000;
      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs())
          .isBetween(elapsedMillis, elapsedMillis + 100);
    }
  }

  @Test
  void stepBeforeTheChangeAddsNothing() {
    try (TestCluster context = startWithOldQuote()) {
      for (long skewMillis : List.of(60_000L, 0L)) {
        setWallClockSkew(context, skewMillis);
        context.runFor(100);
      }

      context.putEvidence("rate", 2);
      context.runFor(1_000);

      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs()).isBetween(1_000L, 1_100L);
    }
  }

  @Test
  void ageIsRightOnALeaderWhoseWallClockIsBehind() {
    try (TestCluster context = startWithOldQuote()) {
      context.cluster.getNode(TestCluster.SHARD_LEADER).getProcess().setWallClockSkewMillis(-800);

      context.putEvidence("rate", 2);
      context.runFor(1_000);

      assertThat(lookUpQuote(context, 60_000).getStaleAgeMs()).isBetween(990L, 1_100L);
    }
  }

  private static void setWallClockSkew(TestCluster context, long skewMillis) {
    context
        .cluster
        .getNodes()
        .forEach(node -> node.getProcess().setWallClockSkewMillis(skewMillis));
  }

  @Test
  void olderValueIsNotReturned() {
    try (TestCluster context = startWithOldQuote()) {
      context.writeChange(Change.newBuilder().setInvalidateFact("quote").build());
      context.runFor(500);
      assertThat(lookUpQuote(context, 1_000).hasStaleValue()).isTrue();

      context.runFor(600);

      assertThat(lookUpQuote(context, 1_000).hasStaleValue()).isFalse();
      assertThat(context.lookupFact(0, "quote").hasStaleAgeMs()).isFalse();
    }
  }

  @Test
  void withdrawnValueIsNotReturned() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.defineFact(
          "quote",
          new Program(
              TestCluster.FUNCTION,
              List.of(new Program.FailIf(Key.ofEvidence("rate"), 2)),
              10,
              1_000_000));
      context.startWorker();
      context.waitUntilValid("quote");

      context.putEvidence("rate", 2);
      context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED);

      assertThat(lookUpQuote(context, 60_000).hasStaleValue()).isFalse();
    }
  }

  /** The quote's commit is old, and no worker can repair it. */
  private static TestCluster startWithOldQuote() {
    TestCluster context = new TestCluster(1);
    context.putEvidence("rate", 1);
    context.putEvidence("fee", 1);
    context.defineFact("quote", Key.ofEvidence("rate"), Key.ofEvidence("fee"));
    context.startWorker();
    context.waitUntilValid("quote");
    context.functionVersions.put(TestCluster.FUNCTION, 2);
    context.runFor(QUIET_MILLIS);
    return context;
  }

  private static LookupResult lookUpQuote(TestCluster context, int maxAgeMillis) {
    LookupRequest request =
        LookupRequest.newBuilder().addKeys("quote").setMaxStaleAgeMs(maxAgeMillis).build();
    LookupResult result = context.waitFor(context.startLookup(0, request, Cancellation.NONE));
    assertThat(result.getStatus()).isNotEqualTo(FactStatus.FACT_STATUS_VALID);
    return result;
  }
}
