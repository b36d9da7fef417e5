package dev.factd.sink;

import com.google.common.base.Throwables;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.Topology;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The notices of the sink's subscription, from its durable cursor. */
final class NoticeFeed implements AutoCloseable {
  /** The client buffers more. Parsed notices take several times their serialized size. */
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final BatchQueue batches = new BatchQueue();
  private final NoticeConsumer consumer;
  private final CompletableFuture<Void> termination;
  private final int foundingShardCount;
  private final FactdClient client;
  private CompletableFuture<Topology> topologyCall;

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
    this.client = client;
    Topology topology = client.getTopology();
    topologyCall = CompletableFuture.completedFuture(topology);
    foundingShardCount = ShardMap.of(topology).foundingCount();
    consumer = client.consumeExclusively(options.subscription(), batches::addBatch);
    termination = consumer.getTermination();
  }

  /** Whether each founding shard has named its id. A child shard has that of its parent. */
  boolean hasAllSubscriptionIds() {
    checkIsRunning();
    boolean hasAllIds =
        IntStream.range(0, foundingShardCount).allMatch(consumer.getSubscriptionIds()::containsKey);
    if (hasAllIds) {
      // A full queue pauses the streams, so an earlier limit could keep an id from arriving.
      batches.setMaxBytes(MAX_QUEUED_BYTES);
    }
    return hasAllIds;
  }

  /** Includes the id of each shard of which {@link #pollBatch} has returned a batch. */
  Collection<Long> getSubscriptionIds() {
    return consumer.getSubscriptionIds().values();
  }

  /**
   * Whether the topology request of an earlier call has an answer, and the consumer has a stream to
   * each shard leader in it. It does not block.
   */
  boolean pollIsConnected() {
    CompletableFuture<Topology> call = topologyCall;
    if (!call.isDone()) {
      return false;
    }
    topologyCall = client.async().getTopology();
    Set<Integer> connectedIds = consumer.getConnectedNodeIds();
    return call.state() == Future.State.SUCCESS
        && call.resultNow().getShardsList().stream()
            .allMatch(shard -> !shard.hasLeader() || connectedIds.contains(shard.getLeader()));
  }

  @Nullable NoticeBatch pollBatch(Duration timeout) throws InterruptedException {
    checkIsRunning();
    return batches.pollBatch(timeout);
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
    // The consumer waits for its handler, which may be blocked on the queue.
    batches.close();
    consumer.close();
  }
}
