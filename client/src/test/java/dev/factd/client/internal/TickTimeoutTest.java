package dev.factd.client.internal;

import static dev.factd.client.internal.TickTimeout.MIN_TICK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TickTimeoutTest {
  @Test
  void growsWhileANodeIsSlowAndShrinksWhenItIsFast() {
    TickTimeout timeout = new TickTimeout();
    for (int expectedFactor : new int[] {2, 4, 8, 8}) {
      IntStream.range(0, timeout.getTickCount()).forEach(tick -> timeout.tick());
      timeout.recordExpiry();
      assertThat(timeout.getTickCount()).isEqualTo(expectedFactor * MIN_TICK_COUNT);
    }

    IntStream.range(0, 16 * MIN_TICK_COUNT).forEach(tick -> timeout.tick());
    assertThat(timeout.getTickCount()).isEqualTo(8 * MIN_TICK_COUNT);
    timeout.tick();
    assertThat(timeout.getTickCount()).isEqualTo(MIN_TICK_COUNT);
  }
}
