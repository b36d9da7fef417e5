package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.createProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Values;
import dev.factd.simulation.runtime.Network;
import java.util.ArrayList;
import java.util.List;

/** Writes at 50 a second must not starve a repair of 200 ms. */
class CoalescingTest {
  private static final int CHURN_SECONDS = 20;

  @SeededTest
  void factWithOneHotInputKeepsCommitting(long seed) {
    assertCommitsDuringChurn(seed, List.of("rate"));
  }

  @SeededTest
  void factWithSeveralHotInputsKeepsCommitting(long seed) {
    assertCommitsDuringChurn(seed, List.of("rate", "spread", "fee", "discount"));
  }

  /** Between two steps of the chain no repair runs, for longer than the reports are apart. */
  @SeededTest
  void chainOfTwoSecondsKeepsCommittingOnSlowNetwork(long seed) {
    try (TestCluster context = new TestCluster(seed, 3)) {
      Key input = Key.ofEvidence("rate");
      for (int depth = 1; depth <= 10; depth++) {
        context.defineFact("chain/" + depth, createProgram(Integer.MAX_VALUE, 200, input));
        input = Key.ofFact("chain/" + depth);
      }
      context.startWorker();
      context.waitUntilValid("chain/10");
      context.network.setQuality(new Network.Quality(10 * MILLISECOND, 0, 0, 0));

      for (int value = 1; value <= 50 * CHURN_SECONDS; value++) {
        context.writer.sendWrite(
            WriteRequest.newBuilder().addChanges(Writer.createPut("rate", value)), _ -> {});
        context.runFor(20);
      }

      assertThat(context.cluster.getHistory().getNotices("chain/10")).hasSizeGreaterThan(3);
      context.waitUntil(context.transport::isIdle);
    }
  }

  @SeededTest
  void writeToQuietRecordIsNotHeld(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      context.runFor(5_000);
      WriteRequest request =
          context.writer.assignWriteId(
              WriteRequest.newBuilder().addChanges(Writer.createPut("rate", 2)));

      assertThat(context.waitFor(context.getApi(1).write(request)).getHeldMs()).isZero();
    }
  }

  @SeededTest
  void maxHoldOfAWriteLimitsItsHold(long seed) {
    try (TestCluster context = startSlowRepairs(seed)) {
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isGreaterThan(100);
      assertThat(measureLongestHold(context, WriteRequest.newBuilder().setMaxHoldMs(50)))
          .isBetween(1, 60);
      assertThat(measureLongestHold(context, WriteRequest.newBuilder().setMaxHoldMs(0))).isZero();
    }
  }

  @SeededTest
  void policyWithLongestPrefixLimitsTheHoldUntilItIsRemoved(long seed) {
    try (TestCluster context = startSlowRepairs(seed)) {
      setHoldPolicy(context, HoldPolicy.newBuilder().setPrefix("r").setMaxHoldMs(0));
      setHoldPolicy(context, HoldPolicy.newBuilder().setPrefix("rat").setMaxHoldMs(50));
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isBetween(1, 60);

      setHoldPolicy(context, HoldPolicy.newBuilder().setPrefix("rat"));
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isZero();

      setHoldPolicy(context, HoldPolicy.newBuilder().setPrefix("r"));
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isGreaterThan(100);
    }
  }

  @SeededTest
  void backlogHoldsWritesForAtMostOneSecond(long seed) {
    try (TestCluster context = startSlowRepairs(seed)) {
      for (int index = 0; index < 400; index++) {
        context.defineFact(
            "quote/" + index,
            createProgram(
                Integer.MAX_VALUE,
                200,
                Key.ofFact(index < 200 ? "cost" : "quote/" + (index - 200))));
      }
      context.runFor(10_000);
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isBetween(900, 1_100);
    }
  }

  @SeededTest
  void fullOutboxHoldsNoWrite(long seed) {
    try (TestCluster context = new TestCluster(seed, 1, 1, 60_000)) {
      context.auditSubscriber.setAbsent(true);
      context.defineQuote();
      context.startWorker();
      context.waitUntilValid("quote");
      assertThat(measureLongestHold(context, WriteRequest.newBuilder())).isZero();
      assertThat(context.lookupFact(0, "quote").getMessage()).contains("audit");
      context.auditSubscriber.setAbsent(false);
    }
  }

  private static TestCluster startSlowRepairs(long seed) {
    TestCluster context = new TestCluster(seed);
    context.defineFact("cost", createProgram(Integer.MAX_VALUE, 200, Key.ofEvidence("rate")));
    context.startWorker();
    context.waitUntilValid("cost");
    return context;
  }

  private static void setHoldPolicy(TestCluster context, HoldPolicy.Builder policy) {
    context.writeChange(Change.newBuilder().setSetHoldPolicy(policy).build());
  }

  /** Writes "rate" for 4 s with the options of {@code template}. Returns the highest held_ms. */
  private static int measureLongestHold(TestCluster context, WriteRequest.Builder template) {
    List<WriteResponse> responses = new ArrayList<>();
    for (int value = 1; value <= 200; value++) {
      context.writer.sendWrite(
          template.clone().addChanges(Writer.createPut("rate", value)), responses::add);
      context.runFor(20);
    }
    context.waitUntil(context.transport::isIdle);
    return responses.stream().mapToInt(WriteResponse::getHeldMs).max().orElseThrow();
  }

  private static void assertCommitsDuringChurn(long seed, List<String> hotKeys) {
    try (TestCluster context = new TestCluster(seed, 2)) {
      Key[] inputs = hotKeys.stream().map(Key::ofEvidence).toArray(Key[]::new);
      context.defineFact("cost", createProgram(Integer.MAX_VALUE, 200, inputs));
      context.defineFact("quote", Key.ofFact("cost"));
      context.startWorker();
      context.waitUntilValid("quote");
      List<WriteResponse> responses = new ArrayList<>();
      List<Integer> commitCounts = new ArrayList<>();
      int writeCount = 50 * CHURN_SECONDS;

      for (int value = 1; value <= writeCount; value++) {
        for (String key : hotKeys) {
          context.writer.sendWrite(
              WriteRequest.newBuilder().addChanges(Writer.createPut(key, value)), responses::add);
          context.runFor(20 / hotKeys.size());
        }
        var _ = context.startLookup(value % 3, "quote", 0);
        if (value % 200 == 0) {
          commitCounts.add(context.cluster.getHistory().getNotices("quote").size());
        }
      }

      assertThat(commitCounts).as("commits so far, every 4 s").doesNotHaveDuplicates();
      assertThat(commitCounts.getLast()).isGreaterThan(CHURN_SECONDS / 2);
      context.waitUntil(context.transport::isIdle);
      assertThat(responses)
          .allSatisfy(response -> assertThat(response.getHeldMs()).isLessThan(1_100));
      for (String key : hotKeys) {
        assertThat(context.getEvidence(key).getValue()).isEqualTo(Values.encodeValue(writeCount));
      }
      context.waitUntilValid("quote");
    }
  }
}
