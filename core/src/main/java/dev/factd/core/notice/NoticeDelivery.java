package dev.factd.core.notice;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.NoticeChunk;
import dev.factd.core.fact.Outbox;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.NoticeBatcher;
import dev.factd.core.log.TermLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.SubscriptionStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sends applied notices to consumers, and logs their acknowledgements as cursors. Subscriptions are
 * served round-robin, within limits of time and memory that do not grow with their number. Runs on
 * the shard loop. See journal/notice-delivery.md.
 */
public final class NoticeDelivery {
  // Under load, the notices of a node's shards then share one message, and one acknowledgement.
  private static final long MIN_SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_WINDOW_BYTES = 4 << 20;
  private static final long TOTAL_WINDOW_BYTES = 32 << 20;
  private static final long CACHE_BYTES = 2 << 20;

  /** Skipping batches without a matching notice costs 1. */
  private static final int SEND_COST = 64;

  private static final int MAX_COST_PER_TICK = 64 * SEND_COST;
  private static final int MAX_COST_PER_STEP = 8 * SEND_COST;
  private static final long CONSUMER_CHECK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CURSOR_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * In one interval, about this many cursors advance only over notices that their prefixes skip.
   */
  private static final int MANY_FEED_COUNT = 32;

  private static final long TEMPORARY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final int shard;
  private final TermLoop loop;
  private final LeaderLog log;
  private final long quotaBytes;
  private final ConsumerRegistry registry;
  private final LongSupplier flushIntervalNanos;
  private final LeadershipCheck leadership;
  private final CoalescedTask step;
  private final Outbox outbox;
  private final ByteWriter writer = new ByteWriter();
  private final Map<String, NoticeFeed> feeds = new LinkedHashMap<>();
  private final SequencedSet<NoticeFeed> readyFeeds = new LinkedHashSet<>();
  // No event shows that a stream has capacity again, so each tick tries these feeds.
  private final Set<NoticeFeed> pausedFeeds = new LinkedHashSet<>();

  // The batches by the version that precedes them, so that subscriptions share one copy.
  private final LoadingCache<Long, StoredBatch> batches;
  private long windowBytes = MAX_WINDOW_BYTES;
  private int sendBudget = MAX_COST_PER_TICK;

  // The names with an unsubscribe that has not applied yet.
  private final List<String> deletedNames = new ArrayList<>();
  private long appliedVersion;
  private long cursorIntervalCount;
  private long loggedNanos;
  private boolean hasDecodedBatch;
  private boolean isOutboxFull;

