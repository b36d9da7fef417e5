package dev.factd.sink;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends a term whose topics or connections to factd are gone. Neither makes a call fail, so each
 * loop of a term calls it.
 */
final class HealthCheck {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Counts checks and not time, because Kafka can block the term's thread between two. */
  private static final int MAX_DISCONNECTED_CHECK_COUNT = 6;

  private final SinkTopics topics;
  private final SinkTopics.Descriptions descriptions;
  private @Nullable NoticeFeed feed;
  private long checkedNanos = System.nanoTime();
  private int disconnectedCheckCount;

  HealthCheck(SinkTopics topics, SinkTopics.Descriptions descriptions) {
    this.topics = topics;
    this.descriptions = descriptions;
  }

  void setFeed(NoticeFeed feed) {
    this.feed = feed;
  }

  void checkIfDue() throws InterruptedException {
    if (System.nanoTime() - checkedNanos < INTERVAL_NANOS) {
      return;
    }
    topics.checkTopicsExist(descriptions);
    disconnectedCheckCount =
        feed == null || feed.pollIsConnected() ? 0 : disconnectedCheckCount + 1;
    if (disconnectedCheckCount >= MAX_DISCONNECTED_CHECK_COUNT) {
      throw new RestartException("it does not reach the leader of every factd shard");
    }
    checkedNanos = System.nanoTime();
  }
}
