package dev.factd.core.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HintWaitsTest {
  private static final int TICK_MILLIS = 10;

  private final HintWaits waits = new HintWaits(0);
  private final Lane lane = new Lane(Lane.UNKNOWN_CAUSE);
  private long nowMillis;

  @Test
  void expiredWaitsDoNotLengthenTheTimeout() {
    assertThat(measureTimeoutMillis()).isEqualTo(1000);
    assertThat(measureTimeoutMillis()).isEqualTo(1000);
    assertThat(waits.getCount()).isZero();
    assertThat(lane.hintWaitCount).isZero();
  }

  @Test
  void slowDeliveriesLengthenTheTimeoutUpToALimit() {
    completeWait(900);
    completeWait(2000);
    completeWait(5000);

    assertThat(measureTimeoutMillis()).isBetween(5000L, 8000L);
  }

  @Test
  void timeoutReturnsToItsMinimumAfterTheBacklog() {
    completeWait(900);
    advanceClock(10_000);

    assertThat(measureTimeoutMillis()).isEqualTo(1000);
  }

  private void completeWait(int waitMillis) {
    Task task = startWait();
    advanceClock(waitMillis);
    assertThat(waits.pollExpired()).isNull();
    endWait(task);
  }

  private long measureTimeoutMillis() {
    long startMillis = nowMillis;
    Task task = startWait();
    while (waits.pollExpired() == null) {
      advanceClock(TICK_MILLIS);
    }
    assertThat(task.ignoresHints).isTrue();
    endWait(task);
    return nowMillis - startMillis;
  }

  private Task startWait() {
    Task task = TestTasks.createTask(TestTasks.createFunction(), lane);
    task.enterState(Task.State.WAITING);
    waits.startWait(task);
    return task;
  }

  private void endWait(Task task) {
    waits.endWait(task);
    task.enterState(Task.State.QUEUED);
  }

  private void advanceClock(int millis) {
    nowMillis += millis;
    waits.tick(MILLISECONDS.toNanos(nowMillis));
  }
}
