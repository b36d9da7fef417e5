package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
  private static final int CALL_COUNT = 100_000;
  private static final int TICK_MILLIS = 2;

  private final RetryBudget budget = new RetryBudget(0);
  private final RetryQueue<PendingLookup> queue =
      new RetryQueue<>(budget, new SendWindow(1), new DeadlineMargin(), 0);
  private long nowNanos;
  private int sentCount;

  private Batch<PendingLookup> createBatch() {
    return new Batch<>(LookupOptions.DEFAULT, nowNanos, TimeUnit.HOURS.toNanos(1));
  }

  private void addFailedCalls(boolean isOverload) {
    var retry =
        queue.addRetry(createBatch(), AttemptHistory.EMPTY.addDelay(), isOverload, nowNanos);
    for (int index = 0; index < CALL_COUNT; index++) {
      queue.addCall(retry, new PendingLookup("key", true));
    }
  }

  private void runTicks(int durationMillis, boolean areRetriesAnswered) {
    for (int millis = 0; millis < durationMillis; millis += TICK_MILLIS) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
      budget.advanceTime(nowNanos);
      int previousCount = sentCount;
      queue.sendRetries(
          nowNanos,
          (batch, calls, history) -> {
            sentCount += calls.size();
            return true;
          });
      for (int index = previousCount; areRetriesAnswered && index < sentCount; index++) {
        budget.recordAnswer(true);
      }
    }
  }

  @Test
  void firstFailoverNeedsNoBudget() {
    addFailedCalls(false);
    runTicks(TICK_MILLIS, false);
    assertThat(sentCount).isEqualTo(CALL_COUNT);
  }

  @Test
  void clusterThatAnswersNothingGetsFewRetries() {
    addFailedCalls(true);
    runTicks(10_000, false);
    assertThat(sentCount).isBetween(500, 1_500);
  }

  @Test
  void backlogDrainsQuicklyOnceRetriesAreAnswered() {
    addFailedCalls(true);
    runTicks(10_000, false);
    runTicks(100, true);
    assertThat(sentCount).isEqualTo(CALL_COUNT);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void dueRetryOfTheOldestCallGoesFirst() {
    Batch<PendingLookup> oldest = createBatch();
    runTicks(TICK_MILLIS, false);
    addFailedCalls(true);
    runTicks(1_000, false);
    queue.addCall(
        queue.addRetry(oldest, AttemptHistory.EMPTY.addDelay(), true, nowNanos),
        new PendingLookup("key", true));
    List<Batch<PendingLookup>> sentBatches = new ArrayList<>();

    queue.sendRetries(
        nowNanos + TimeUnit.SECONDS.toNanos(1), (batch, calls, history) -> sentBatches.add(batch));

    assertThat(sentBatches).first().isSameAs(oldest);
  }

  @Test
  void onlyCallsSubmittedDuringALastingOverloadAreExcess() {
    Batch<PendingLookup> burst = createBatch();
    assertThat(queue.recordOverload(burst, nowNanos)).isFalse();
    addFailedCalls(true);

    runTicks(600, false);
    assertThat(queue.recordOverload(createBatch(), nowNanos)).isFalse();
    runTicks(600, false);
    assertThat(queue.recordOverload(burst, nowNanos)).isFalse();
    assertThat(queue.recordOverload(createBatch(), nowNanos)).isTrue();

    runTicks(2_000, false);
    assertThat(queue.recordOverload(createBatch(), nowNanos)).isFalse();
  }
}
