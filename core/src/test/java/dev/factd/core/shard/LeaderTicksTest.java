package dev.factd.core.shard;

import static dev.factd.core.shard.LeaderTicks.IDLE_INTERVAL_NANOS;
import static dev.factd.core.shard.LeaderTicks.INTERVAL_NANOS;
import static dev.factd.core.shard.LeaderTicks.LINGERING_TICK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.ManualLoop;
import org.junit.jupiter.api.Test;

class LeaderTicksTest {
  private final ManualLoop loop = new ManualLoop();
  private final LeaderTicks ticks = new LeaderTicks(loop, this::recordTick);
  private int tickCount;
  private boolean hasWork;

  @Test
  void leaderWithoutWorkTicksSlowlyAfterItsLastRequest() {
    ticks.recordRequest();

    assertThat(countTicks(10 * IDLE_INTERVAL_NANOS)).isEqualTo(LINGERING_TICK_COUNT + 10);
  }

  @Test
  void requestReplacesTheSlowTimer() {
    ticks.recordRequest();
    loop.runFor(IDLE_INTERVAL_NANOS + 1);
    hasWork = true;

    assertThat(ticks.recordRequest()).isTrue();
    assertThat(ticks.recordRequest()).isFalse();
    assertThat(countTicks(200 * INTERVAL_NANOS)).isEqualTo(200);
  }

  @Test
  void workThatASlowTickFindsResumesTheFastTicks() {
    ticks.recordRequest();
    loop.runFor(IDLE_INTERVAL_NANOS);
    hasWork = true;

    assertThat(countTicks(IDLE_INTERVAL_NANOS + 3 * INTERVAL_NANOS)).isEqualTo(4);
  }

  private int countTicks(long durationNanos) {
    tickCount = 0;
    loop.runFor(durationNanos);
    return tickCount;
  }

  private boolean recordTick() {
    tickCount++;
    return hasWork;
  }
}
