package dev.factd.core.notice;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Outbox;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Logs subscribe and unsubscribe requests, and answers them from the applied outbox. Runs on the
 * shard loop.
 */
public final class SubscriptionRequests {
  private final int shard;
  private final LeaderLog log;
  private final Outbox outbox;
  private final NoticeDelivery delivery;

  public SubscriptionRequests(int shard, LeaderLog log, Outbox outbox, NoticeDelivery delivery) {
    this.shard = shard;
    this.log = log;
    this.outbox = outbox;
    this.delivery = delivery;
  }

  public void subscribe(
      SubscribeRequest request, Consumer<ShardReply.Builder> replier, Runnable onLeaderStop) {
    ShardEntry entry = log.openEntry();
    if (request.getIncludeValues()) {
      log.getNotices().addPendingValuePrefix(request.getPrefix(), entry);
    }
    entry.subscribe(
        request.getName(), request.getPrefix(), request.getRequestId(), request.getIncludeValues());
    log.afterApplied(
        () -> {
          if (request.getIncludeValues()) {
            log.getNotices().removePendingValuePrefix(request.getPrefix());
          }
          delivery.refreshFeed(request.getName());
          replier.accept(createSubscribeReply(request));
        },
        onLeaderStop);
  }

  private ShardReply.Builder createSubscribeReply(SubscribeRequest request) {
    String name = request.getName();
    Outbox.Subscription stored = outbox.getSubscriptions().get(name);
    if (stored != null && !stored.hasOptions(request.getPrefix(), request.getIncludeValues())) {
      return createErrorReply(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          String.format(
              Locale.ROOT,
              "shard %d has subscription %s with prefix \"%s\" and include_values %s",
              shard,
              name,
              stored.prefix(),
              stored.includesValues()));
    }
    if (outbox.getChanges().hasChangeSince(name, request.getRequestId())) {
      return ShardReply.newBuilder();
    }
    if (outbox.needsResynchronization(name)) {
      return ShardReply.newBuilder()
          .setError(NoticeDelivery.createResynchronizationError(name).getDetail());
    }
    if (stored == null && outbox.isAtSubscriptionLimit()) {
      return createErrorReply(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "the cluster has "
              + Limits.MAX_SUBSCRIPTION_COUNT
              + " subscriptions, which is the limit");
    }
    return createExpiryReply(request.getRequestId());
  }

  public void unsubscribe(
      UnsubscribeRequest request, Consumer<ShardReply.Builder> replier, Runnable onLeaderStop) {
    delivery.unsubscribe(request.getName(), request.getRequestId());
    log.afterApplied(
        () ->
            replier.accept(
                outbox.getChanges().hasChangeSince(request.getName(), request.getRequestId())
                    ? ShardReply.newBuilder()
                    : createExpiryReply(request.getRequestId())),
        onLeaderStop);
  }

  private static ShardReply.Builder createExpiryReply(long requestId) {
    return createErrorReply(
        ErrorCode.ERROR_CODE_REQUEST_EXPIRED,
        "request_id " + requestId + " is older than the history of subscription changes");
  }

  private static ShardReply.Builder createErrorReply(ErrorCode code, String message) {
    return ShardReply.newBuilder().setError(new RequestException(code, message).getDetail());
  }
}
