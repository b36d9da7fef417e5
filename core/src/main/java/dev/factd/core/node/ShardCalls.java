package dev.factd.core.node;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent requests to shard leaders, and repeats them through lost messages and elections.
 * Runs on the node loop; any thread may start a call.
 */
final class ShardCalls {
  private static final long CHANGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(9);
  private static final long RUNNING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final class Pending {
    final long id;
    final int shard;
    final ShardRequest.Builder request;
    final Cancellation cancellation;
    final long startNanos;
    final CompletableFuture<ShardReply> future = new CompletableFuture<>();
    boolean wasSent;
    long resendNanos;
    // The start of the call, or the last reply that it is running.
    long timeoutStartNanos;
    @Nullable RequestException lastError;

    /** The highest term in which this call was sent as a define, otherwise 0. */
    long defineTerm;

    /**
     * If not 0, a split has moved keys of the call, which fails once the layout has this many
     * shards.
     */
    int requiredShardCount;

    Pending(long id, int shard, ShardRequest.Builder request, Cancellation cancellation, long now) {
      this.id = id;
      this.shard = shard;
      this.request = request;
      this.cancellation = cancellation;
      this.startNanos = now;
      this.timeoutStartNanos = now;
    }

    void fail(RequestException error) {
      future.completeExceptionally(
          wasSent && isChange(request) && isRetryable(error.getDetail().getCode())
              ? new RequestException(
                  ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN, error.getDetail().getMessage())
              : error);
    }
  }

  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final Long2ObjectLinkedOpenHashMap<Pending> calls = new Long2ObjectLinkedOpenHashMap<>();
  private final AtomicLong lastId;
  private final IntSupplier shardCount;

  /** {@code firstId} must differ between runs, or a reply to an earlier run could be accepted. */
  ShardCalls(
      EventLoop loop,
      LeaderDirectory directory,
      BiConsumer<Integer, PeerMessage> sender,
      IntSupplier shardCount,
      long firstId) {
    this.loop = loop;
    this.directory = directory;
    this.sender = sender;
    this.shardCount = shardCount;
    this.lastId = new AtomicLong(firstId);
    directory.addListener(
        groupId -> {
          for (Pending pending : calls.values()) {
            if (LeaderDirectory.getGroupId(pending.shard) == groupId) {
              sendRequest(pending);
            }
          }
        });
  }

  /** Call it in the same task of the node loop that has read the shard map. */
  CompletableFuture<ShardReply> call(int shard, ShardRequest.Builder request) {
    return call(shard, request, Cancellation.NONE);
  }

  /** A cancelled call is no longer repeated, which ends it at the leader too. */
  CompletableFuture<ShardReply> call(
      int shard, ShardRequest.Builder request, Cancellation cancellation) {
    return startCall(shard, request.setShardCount(shardCount.getAsInt()), cancellation);
  }

  /** {@code routedShardCount} is that of the shard map by which the caller has chosen the shard. */
  CompletableFuture<ShardReply> call(
      int shard, ShardRequest.Builder request, int routedShardCount) {
    return startCall(shard, request.setShardCount(routedShardCount), Cancellation.NONE);
  }

  private CompletableFuture<ShardReply> startCall(
      int shard, ShardRequest.Builder request, Cancellation cancellation) {
    Pending pending =
        new Pending(lastId.incrementAndGet(), shard, request, cancellation, loop.getNanoTime());
    loop.execute(
        () -> {
          calls.put(pending.id, pending);
          sendRequest(pending);
        });
    return pending.future;
  }

  private static boolean isChange(ShardRequest.Builder request) {
    return request.hasDefine() || request.hasSubscribe() || request.hasUnsubscribe();
  }

  private void sendRequest(Pending pending) {
    long now = loop.getNanoTime();
    pending.resendNanos = now + RESEND_NANOS;
    int groupId = LeaderDirectory.getGroupId(pending.shard);
    Leadership leadership = directory.getLeadership(groupId);
    if (leadership == null) {
      return;
    }
    pending.wasSent = true;
    ShardRequest.Builder request =
        pending.request.setCallId(pending.id).setShard(pending.shard).setTerm(leadership.getTerm());
    if (request.hasDefine()) {
      pending.defineTerm = Math.max(pending.defineTerm, leadership.getTerm());
    }
    sender.accept(
        directory.getLeaderId(groupId), PeerMessage.newBuilder().setShardRequest(request).build());
  }

  void receiveReply(ShardReply reply) {
    Pending pending = calls.get(reply.getCallId());
    if (pending == null) {
      return;
    }
    if (reply.getTerm() < pending.defineTerm) {
      // The copy for the later term may not have run yet, and would undo the caller's next delete.
      return;
    }
    if (reply.hasRequiredShardCount()) {
      pending.requiredShardCount = reply.getRequiredShardCount();
      pending.lastError =
          new RequestException(
              ErrorCode.ERROR_CODE_UNAVAILABLE, "shard " + pending.shard + " is splitting");
    } else if (!reply.hasError()) {
      calls.remove(pending.id);
      pending.future.complete(reply);
    } else if (reply.getIsRunning()) {
      pending.lastError = new RequestException(reply.getError());
      pending.timeoutStartNanos = loop.getNanoTime();
    } else if (isChange(pending.request)
        ? isRetryable(reply.getError().getCode())
        : reply.getError().getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE) {
      pending.lastError = new RequestException(reply.getError());
      pending.resendNanos = loop.getNanoTime() + RETRY_NANOS;
    } else {
      calls.remove(pending.id);
      pending.fail(new RequestException(reply.getError()));
    }
  }

  private static boolean isRetryable(ErrorCode code) {
    return code == ErrorCode.ERROR_CODE_UNAVAILABLE || code == ErrorCode.ERROR_CODE_OVERLOADED;
  }

  /** An unhealthy node fails its calls at once: another node is more likely to succeed. */
  void tick(boolean isHealthy, long readTimeoutNanos) {
    long now = loop.getNanoTime();
    for (Pending pending : List.copyOf(calls.values())) {
      long timeoutNanos = isChange(pending.request) ? CHANGE_TIMEOUT_NANOS : readTimeoutNanos;
      if (now - pending.timeoutStartNanos >= timeoutNanos
          || now - pending.startNanos >= RUNNING_TIMEOUT_NANOS
          || pending.cancellation.isCancelled()
          || !isHealthy
          || (pending.requiredShardCount > 0
              && pending.requiredShardCount <= shardCount.getAsInt())) {
        calls.remove(pending.id);
        pending.fail(
            pending.lastError != null
                ? pending.lastError
                : ShardReplica.createNotLeaderError(pending.shard));
      } else if (now - pending.resendNanos >= 0) {
        sendRequest(pending);
      }
    }
  }
}
