package dev.factd.core.notice;

import dev.factd.core.api.EncodedResponse;
import dev.factd.core.fact.Outbox;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.SubscriptionStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The delivery of one subscription in one shard: its consumer, and what that consumer has not yet
 * acknowledged. Runs on the shard loop.
 */
final class NoticeFeed {
  private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record SentBatch(long lastVersion, int byteCount) {}

  private final int shard;
  private final Outbox.Subscription subscription;
  private final byte[] prefix;
  private final ArrayDeque<SentBatch> unacknowledged = new ArrayDeque<>();

  // The consumers that exceeded the timeout, and have acknowledged nothing since.
  private final Set<ConsumerSession> stalledConsumers = new HashSet<>();
  private List<ConsumerSession> consumers = List.of();
  private @Nullable ConsumerSession consumer;

  // Invariant: the durable cursor <= loggedVersion <= acknowledgedVersion <= sentVersion.
  private long loggedVersion;
  private long acknowledgedVersion;
  private long sentVersion;
  private long unacknowledgedBytes;

  // The next batch has a matching notice, and there is no consumer.
  private boolean needsConsumer;
  // The next batch has a matching notice, and the consumer's stream had no capacity for it.
  private boolean needsCapacity;

  // A matching notice has waited since progressNanos, with no acknowledgement.
  private boolean hasWaitingNotice;
  private long progressNanos;
  private long assignedNanos;

  NoticeFeed(int shard, Outbox.Subscription subscription, long now) {
    this.shard = shard;
    this.subscription = subscription;
    prefix = subscription.prefix().getBytes(StandardCharsets.UTF_8);
    assignedNanos = now;
    loggedVersion = subscription.cursor();
    acknowledgedVersion = loggedVersion;
    sentVersion = loggedVersion;
  }

  String getPrefix() {
    return subscription.prefix();
  }

  /** One log entry may delete a subscription and create another with the same name. */
  boolean isFeedOf(Outbox.Subscription stored) {
    return stored.cursor() <= loggedVersion
        && stored.hasOptions(subscription.prefix(), subscription.includesValues());
  }

  void setConsumers(List<ConsumerSession> sessions, long now) {
    consumers = sessions;
    stalledConsumers.retainAll(sessions);
    assignConsumer(now);
  }

  /** Moves the shard to another consumer if the present one has stopped acknowledging. */
  void checkTimeout(long now) {
    if (consumer != null
        && Math.min(getUnacknowledgedNanos(now), now - assignedNanos)
            > ACKNOWLEDGEMENT_TIMEOUT_NANOS
        && stalledConsumers.add(consumer)) {
      assignConsumer(now);
    }
  }

  /** Consumers share the shards. If all have stalled, the shard stays where it is. */
  private void assignConsumer(long now) {
    List<ConsumerSession> candidates =
        consumers.stream().filter(session -> !stalledConsumers.contains(session)).toList();
    if (candidates.isEmpty()) {
      candidates = consumer != null && consumers.contains(consumer) ? List.of(consumer) : consumers;
    }
    ConsumerSession next = candidates.isEmpty() ? null : candidates.get(shard % candidates.size());
    if (next != consumer) {
      // A stalled consumer keeps its batches, because their acknowledgement ends its stall.
      if (consumer != null && candidates.contains(consumer) && !unacknowledged.isEmpty()) {
        consumer.revokeBatches(shard);
      }
      consumer = next;
      assignedNanos = now;
      sentVersion = acknowledgedVersion;
      unacknowledged.clear();
      unacknowledgedBytes = 0;
      needsConsumer = false;
    }
  }

  /** An earlier consumer's acknowledgement counts too, because it has processed those notices. */
  void acknowledge(ConsumerSession session, long version, long now) {
    while (!unacknowledged.isEmpty() && unacknowledged.element().lastVersion() <= version) {
      unacknowledgedBytes -= unacknowledged.remove().byteCount();
    }
    if (version > acknowledgedVersion) {
      acknowledgedVersion = version;
      needsCapacity &= version <= sentVersion;
      sentVersion = Math.max(sentVersion, version);
      needsConsumer = false;
      hasWaitingNotice = needsCapacity || !unacknowledged.isEmpty();
      progressNanos = now;
    }
    if (session.advanceAcknowledgement(shard, version) && stalledConsumers.remove(session)) {
      assignConsumer(now);
    }
  }

