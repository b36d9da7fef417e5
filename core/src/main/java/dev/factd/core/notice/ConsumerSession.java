package dev.factd.core.notice;

import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.Pacer;
import dev.factd.protocol.SubscriptionIdentity;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One consumer's stream to this node. Instances are compared by identity. */
public final class ConsumerSession {
  private static final long REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final Pacer pacer = new Pacer(REFILL_NANOS);
  final ConsumerHello hello;
  final Session.Sink<ConsumeResponse> sink;

  /**
   * The shards whose leader on this node has confirmed its leadership since the stream opened. It
   * therefore knows every change of the subscription that the consumer can have seen before.
   */
  final Set<Integer> confirmedShards = ConcurrentHashMap.newKeySet();

  private final Consumer<String> prefixCheck;
  private final Map<Integer, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private final Map<Integer, Long> sentIds = new ConcurrentHashMap<>();

  /** {@code prefixCheck} throws if the consumer may not read the facts with a prefix. */
  public ConsumerSession(
      ConsumerHello hello, Session.Sink<ConsumeResponse> sink, Consumer<String> prefixCheck) {
    this.prefixCheck = prefixCheck;
    this.hello = hello;
    this.sink = sink;
  }

  public String getSubscription() {
    return hello.getSubscription();
  }

  /** Returns whether the consumer may read a subscription with this prefix, or else ends it. */
  boolean tryAuthorize(String subscriptionPrefix) {
    try {
      prefixCheck.accept(subscriptionPrefix);
      return true;
    } catch (RequestException denial) {
      sink.fail(denial);
      return false;
    }
  }

  /** Sends the id unless it was the last one sent for the shard. Runs on that shard's loop. */
  void sendIdentity(int shard, long subscriptionId) {
    if (!Long.valueOf(subscriptionId).equals(sentIds.put(shard, subscriptionId))) {
      sink.sendResponse(
          ConsumeResponse.newBuilder()
              .addSubscriptions(
                  SubscriptionIdentity.newBuilder().setShard(shard).setId(subscriptionId))
              .build());
    }
  }

  void revokeBatches(int shard) {
    if (hello.getAcceptsRevocations()) {
      sink.sendResponse(
          ConsumeResponse.newBuilder()
              .addBatches(NoticeBatch.newBuilder().setShard(shard).setIsRevocation(true))
              .build());
    }
  }

  boolean isSameConsumer(ConsumerSession other) {
    return hello.getConsumerId() != 0 && hello.getConsumerId() == other.hello.getConsumerId();
  }

  /** Returns whether the consumer has made progress in the shard. Runs on that shard's loop. */
  boolean advanceAcknowledgement(int shard, long version) {
    long previous = acknowledgedVersions.getOrDefault(shard, 0L);
    acknowledgedVersions.put(shard, Math.max(previous, version));
    return version > previous;
  }
}