  /** {@code flushIntervalNanos} returns how long a message may wait to share a packet. */
  public NoticeDelivery(
      int shard,
      TermLoop loop,
      LeaderLog log,
      Outbox outbox,
      long quotaBytes,
      ConsumerRegistry registry,
      LongSupplier flushIntervalNanos,
      LeadershipCheck leadership,
      HeapBudgets budgets) {
    this.shard = shard;
    this.loop = loop;
    this.log = log;
    this.outbox = outbox;
    this.quotaBytes = quotaBytes;
    this.registry = registry;
    this.flushIntervalNanos = flushIntervalNanos;
    this.leadership = leadership;
    this.batches =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHE_BYTES)
            .<Long, StoredBatch>weigher(
                (_, stored) -> budgets.weighCacheEntry(stored.batch.getBytes().length))
            .build(CacheLoader.from(this::readBatchAfter));
    this.step = new CoalescedTask(loop, this::sendNotices);
    this.appliedVersion = outbox.getLastVersion();
    this.loggedNanos = loop.getNanoTime();
  }

  /** Call once, when the term starts. */
  public void start() {
    outbox.getSubscriptions().keySet().forEach(this::refreshFeed);
    onEntryApplied();
    registry.getSubscriptionNames().forEach(this::checkConsumers);
  }

  /** Call when a consumer of {@code subscription} has connected or disconnected. */
  public void onConsumersChange(String subscription) {
    refreshFeed(subscription);
    checkConsumers(subscription);
  }

  /**
   * Repeats until a leadership check succeeds, so that a new consumer is served, and a consumer of
   * no subscription gets an error. A deposed leader may lack the subscription, or have a deleted
   * one of that name.
   */
  private void checkConsumers(String name) {
    List<ConsumerSession> sessions = registry.getSessions(name);
    boolean exists = outbox.getSubscriptions().containsKey(name);
    if (sessions.stream().anyMatch(session -> !exists || !isConfirmed(session))) {
      leadership.confirmLeadership(
          () -> {
            sessions.forEach(session -> session.confirmedShards.add(shard));
            rejectUnknownConsumers(sessions);
            loop.execute(() -> refreshFeed(name));
          },
          () -> loop.schedule(CONSUMER_CHECK_RETRY_NANOS, () -> checkConsumers(name)));
    }
  }

  private boolean isConfirmed(ConsumerSession session) {
    return session.confirmedShards.contains(shard);
  }

  /** No lease is granted while this is true. No notice is ever dropped. */
  public boolean isOutboxFull() {
    return isOutboxFull;
  }

  public String getBlockingSubscription() {
    Outbox.Subscription slowest = outbox.findSlowestSubscription();
    return isOutboxFull && slowest != null ? slowest.name() : "";
  }

  /** Call when the subscription or its consumers have changed. */
  void refreshFeed(String name) {
    Outbox.Subscription subscription = outbox.getSubscriptions().get(name);
    NoticeFeed previous = feeds.get(name);
    if (previous != null && (subscription == null || !previous.isFeedOf(subscription))) {
      removeFeed(name);
    }
    if (subscription != null && !deletedNames.contains(name)) {
      long now = loop.getNanoTime();
      NoticeFeed feed = feeds.computeIfAbsent(name, _ -> new NoticeFeed(shard, subscription, now));
      List<ConsumerSession> sessions =
          registry.getSessions(name).stream()
              .filter(
                  session -> isConfirmed(session) && session.tryAuthorize(subscription.prefix()))
              .toList();
      sessions.forEach(session -> session.sendIdentity(shard, subscription.id()));
      feed.setConsumers(sessions, now);
      readyFeeds.add(feed);
      sendNotices();
    }
  }

  private void removeFeed(String name) {
    NoticeFeed feed = feeds.remove(name);
    readyFeeds.remove(feed);
    pausedFeeds.remove(feed);
  }

  /** Call only after a leadership check: a deposed leader may lack a new subscription. */
  private void rejectUnknownConsumers(List<ConsumerSession> sessions) {
    for (ConsumerSession session : sessions) {
      String name = session.hello.getSubscription();
      if (!outbox.getSubscriptions().containsKey(name)) {
        session.sink.fail(
            outbox.needsResynchronization(name)
                ? createResynchronizationError(name)
                : new RequestException(
                    ErrorCode.ERROR_CODE_NOT_FOUND, "subscription " + name + " does not exist"));
      }
    }
  }

  static RequestException createResynchronizationError(String name) {
    return new RequestException(
        ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED,
        ("resynchronization required: the cluster was restored from a backup or recovered,"
                + " so a copy of facts"
                + " from subscription %s is void. Delete that subscription, even if it is new, then"
                + " create it and scan the facts")
            .formatted(name));
  }

  public void acknowledge(ConsumerSession session, long version) {
    NoticeFeed feed = feeds.get(session.getSubscription());
    if (feed != null
        && version <= outbox.getLastVersion()
        && session.tryAuthorize(feed.getPrefix())) {
      feed.acknowledge(session, version, loop.getNanoTime());
      readyFeeds.add(feed);
      sendNotices();
    }
  }

  public void onEntryApplied() {
    isOutboxFull = outbox.getByteCount() >= quotaBytes;
    long previousVersion = appliedVersion;
    appliedVersion = outbox.getLastVersion();
    if (feeds.size() > MANY_FEED_COUNT && appliedVersion > previousVersion) {
      // Most feeds have no match, and need no turn in the queue.
      NoticeChunk batch = outbox.readBatchAfter(previousVersion);
      if (batch != null) {
        StoredBatch stored = new StoredBatch(batch);
        feeds.values().forEach(feed -> feed.skipBatch(previousVersion, stored));
        batches.put(previousVersion, stored);
      }
    }
    queueReadyFeeds();
    sendNotices();
  }

  private void queueReadyFeeds() {
    for (NoticeFeed feed : feeds.values()) {
      if (feed.canSend(outbox.getLastVersion(), windowBytes)) {
        readyFeeds.add(feed);
      }
    }
  }

  private void sendNotices() {
    long lastVersion = outbox.getLastVersion();
    for (int stepCost = 0; sendBudget > 0 && !readyFeeds.isEmpty(); ) {
      if (stepCost >= MAX_COST_PER_STEP) {
        step.queueRun();
        return;
      }
      NoticeFeed feed = readyFeeds.removeFirst();
      if (feed.canSend(lastVersion, windowBytes)) {
        boolean hasSent =
            feed.sendBatches(
                feeds.size() == 1 ? this::readBatchAfter : batches::getUnchecked,
                writer,
                lastVersion,
                NoticeBatcher.BATCH_BYTES,
                Math.max(MIN_SEND_INTERVAL_NANOS, 2 * flushIntervalNanos.getAsLong()),
                loop.getNanoTime());
        // A feed that lags may have decoded its batches.
        int cost = hasSent || hasDecodedBatch ? SEND_COST : 1;
        hasDecodedBatch = false;
        stepCost += cost;
        sendBudget -= cost;
      }
      if (feed.needsCapacity()) {
        pausedFeeds.add(feed);
      } else if (feed.canSend(lastVersion, windowBytes)) {
        readyFeeds.add(feed);
      }
    }
  }

  private StoredBatch readBatchAfter(long version) {
    hasDecodedBatch = true;
    return new StoredBatch(
        Objects.requireNonNull(
            outbox.readBatchAfter(version), () -> "the outbox lacks version " + (version + 1)));
  }

  /**
   * Stops the feed at once, so that none of its cursors reaches a later subscription of that name.
   */
  void unsubscribe(String name, long requestId) {
    removeFeed(name);
    deletedNames.add(name);
    log.openEntry().unsubscribe(name, requestId);
    log.afterApplied(
        () -> {
          deletedNames.remove(name);
          onConsumersChange(name);
        },
        () -> {});
  }

  /** Deletes the temporary subscriptions that are abandoned or stop repairs. */
  private void expireSubscriptions(long now) {
    for (String name : feeds.keySet().stream().filter(Outbox::isTemporary).toList()) {
      if (Objects.requireNonNull(feeds.get(name)).getNanosWithoutConsumer(now)
              > TEMPORARY_TIMEOUT_NANOS
          || name.equals(getBlockingSubscription())) {
        unsubscribe(name, outbox.getChanges().getLastId(name));
      }
    }
  }

  public void tick(long now) {
    if (now - loggedNanos >= CURSOR_INTERVAL_NANOS || isOutboxFull) {
      loggedNanos = now;
      expireSubscriptions(now);
      int groupCount = isOutboxFull ? 1 : Math.ceilDiv(feeds.size(), MANY_FEED_COUNT);
      long turn = cursorIntervalCount++;
      for (NoticeFeed feed : feeds.values()) {
        feed.checkTimeout(now);
        if (!outbox.areCursorsFrozen()) {
          feed.logCursor(log, turn++ % groupCount == 0);
        }
      }
      long consumedCount = feeds.values().stream().filter(NoticeFeed::hasConsumer).count();
      windowBytes = Math.min(MAX_WINDOW_BYTES, TOTAL_WINDOW_BYTES / Math.max(1, consumedCount));
      queueReadyFeeds();
      if (outbox.getByteCount() == 0) {
        batches.invalidateAll();
      }
    }
    readyFeeds.addAll(pausedFeeds);
    pausedFeeds.clear();
    sendBudget = MAX_COST_PER_TICK;
    sendNotices();
  }

  public void fillStatus(LeaderStatus.Builder status) {
    status.setBlockingSubscription(getBlockingSubscription());
    for (String name : outbox.getUnsynchronizedNames()) {
      status.addSubscriptionsBuilder().setName(name).setNeedsResynchronization(true);
    }
    for (Outbox.Subscription subscription : outbox.getSubscriptions().values()) {
      SubscriptionStatus.Builder entry =
          status
              .addSubscriptionsBuilder()
              .setName(subscription.name())
              .setPrefix(subscription.prefix())
              .setIncludeValues(subscription.includesValues())
              .setLagCount(outbox.countVersionsAfter(subscription.cursor()));
      NoticeFeed feed = feeds.get(subscription.name());
      if (feed != null) {
        feed.fillStatus(entry, loop.getNanoTime());
      }
    }
  }
}
