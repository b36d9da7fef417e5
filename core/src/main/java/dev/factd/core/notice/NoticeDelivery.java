package dev.factd.core.notice;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Outbox;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.SubscriptionStatus;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends applied notices to consumers, and logs their acknowledgements as cursors. */
public final class NoticeDelivery {
  private static final long MAX_UNACKNOWLEDGED_BYTES = 4 << 20;
  private static final int MAX_BATCHES_PER_STEP = 64;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long CONSUMER_CHECK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CURSOR_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long TEMPORARY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record SentBatch(long lastVersion, int byteCount) {}

  /**
   * Invariant: the durable cursor &lt;= loggedVersion &lt;= acknowledgedVersion &lt;= sentVersion.
   */
  private static final class Feed {
    final ArrayDeque<SentBatch> unacknowledged = new ArrayDeque<>();
    @Nullable ConsumerSession consumer;
    int consumerCount;
    long loggedVersion;
    long acknowledgedVersion;
    long sentVersion;
    long unacknowledgedBytes;
    // When a temporary subscription last had a consumer, or else when this feed began.
    long consumedNanos;

    // The next batch has a matching notice, and waits for a consumer.
    boolean isStalled;

    Feed(long cursor, long now) {
      consumedNanos = now;
      loggedVersion = cursor;
      acknowledgedVersion = cursor;
      sentVersion = cursor;
    }
  }

