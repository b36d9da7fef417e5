package dev.factd.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.CharMatcher;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.client.internal.StreamSet;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.SubscriptionIdentity;
import io.grpc.Status;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers a subscription's notices to a handler, at least once, on the consumer's own thread.
 *
 * <p>The I/O thread owns the streams. It stops reading them while the queue between the two threads
 * is full. A stream's batches are dropped when it ends.
 */
public final class NoticeConsumer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NoticeConsumer.class);
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long SCAN_RETRY_DELAY_MILLIS = 100;

  /** One reset can end two streams: its own, and the next one through a change of the route. */
  private static final int MAX_FAILED_STREAM_COUNT = 2;

  /** A stream replaces the earlier stream of its subscription with the same consumer id. */
  private static final long EXCLUSIVE_CONSUMER_ID = 1;

  /** Whether the handler's return acknowledges a batch. An EXCLUSIVE consumer is also MANUAL. */
  enum Mode {
    AUTOMATIC,
    MANUAL,
    EXCLUSIVE
  }

  private record Delivery(@Nullable ConsumeStream stream, NoticeBatch batch, int revocationCount) {
    /** Another stream repeats the batches of one that has ended, or has lost their shard. */
    boolean isCurrent() {
      return stream != null
          && stream.isOpen()
          && stream.getRevocationCount(batch.getShard()) == revocationCount;
    }
  }

  /** Wakes the consumer's thread. */
  private static final Delivery WAKEUP = new Delivery(null, NoticeBatch.getDefaultInstance(), 0);

  private final Cluster cluster;
  // The window of a shard is no bound: it starts again whenever the shard returns to a stream.
  private final long maxQueuedBytes;
  private final Duration closeTimeout;
  private final ConsumerHello hello;
  private final NoticeHandler handler;
  private final StreamSet<ConsumeStream> streams;
  private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isAcknowledgementQueued = new AtomicBoolean();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Thread thread;

  private final Map<Integer, ShardCursor> cursorsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, Long> subscriptionIdsByShard = new ConcurrentHashMap<>();
  private final Set<ConsumeStream> openStreams = ConcurrentHashMap.newKeySet();

  /** By node, the consecutive streams that ended before a whole batch or probe response. */
  private final Map<Integer, Integer> failedStreamCounts = new ConcurrentHashMap<>();

  private final boolean isAcknowledgementManual;
  private volatile boolean isStopping;
  private volatile @Nullable Throwable failure;

  /**
   * {@code initialSteps} runs on the consumer's thread, one element at a time, before any notice.
   */
  NoticeConsumer(
      Cluster cluster,
      Duration closeTimeout,
      String subscription,
      Iterator<Runnable> initialSteps,
      NoticeHandler handler,
      Mode mode) {
    FactdException error =
        Failures.validateSize(
            "subscription name", subscription.getBytes(UTF_8).length, Limits.MAX_KEY_BYTES);
    if (error == null) {
      error = Failures.validateText("subscription name", subscription);
    }
    if (error != null) {
      throw error;
    }
    this.isAcknowledgementManual = mode != Mode.AUTOMATIC;
    this.cluster = cluster;
    this.maxQueuedBytes = cluster.getReceiveBufferBytes();
    this.closeTimeout = closeTimeout;
    this.handler = handler;
    hello =
        ConsumerHello.newBuilder()
            .setSubscription(subscription)
            .setAcceptsRevocations(true)
            .setConsumerId(
                mode == Mode.EXCLUSIVE ? EXCLUSIVE_CONSUMER_ID : new SecureRandom().nextLong())
            .build();
    streams =
        new StreamSet<>(
            cluster, ConsumeStream::new, status -> stopConsumer(FactdException.fromStatus(status)));
    thread =
        new Thread(
            () -> runConsumer(initialSteps),
            "factd-consumer-" + replaceControlCharacters(subscription));
    thread.setDaemon(false);
  }

  NoticeConsumer start() {
    thread.start();
    return this;
  }

  /** Completes after {@link #close}, or fails with a permanent error or the handler's exception. */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /**
   * Returns the subscription's id in each shard that has reported one so far. A subscription that
   * is deleted and created again has other ids.
   */
  public Map<Integer, Long> getSubscriptionIds() {
    return Map.copyOf(subscriptionIdsByShard);
  }

  /**
   * Returns the nodes that have responded on a stream that is still open. A shard whose leader is
   * not among them delivers no notices. After three streams that ended without a whole batch or
   * probe response, a part of a response does not count.
   */
  public Set<Integer> getConnectedNodeIds() {
    return openStreams.stream()
        .filter(NodeStream::hasReceivedBytes)
        // A full queue keeps a working stream from reading its next response.
        .filter(
            stream ->
                !stream.hasCapacity()
                    || failedStreamCounts.getOrDefault(stream.getNode().getId(), 0)
                        <= MAX_FAILED_STREAM_COUNT)
        .map(stream -> stream.getNode().getId())
        .collect(toUnmodifiableSet());
  }

  /**
   * Acknowledges the delivered notices of a shard through a version. Any thread may call it. Only a
   * consumer from {@link FactdClient#consumeWithManualAcknowledgement} needs it.
   */
  public void acknowledge(int shard, long version) {
    ShardCursor cursor = cursorsByShard.get(shard);
    if (cursor != null) {
      cursor.acknowledge(version);
      queueAcknowledgements();
    }
  }

  /**
   * Waits for the running handler, at most for the client's timeout, and sends its acknowledgement.
   * The subscription remains.
   */
  @Override
  public void close() {
    stopConsumer(null);
    if (!Thread.currentThread().equals(thread) && !cluster.isIoThread()) {
      Timers.awaitTermination(termination, closeTimeout);
    }
  }

  private synchronized void stopConsumer(@Nullable Throwable cause) {
    if (!isStopping) {
      failure = cause;
      isStopping = true;
      deliveries.add(WAKEUP);
    }
  }

  private void runConsumer(Iterator<Runnable> initialSteps) {
    try {
      // The streams open first, or a temporary subscription could expire during a long scan.
      if (!cluster.execute(streams::start)) {
        throw Failures.createClosed();
      }
      while (hasNextStep(initialSteps)) {
        initialSteps.next().run();
      }
      while (!isStopping) {
        Delivery delivery = deliveries.take();
        releaseBytes(delivery);
        if (delivery.isCurrent() && !isStopping) {
          deliverBatch(delivery.batch());
        }
      }
    } catch (Throwable error) {
      stopConsumer(error);
    }
    boolean isQueued =
        cluster.execute(
            () -> {
              sendAcknowledgements();
              streams.close(this::completeTermination);
            });
    if (!isQueued) {
      completeTermination();
    }
  }

  /** Repeats a page of the scan until the cluster answers. Returns false if the consumer stops. */
  private boolean hasNextStep(Iterator<Runnable> steps) throws InterruptedException {
    while (!isStopping) {
      try {
        return steps.hasNext();
      } catch (RetryableException e) {
        Thread.sleep(SCAN_RETRY_DELAY_MILLIS);
      }
    }
    return false;
  }

  /** Call it once for each delivery that leaves the queue. */
  private void releaseBytes(Delivery delivery) {
    long byteCount = delivery.batch().getSerializedSize();
    long remainingBytes = queuedBytes.addAndGet(-byteCount);
    if (remainingBytes < maxQueuedBytes && remainingBytes + byteCount >= maxQueuedBytes) {
      cluster.execute(() -> streams.getStreams().forEach(NodeStream::resumeReading));
    }
  }

  /** The node logs this text for an HTTP stream, whose caller chooses the subscription's name. */
  private static String replaceControlCharacters(Object text) {
    return CharMatcher.javaIsoControl().replaceFrom(text.toString(), '?');
  }

  private void deliverBatch(NoticeBatch batch) throws Exception {
    ShardCursor cursor =
        cursorsByShard.computeIfAbsent(batch.getShard(), shard -> new ShardCursor());
    NoticeBatch newNotices = cursor.takeNewNotices(removeMovedNotices(batch));
    if (newNotices.getNoticesCount() > 0) {
      handler.handleBatch(newNotices);
    }
    if (!isAcknowledgementManual) {
      cursor.acknowledge(batch.getLastVersion());
    }
    queueAcknowledgements();
  }

  /**
   * A split gives the unacknowledged notices of a key to its new shard, with their versions. A
   * batch from before the split may arrive after that shard has delivered them, and newer ones.
   */
  private NoticeBatch removeMovedNotices(NoticeBatch batch) {
    ShardMap map =
        ShardMap.of(cluster.getTopology())
            .withShardCount(Collections.max(cursorsByShard.keySet()) + 1);
    if (map.shardCount() <= map.foundingCount()) {
      return batch;
    }
    NoticeBatch.Builder remainder = batch.toBuilder().clearNotices();
    for (Notice notice : batch.getNoticesList()) {
      if (!isDeliveredByLaterShard(notice, batch.getShard(), map)) {
        remainder.addNotices(notice);
      }
    }
    return remainder.build();
  }

  private boolean isDeliveredByLaterShard(Notice notice, int senderShard, ShardMap map) {
    for (int shard = map.getShard(notice.getKey());
        shard > senderShard && shard >= map.foundingCount();
        shard = map.getParent(shard)) {
      ShardCursor cursor = cursorsByShard.get(shard);
      if (cursor != null && cursor.hasDelivered(notice.getVersion())) {
        return true;
      }
    }
    return false;
  }

  private void checkIdentity(SubscriptionIdentity identity) {
    Long knownId = subscriptionIdsByShard.putIfAbsent(identity.getShard(), identity.getId());
    if (knownId != null && knownId != identity.getId()) {
      stopConsumer(
          new PermanentException(
              ErrorCode.ERROR_CODE_NOT_FOUND,
              "subscription "
                  + hello.getSubscription()
                  + " was deleted and created again, so notices are lost"));
    }
  }

  private void queueAcknowledgements() {
    if (!isAcknowledgementQueued.getAndSet(true)) {
      cluster.execute(
          () -> cluster.schedule(this::sendAcknowledgements, ACKNOWLEDGEMENT_DELAY_NANOS));
    }
  }

  private void sendAcknowledgements() {
    isAcknowledgementQueued.set(false);
    streams.getStreams().forEach(ConsumeStream::sendAcknowledgements);
  }

  private void completeTermination() {
    Throwable cause = failure;
    if (cause == null) {
      termination.complete(null);
    } else {
      LOGGER.warn(
          "The consumer of subscription '{}' stopped: {}",
          replaceControlCharacters(hello.getSubscription()),
          replaceControlCharacters(cause));
      termination.completeExceptionally(cause);
    }
  }

  private final class ConsumeStream extends NodeStream<ConsumeRequest, ConsumeResponse> {
    // Both are by shard.
    private final Map<Integer, Long> receivedVersions = new HashMap<>();
    private final Map<Integer, Long> sentVersions = new HashMap<>();

    private final Map<Integer, Integer> revocationCountsByShard = new ConcurrentHashMap<>();
    private boolean hasMadeProgress;

    ConsumeStream(NodeConnection node) {
      super(
          node, FactdGrpc.getConsumeMethod(), ConsumeRequest.newBuilder().setIsProbe(true).build());
      sendRequest(ConsumeRequest.newBuilder().setHello(hello).build());
      openStreams.add(this);
    }

    void sendAcknowledgements() {
      ConsumeRequest.Builder request = ConsumeRequest.newBuilder();
      cursorsByShard.forEach(
          (shard, cursor) -> {
            long version =
                Math.min(cursor.getAcknowledgedVersion(), receivedVersions.getOrDefault(shard, 0L));
            if (version > sentVersions.getOrDefault(shard, 0L)) {
              sentVersions.put(shard, version);
              request.addAcknowledgements(
                  Acknowledgement.newBuilder().setShard(shard).setVersion(version));
            }
          });
      if (request.getAcknowledgementsCount() > 0) {
        sendRequest(request.build());
      }
    }

    @Override
    protected boolean hasCapacity() {
      return queuedBytes.get() < maxQueuedBytes;
    }

    int getRevocationCount(int shard) {
      return revocationCountsByShard.getOrDefault(shard, 0);
    }

    private void recordProgress() {
      hasMadeProgress = true;
      failedStreamCounts.remove(getNode().getId());
    }

    @Override
    protected void onProbeResponse() {
      recordProgress();
    }

    @Override
    protected void onResponse(ConsumeResponse response) {
      response.getSubscriptionsList().forEach(NoticeConsumer.this::checkIdentity);
      for (NoticeBatch batch : response.getBatchesList()) {
        recordProgress();
        if (batch.getIsRevocation()) {
          revocationCountsByShard.merge(batch.getShard(), 1, Integer::sum);
          continue;
        }
        Long previousVersion = receivedVersions.put(batch.getShard(), batch.getLastVersion());
        if (previousVersion != null && previousVersion >= batch.getLastVersion()) {
          // The node leads the shard again, and has restarted from the durable cursor.
          sentVersions.remove(batch.getShard());
        }
        queuedBytes.addAndGet(batch.getSerializedSize());
        deliveries.add(new Delivery(this, batch, getRevocationCount(batch.getShard())));
      }
    }

    @Override
    protected void onEnd(Status status) {
      openStreams.remove(this);
      if (!hasMadeProgress) {
        failedStreamCounts.merge(getNode().getId(), 1, Integer::sum);
      }
      List<Delivery> queued = new ArrayList<>();
      deliveries.drainTo(queued);
      for (Delivery delivery : queued) {
        if (equals(delivery.stream())) {
          releaseBytes(delivery);
        } else {
          deliveries.add(delivery);
        }
      }
      streams.removeStream(this, status);
    }
  }
}
