package dev.factd.core.shard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs each forwarded define at most once in a term, and only in the term that its sender named. A
 * delayed copy of one without a base revision would otherwise undo a later delete. Runs on the
 * shard loop.
 */
final class CallHistory {
  private static final long MAX_BYTES = 8 << 20;
  private static final int CALL_OVERHEAD_BYTES = 128;

  private final ShardLeader leader;

  // By call id. The reply is empty while the call runs.
  private final Cache<Long, Optional<ShardReply>> replies;

  CallHistory(ShardLeader leader) {
    this.leader = leader;
    HeapBudgets budgets = leader.getBudgets();
    replies =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_BYTES)
            .<Long, Optional<ShardReply>>weigher(
                (_, reply) ->
                    budgets.weighCacheEntry(CALL_OVERHEAD_BYTES)
                        + reply.map(ShardReply::getSerializedSize).orElse(0))
            .build();
  }

  /** Passes {@code handler} a replier, unless the call has run or is meant for another term. */
  void runOnce(
      ShardRequest request,
      Consumer<ShardReply.Builder> replier,
      Consumer<Consumer<ShardReply.Builder>> handler) {
    Optional<ShardReply> earlier = replies.getIfPresent(request.getCallId());
    if (earlier != null) {
      earlier.map(ShardReply::toBuilder).ifPresent(replier);
    } else if (request.getTerm() != leader.term) {
      leader.requests.refuseRequest(replier);
    } else {
      replies.put(request.getCallId(), Optional.empty());
      handler.accept(
          reply -> {
            if (reply.getError().getCode() == ErrorCode.ERROR_CODE_OVERLOADED) {
              replies.invalidate(request.getCallId());
            } else {
              replies.put(request.getCallId(), Optional.of(reply.build()));
            }
            replier.accept(reply);
          });
    }
  }
}
