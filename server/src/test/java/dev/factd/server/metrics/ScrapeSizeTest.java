package dev.factd.server.metrics;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.NodeStatus;
import dev.factd.testsupport.OpenBugException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A scrape builds a meter on the heap for each of its series. */
class ScrapeSizeTest {
  private static final int SUBSCRIPTION_COUNT = 50;
  private static final int MAX_SERIES_COUNT = 20 * SUBSCRIPTION_COUNT;

  @Test
  void subscriptionsOfOneShardHaveFewSeries() {
    assertThat(countSubscriptionSeries(1)).isPositive().isLessThan(MAX_SERIES_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "each subscription has separate series for each shard",
      withExceptions = OpenBugException.class)
  void subscriptionsOfManyShardsHaveFewSeries() {
    long seriesCount = countSubscriptionSeries(48);

    assertBugIsFixed(() -> assertThat(seriesCount).isLessThan(MAX_SERIES_COUNT));
  }

  private static long countSubscriptionSeries(int shardCount) {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    for (int shard = 0; shard < shardCount; shard++) {
      var leader = status.addShardsBuilder().setShard(shard).getLeaderBuilder();
      for (int index = 0; index < SUBSCRIPTION_COUNT; index++) {
        leader.addSubscriptionsBuilder().setName("feed" + index);
      }
    }
    return MetricsExporter.renderMetrics(status.build(), Path.of("."), null)
        .lines()
        .filter(line -> line.contains("subscription="))
        .count();
  }
}
