package dev.factd.core.node;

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
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent requests to shard leaders, and repeats them through lost messages and elections.
 * Runs on the node loop; any thread may start a call.
 */
final class ShardCalls {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One request and its progress. */
  interface Call {
    /** Builds what is still unanswered. */
    ShardRequest.Builder createRequest(long now);

    /** Returns true if the call is complete. */
    boolean acceptReply(ShardReply reply);

    void fail(RequestException error);
  }

  private static final class Pending {
    final long id;
    final int shard;
    final Call call;
    final long startNanos;
    final long deadlineNanos;
    long resendNanos;
    @Nullable RequestException lastError;

    /** The highest term in which this call was sent as a define, otherwise 0. */
    long defineTerm;

    Pending(long id, int shard, Call call, long startNanos, long timeoutNanos) {
      this.id = id;
      this.shard = shard;
      this.call = call;
      this.startNanos = startNanos;
      this.deadlineNanos = startNanos + timeoutNanos;
    }

    /**
     * Only a lost message needs a resend, so a waiting lookup backs off. It is still sent when its
     * wait ends, in time for an answer.
     */
    long computeResendDelayNanos(long now) {
      long waitNanos = deadlineNanos - TIMEOUT_NANOS - now;
      return Math.max(RESEND_NANOS, Math.min((now - startNanos) / 2, waitNanos + RESEND_NANOS));
    }
  }

  private final EventLoop loop;
  private final LeaderDirectory directory;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final Long2ObjectLinkedOpenHashMap<Pending> calls = new Long2ObjectLinkedOpenHashMap<>();
  private long lastId;

  /** {@code firstId} must differ between runs, or a reply to an earlier run could be accepted. */
  ShardCalls(
      EventLoop loop,
      LeaderDirectory directory,
      BiConsumer<Integer, PeerMessage> sender,
      long firstId) {
    this.loop = loop;
    this.directory = directory;
    this.sender = sender;
    this.lastId = firstId;
    directory.addListener(
        groupId -> {
          for (Pending pending : calls.values()) {
            if (LeaderDirectory.getGroupId(pending.shard) == groupId) {
              sendRequest(pending);
            }
          }
        });
  }

  void startCall(int shard, long timeoutNanos, Call call) {
    loop.execute(
        () -> {
          Pending pending = new Pending(++lastId, shard, call, loop.getNanoTime(), timeoutNanos);
          calls.put(pending.id, pending);
          sendRequest(pending);
        });
  }

  /** Starts a call that has one reply. */
  CompletableFuture<ShardReply> call(int shard, ShardRequest.Builder request) {
    CompletableFuture<ShardReply> future = new CompletableFuture<>();
    boolean isRead =
        request.hasExplain()
            || request.hasScan()
            || request.hasCollisionQuery()
            || request.hasFunctionQuery();
    startCall(
        shard,
        isRead ? TIMEOUT_NANOS : 3 * TIMEOUT_NANOS,
        new Call() {
          private boolean wasSent;

          @Override
          public ShardRequest.Builder createRequest(long now) {
            wasSent = true;
            return request;
          }

          @Override
          public boolean acceptReply(ShardReply reply) {
            future.complete(reply);
            return true;
          }

          @Override
          public void fail(RequestException error) {
            future.completeExceptionally(
                wasSent && !isRead && isRetryable(error.getDetail().getCode())
                    ? new RequestException(
                        ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN, error.getDetail().getMessage())
                    : error);
          }
        });
    return future;
  }

  private void sendRequest(Pending pending) {
    long now = loop.getNanoTime();
    pending.resendNanos = now + pending.computeResendDelayNanos(now);
    int groupId = LeaderDirectory.getGroupId(pending.shard);
    Leadership leadership = directory.getLeadership(groupId);
    if (leadership == null) {
      return;
    }
    ShardRequest.Builder request =
        pending
            .call
            .createRequest(now)
            .setCallId(pending.id)
            .setShard(pending.shard)
            .setTerm(leadership.getTerm());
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
    if (reply.getTerm() != 0 && reply.getTerm() < pending.defineTerm) {
      // The copy for the later term may not have run yet, and would undo the caller's next delete.
      return;
    }
    if (!reply.hasError()) {
      if (pending.call.acceptReply(reply)) {
        calls.remove(pending.id);
      }
    } else if (isRetryable(reply.getError().getCode())) {
      pending.lastError = new RequestException(reply.getError());
      pending.resendNanos = loop.getNanoTime() + RETRY_NANOS;
    } else {
      calls.remove(pending.id);
      pending.call.fail(new RequestException(reply.getError()));
    }
  }

  private static boolean isRetryable(ErrorCode code) {
    return code == ErrorCode.ERROR_CODE_UNAVAILABLE || code == ErrorCode.ERROR_CODE_OVERLOADED;
  }

  /** An unhealthy node fails its calls at once: another node is more likely to succeed. */
  void tick(boolean isHealthy) {
    long now = loop.getNanoTime();
    for (Pending pending : List.copyOf(calls.values())) {
      if (now - pending.deadlineNanos >= 0 || !isHealthy) {
        calls.remove(pending.id);
        pending.call.fail(
            pending.lastError != null
                ? pending.lastError
                : ShardReplica.createNotLeaderError(pending.shard));
      } else if (now - pending.resendNanos >= 0) {
        sendRequest(pending);
      }
    }
  }
}
