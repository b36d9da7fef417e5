package dev.factd.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class RebalanceWaiterTest {
  @Test
  void waitsForANodeThatFailsWhileReplicasMove() throws InterruptedException {
    // The move ends after poll 2. Node 1 is down from poll 2 to poll 4.
    AtomicInteger pollCount = new AtomicInteger();
    List<String> progress = new ArrayList<>();
    RebalanceWaiter waiter =
        new RebalanceWaiter(
            () -> Topology.newBuilder().setIsRebalancing(pollCount.incrementAndGet() <= 2).build(),
            () -> pollCount.get() >= 2 && pollCount.get() <= 4 ? List.of(1) : List.of(),
            null,
            progress::add);

    waiter.waitUntilBalanced(_ -> true, _ -> true);

    assertThat(pollCount).hasValue(6);
    assertThat(progress)
        .containsExactly(
            "Rebalancing",
            "Rebalancing; nodes [1] are not ready",
            "Waiting for nodes [1] to be ready");
  }
}
