package dev.factd.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapacityControllerTest {
  private final CapacityController controller = new CapacityController(40);

  @Test
  void capacityCoversTheSlotsBeforeAnyMeasurement() {
    assertThat(controller.updateCapacity(12)).isEqualTo(4);
    assertThat(controller.updateCapacity(200)).isEqualTo(1);
  }

  @Test
  void prefetchShrinksAsComputeTimeGrows() {
    controller.recordComputeTime(4_000_000);
    assertThat(controller.updateCapacity(12)).isEqualTo((40 + 200) / 12);
    controller.recordComputeTime(1_000_000_000);
    assertThat(controller.updateCapacity(12)).isEqualTo(4);
  }

  @Test
  void deferredReadsAtMostDoubleThePrefetch() {
    controller.recordComputeTime(10_000_000);
    assertThat(controller.updateCapacity(1)).isEqualTo(40 + 80);
    IntStream.range(0, 2000).forEach(index -> controller.recordDeferredReads(1_000_000_000, 0));
    assertThat(controller.updateCapacity(1)).isEqualTo(40 + 160);
  }

  @Test
  void oneBusyShardGrowsToTheWholeTargetButATrickleDoesNot() {
    controller.recordComputeTime(4_000_000);
    controller.addLeases(3, 1, 100);
    assertThat(controller.updateCapacity(12)).isEqualTo(20);
    controller.addLeases(3, 19, 1900);
    assertThat(controller.updateCapacity(12)).isEqualTo(40);
    controller.addLeases(3, 200, 20_000);
    assertThat(controller.updateCapacity(12)).isEqualTo(240);
  }

  @Test
  void deepPrefetchStartsOnlyWhenLeasesArrive() {
    controller.recordComputeTime(1000);
    assertThat(controller.updateCapacity(12)).isEqualTo(20);
    IntStream.range(0, 12).forEach(shard -> controller.addLeases(shard, 20, 2000));
    assertThat(controller.updateCapacity(12)).isEqualTo(40);
  }

  @Test
  void largeDeferredReadsLimitThePrefetch() {
    controller.recordComputeTime(1000);
    IntStream.range(0, 100).forEach(index -> controller.recordDeferredReads(0, 1 << 20));
    assertThat(controller.updateCapacity(1)).isBetween(40 + 64, 40 + 65);
  }

  @Test
  void largeInputsLimitThePrefetch() {
    controller.recordComputeTime(1000);
    for (int count = 0; count < 100; count++) {
      controller.addLeases(0, 1, 1 << 20);
      controller.removeLease(0);
    }
    assertThat(controller.updateCapacity(1)).isBetween(40 + 64, 40 + 65);
  }
}