  boolean canSend(long lastVersion, long windowBytes) {
    return !needsConsumer
        && !isPaused()
        && sentVersion < lastVersion
        && unacknowledgedBytes < windowBytes;
  }

  /** Whether the feed waits for capacity on its consumer's stream, which all shards share. */
  private boolean isPaused() {
    return needsCapacity && consumer != null && !consumer.sink.hasCapacity();
  }

  /**
   * Reads about {@code maxBytes} of stored batches, and sends their matching notices together.
   * Returns whether there were any. {@code writer} is an empty buffer, and stays so.
   */
  boolean sendBatches(
      LongFunction<StoredBatch> batchAfter,
      ByteWriter writer,
      long lastVersion,
      int maxBytes,
      long intervalNanos,
      long now) {
    for (int readBytes = 0; readBytes < maxBytes && sentVersion < lastVersion; ) {
      StoredBatch stored = batchAfter.apply(sentVersion);
      readBytes += stored.batch.getBytes().length;
      int previousLength = writer.getLength();
      boolean hasMatch =
          stored.mayHavePrefix(subscription.prefix())
              && stored.batch.copyNotices(prefix, subscription.includesValues(), writer);
      if (hasMatch && !hasWaitingNotice) {
        hasWaitingNotice = true;
        progressNanos = now;
      }
      needsConsumer = consumer == null && hasMatch;
      needsCapacity = consumer != null && hasMatch && !consumer.sink.hasCapacity();
      if (needsConsumer || needsCapacity) {
        writer.truncate(previousLength);
        break;
      }
      sentVersion = stored.batch.getLastVersion();
    }
    boolean hasNotices = writer.getLength() > 0;
    if (consumer != null && hasNotices) {
      ProtoFields.writeVarint(writer, NoticeBatch.SHARD_FIELD_NUMBER, shard);
      ProtoFields.writeVarint(writer, NoticeBatch.LAST_VERSION_FIELD_NUMBER, sentVersion);
      EncodedResponse<ConsumeResponse> response =
          EncodedResponse.of(
              ConsumeResponse.getDefaultInstance(),
              ConsumeResponse.BATCHES_FIELD_NUMBER,
              writer.takeBytes());
      unacknowledged.add(new SentBatch(sentVersion, response.getSerializedSize()));
      unacknowledgedBytes += response.getSerializedSize();
      consumer.sink.sendEncodedResponse(response, consumer.pacer.reserveFlush(intervalNanos, now));
    }
    writer.clear();
    return hasNotices;
  }

  /** Passes {@code stored}, which follows {@code version}, if it is next and has no match. */
  void skipBatch(long version, StoredBatch stored) {
    if (sentVersion == version && !stored.mayHavePrefix(subscription.prefix())) {
      sentVersion = stored.batch.getLastVersion();
    }
  }

  /**
   * Logs the cursor if it has advanced over acknowledged notices, or with {@code includesSkipped}
   * over those that the prefix skips.
   */
  void logCursor(LeaderLog log, boolean includesSkipped) {
    if (!includesSkipped && acknowledgedVersion == loggedVersion) {
      return;
    }
    if (unacknowledged.isEmpty()) {
      acknowledgedVersion = sentVersion;
    }
    if (acknowledgedVersion > loggedVersion) {
      loggedVersion = acknowledgedVersion;
      log.openEntry().advanceCursor(subscription.name(), loggedVersion);
    }
  }

  boolean needsCapacity() {
    return needsCapacity;
  }

  boolean hasConsumer() {
    return consumer != null;
  }

  long getNanosWithoutConsumer(long now) {
    return consumer == null ? now - assignedNanos : 0;
  }

  private long getUnacknowledgedNanos(long now) {
    return hasWaitingNotice ? now - progressNanos : 0;
  }

  void fillStatus(SubscriptionStatus.Builder status, long now) {
    status
        .setConsumerCount(consumers.size())
        .setStalledConsumerCount(stalledConsumers.size())
        .setUnacknowledgedMs(TimeUnit.NANOSECONDS.toMillis(getUnacknowledgedNanos(now)));
  }
}
