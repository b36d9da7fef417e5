package dev.factd.core.shard;

import dev.factd.core.fact.Outbox;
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
final class SubscriptionRequests {
  private final ShardLeader leader;
  private final Outbox outbox;

  SubscriptionRequests(ShardLeader leader) {
    this.leader = leader;
    this.outbox = leader.store.getOutbox();
  }

  void subscribe(SubscribeRequest request, Consumer<ShardReply.Builder> replier) {
    leader
        .log
        .openEntry()
        .subscribe(request.getName(), request.getPrefix(), request.getRequestId());
    leader.log.afterApplied(
        () -> {
          leader.delivery.assignConsumers();
          replier.accept(createSubscribeReply(request));
        },
        () -> leader.requests.refuseRequest(replier));
  }

  private ShardReply.Builder createSubscribeReply(SubscribeRequest request) {
    String name = request.getName();
    Outbox.Subscription stored = outbox.getSubscriptions().get(name);
    if (stored != null && !stored.prefix().equals(request.getPrefix())) {
      return RequestServer.createErrorReply(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          String.format(
              Locale.ROOT,
              "shard %d has subscription %s with prefix \"%s\"",
              leader.shard,
              name,
              stored.prefix()));
    }
    if (outbox.getChanges().hasChangeSince(name, request.getRequestId())) {
      return ShardReply.newBuilder();
    }
    if (outbox.needsResynchronization(name)) {
      return ShardReply.newBuilder()
          .setError(NoticeDelivery.createResynchronizationError(name).getDetail());
    }
    if (stored == null && outbox.isAtSubscriptionLimit()) {
      return RequestServer.createErrorReply(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "the cluster has "
              + Limits.MAX_SUBSCRIPTION_COUNT
              + " subscriptions, which is the limit");
    }
    return createExpiryReply(request.getRequestId());
  }

  void unsubscribe(UnsubscribeRequest request, Consumer<ShardReply.Builder> replier) {
    leader.delivery.unsubscribe(request.getName(), request.getRequestId());
    leader.log.afterApplied(
        () ->
            replier.accept(
                outbox.getChanges().hasChangeSince(request.getName(), request.getRequestId())
                    ? ShardReply.newBuilder()
                    : createExpiryReply(request.getRequestId())),
        () -> leader.requests.refuseRequest(replier));
  }

  private static ShardReply.Builder createExpiryReply(long requestId) {
    return RequestServer.createErrorReply(
        ErrorCode.ERROR_CODE_REQUEST_EXPIRED,
        "request_id " + requestId + " is older than the history of subscription changes");
  }
}
