package dev.factd.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.ClientOptions;
import dev.factd.client.FakeCluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClusterTest {
  @Test
  void everyClientPrefersTheNodeOfItsZone() throws InterruptedException {
    try (FakeCluster nodes = new FakeCluster(3)) {
      // Without a zone, consecutive clients prefer different nodes.
      for (int count = 0; count < 3; count++) {
        int preferredId =
            queryCluster(
                nodes.getOptions(0).withZone("zone-2"),
                cluster -> cluster.getSelector().getPreferenceOrder().get(0).getId());

        assertThat(preferredId).isEqualTo(2);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"7, true, 0", "12, true, 3", "12, false, 0"})
  void probesOfALargeClusterAreDelayedIfTheirRateIsLimited(
      int nodeCount, boolean isLimited, int expectedTickCount) throws InterruptedException {
    try (FakeCluster nodes = new FakeCluster(nodeCount)) {
      int tickCount =
          queryCluster(
              nodes.getOptions(0),
              cluster -> {
                if (isLimited) {
                  cluster.limitProbeRate();
                }
                return cluster.getProbeDelayTickCount();
              });

      assertThat(tickCount).isEqualTo(expectedTickCount);
    }
  }

  /** Runs {@code query} on the I/O thread, once the topology is known. */
  private static int queryCluster(ClientOptions options, ToIntFunction<Cluster> query)
      throws InterruptedException {
    Cluster cluster = Cluster.connect(options);
    try {
      while (!cluster.hasTopology()) {
        Thread.sleep(5);
      }
      return CompletableFuture.supplyAsync(() -> query.applyAsInt(cluster), cluster::execute)
          .join();
    } finally {
      cluster.close();
    }
  }
}
