package dev.factd.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.NodeStatus;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A scrape takes time and heap for each of its series. */
class ScrapeSizeTest {
  private static final int SUBSCRIPTION_COUNT = 50;
  private static final int MAX_SERIES_COUNT = 20 * SUBSCRIPTION_COUNT;

  @Test
  void subscriptionsOfOneShardHaveFewSeries() throws IOException {
    assertThat(countSubscriptionSeries(1)).isPositive().isLessThan(MAX_SERIES_COUNT);
  }

  @Test
  void subscriptionsOfManyShardsHaveFewSeries() throws IOException {
    long seriesCount = countSubscriptionSeries(48);

    assertThat(seriesCount).isLessThan(MAX_SERIES_COUNT);
  }

  private static long countSubscriptionSeries(int shardCount) throws IOException {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    for (int shard = 0; shard < shardCount; shard++) {
      var leader = status.addShardsBuilder().setShard(shard).getLeaderBuilder();
      for (int index = 0; index < SUBSCRIPTION_COUNT; index++) {
        leader.addSubscriptionsBuilder().setName("feed" + index);
      }
    }
    return MetricsExporterTest.renderMetrics(status.build())
        .lines()
        .filter(line -> line.contains("subscription="))
        .count();
  }
}
