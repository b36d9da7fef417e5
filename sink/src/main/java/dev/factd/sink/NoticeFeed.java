package dev.factd.sink;

import com.google.common.base.Throwables;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.SubscribeRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The notices of the sink's subscription, from its durable cursor. */
final class NoticeFeed implements AutoCloseable {
  // Bounded by the window of unacknowledged notices that each shard has.
  private final BlockingQueue<NoticeBatch> batches = new LinkedBlockingQueue<>();
  private final NoticeConsumer consumer;
  private final CompletableFuture<Void> termination;
  private final int foundingShardCount;

  /** Creates the subscription if it is missing, or if a recovery has interrupted it. */
  NoticeFeed(FactdClient client, SinkOptions options) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setName(options.subscription())
            .setPrefix(options.prefix())
            .setIncludeValues(true)
            .build();
    try {
      client.subscribe(request);
    } catch (FactdException e) {
      if (e.getCode() != ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED) {
        throw e;
      }
      client.unsubscribe(options.subscription());
      client.subscribe(request);
    }
    foundingShardCount = ShardMap.of(client.getTopology()).foundingCount();
    consumer = client.consumeExclusively(options.subscription(), batches::add);
    termination = consumer.getTermination();
  }

  /** Whether each founding shard has named its id. A child shard has that of its parent. */
  boolean hasAllSubscriptionIds() {
    checkIsRunning();
    return IntStream.range(0, foundingShardCount)
        .allMatch(consumer.getSubscriptionIds()::containsKey);
  }

  /** Includes the id of each shard of which {@link #pollBatch} has returned a batch. */
  Collection<Long> getSubscriptionIds() {
    return consumer.getSubscriptionIds().values();
  }

  @Nullable NoticeBatch pollBatch(Duration timeout) throws InterruptedException {
    checkIsRunning();
    return batches.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  void acknowledgeBatch(NoticeBatch batch) {
    consumer.acknowledge(batch.getShard(), batch.getLastVersion());
  }

  private void checkIsRunning() {
    if (termination.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(termination.exceptionNow());
      throw new IllegalStateException(termination.exceptionNow());
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