  private final int shard;
  private final TermLoop loop;
  private final LeaderLog log;
  private final long quotaBytes;
  private final ConsumerRegistry registry;
  private final LongSupplier flushIntervalNanos;
  private final LeadershipCheck leadership;
  private final CoalescedTask step;
  private final Outbox outbox;
  private final Map<String, Feed> feeds = new LinkedHashMap<>();
  private long loggedNanos;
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
      LeadershipCheck leadership) {
    this.shard = shard;
    this.loop = loop;
    this.log = log;
    this.outbox = outbox;
    this.quotaBytes = quotaBytes;
    this.registry = registry;
    this.flushIntervalNanos = flushIntervalNanos;
    this.leadership = leadership;
    this.step = new CoalescedTask(loop, this::onEntryApplied);
    this.loggedNanos = loop.getNanoTime();
  }

  /** Call once, when the term starts. */
  public void start() {
    assignConsumers();
    registry.getSubscriptionNames().forEach(this::checkConsumers);
    loop.schedule(TICK_NANOS, this::tick);
  }

  /** Call when a consumer of {@code subscription} has connected or disconnected. */
  public void onConsumersChange(String subscription) {
    assignConsumers();
    checkConsumers(subscription);
  }

  /**
   * Repeats until a leadership check succeeds, so that a consumer of no subscription gets an error.
   */
  private void checkConsumers(String name) {
    List<ConsumerSession> sessions = registry.getSessions(name);
    if (!sessions.isEmpty() && !outbox.getSubscriptions().containsKey(name)) {
      leadership.confirmLeadership(
          () -> rejectUnknownConsumers(sessions),
          () -> loop.schedule(CONSUMER_CHECK_RETRY_NANOS, () -> checkConsumers(name)));
    }
  }

  /** No lease is granted while this is true. No notice is ever dropped. */
  public boolean isOutboxFull() {
    return isOutboxFull;
  }

  public String getBlockingSubscription() {
    Outbox.Subscription slowest = outbox.findSlowestSubscription();
    return isOutboxFull && slowest != null ? slowest.name() : "";
  }

  /** Call when consumers or subscriptions have changed. Consumers of a name share its shards. */
  void assignConsumers() {
    feeds.keySet().retainAll(outbox.getSubscriptions().keySet());
    for (Outbox.Subscription subscription : outbox.getSubscriptions().values()) {
      Feed feed = feeds.get(subscription.name());
      // One entry may delete a subscription and create it again, with a later cursor.
      if (feed == null || feed.loggedVersion < subscription.cursor()) {
        feed = new Feed(subscription.cursor(), loop.getNanoTime());
        feeds.put(subscription.name(), feed);
      }
      List<ConsumerSession> consumers = registry.getSessions(subscription.name());
      feed.consumerCount = consumers.size();
      ConsumerSession consumer =
          consumers.isEmpty() ? null : consumers.get(shard % consumers.size());
      if (consumer != feed.consumer) {
        feed.consumer = consumer;
        feed.sentVersion = feed.acknowledgedVersion;
        feed.unacknowledged.clear();
        feed.unacknowledgedBytes = 0;
        feed.isStalled = false;
      }
    }
    onEntryApplied();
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
        ("resynchronization required: the cluster was restored from a backup, so a copy of facts"
                + " from subscription %s is void. Delete that subscription, even if it is new, then"
                + " create it and scan the facts")
            .formatted(name));
  }

  public void acknowledge(ConsumerSession session, long version) {
    Feed feed = feeds.get(session.hello.getSubscription());
    if (feed == null || version > outbox.getLastVersion()) {
      return;
    }
    feed.acknowledgedVersion = Math.max(feed.acknowledgedVersion, version);
    feed.sentVersion = Math.max(feed.sentVersion, version);
    feed.isStalled = false;
    while (!feed.unacknowledged.isEmpty()
        && feed.unacknowledged.element().lastVersion() <= version) {
      feed.unacknowledgedBytes -= feed.unacknowledged.remove().byteCount();
    }
    onEntryApplied();
  }

  public void onEntryApplied() {
    isOutboxFull = outbox.getByteCount() >= quotaBytes;
    feeds.forEach(this::sendNotices);
  }

  private void sendNotices(String name, Feed feed) {
    Outbox.Subscription subscription = outbox.getSubscriptions().get(name);
    for (int count = 0; subscription != null && !feed.isStalled; count++) {
      if (feed.unacknowledged.isEmpty()) {
        feed.acknowledgedVersion = feed.sentVersion; // The filter skipped the rest.
      }
      if (feed.sentVersion >= outbox.getLastVersion()
          || feed.unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES) {
        return;
      }
      if (count == MAX_BATCHES_PER_STEP) {
        step.queueRun();
        return;
      }
      NoticeBatch stored = outbox.readBatchAfter(feed.sentVersion);
      if (stored == null) {
        throw new IllegalStateException("the outbox lacks version " + (feed.sentVersion + 1));
      }
      NoticeBatch batch = filterBatch(stored, subscription.prefix());
      if (batch.getNoticesCount() > 0) {
        if (feed.consumer == null) {
          feed.isStalled = true;
          return;
        }
        feed.consumer.sink.sendDeferrableResponse(
            ConsumeResponse.newBuilder().addBatches(batch).build(),
            2 * flushIntervalNanos.getAsLong());
        feed.unacknowledged.add(new SentBatch(batch.getLastVersion(), batch.getSerializedSize()));
        feed.unacknowledgedBytes += batch.getSerializedSize();
      }
      feed.sentVersion = batch.getLastVersion();
    }
  }

  private static NoticeBatch filterBatch(NoticeBatch batch, String prefix) {
    if (prefix.isEmpty()) {
      return batch;
    }
    List<Notice> matching =
        batch.getNoticesList().stream().filter(n -> n.getKey().startsWith(prefix)).toList();
    return batch.toBuilder().clearNotices().addAllNotices(matching).build();
  }

  /** Forgets a subscription at once, so that no cursor of it reaches one with the same name. */
  void unsubscribe(String name, long requestId) {
    feeds.remove(name);
    log.openEntry().unsubscribe(name, requestId);
    log.afterApplied(() -> onConsumersChange(name), () -> {});
  }

  /** Deletes the temporary subscriptions that are abandoned or stop repairs. */
  private void expireSubscriptions(long now) {
    for (String name : feeds.keySet().stream().filter(Outbox::isTemporary).toList()) {
      Feed feed = Objects.requireNonNull(feeds.get(name));
      if (feed.consumer != null) {
        feed.consumedNanos = now;
      }
      if (now - feed.consumedNanos > TEMPORARY_TIMEOUT_NANOS
          || name.equals(getBlockingSubscription())) {
        unsubscribe(name, outbox.getChanges().getLastId(name));
      }
    }
  }

  private void tick() {
    loop.schedule(TICK_NANOS, this::tick);
    long now = loop.getNanoTime();
    if (now - loggedNanos < CURSOR_INTERVAL_NANOS && !isOutboxFull) {
      return;
    }
    loggedNanos = now;
    expireSubscriptions(now);
    feeds.forEach(
        (name, feed) -> {
          if (feed.acknowledgedVersion > feed.loggedVersion) {
            feed.loggedVersion = feed.acknowledgedVersion;
            log.openEntry().advanceCursor(name, feed.loggedVersion);
          }
        });
  }

  public void fillStatus(LeaderStatus.Builder status) {
    status.setBlockingSubscription(getBlockingSubscription());
    for (String name : outbox.getUnsynchronizedNames()) {
      status.addSubscriptionsBuilder().setName(name).setNeedsResynchronization(true);
    }
    for (Outbox.Subscription subscription : outbox.getSubscriptions().values()) {
      Feed feed = feeds.get(subscription.name());
      status.addSubscriptions(
          SubscriptionStatus.newBuilder()
              .setName(subscription.name())
              .setPrefix(subscription.prefix())
              .setLagCount(outbox.getLastVersion() - subscription.cursor())
              .setConsumerCount(feed == null ? 0 : feed.consumerCount));
    }
  }
}
