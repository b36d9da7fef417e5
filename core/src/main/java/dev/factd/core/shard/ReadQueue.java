package dev.factd.core.shard;

import dev.factd.core.admission.RequestQueue;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Admits a leader's explanations, scans and listings by their cost, and runs each call once. The
 * origin repeats a call every second, so a call without recent copies is cancelled. Runs on the
 * shard loop.
 */
final class ReadQueue {
  private static final int WINDOW_KEY_COUNT = 4096;
  private static final long COPY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  // A copy that arrives within this time after the reply was sent before the reply had arrived.
  private static final long REPLY_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long TRANSIT_NANOS_PER_BYTE = 200;

  private final class Call implements Cancellation {
    volatile long lastCopyNanos = loop.getNanoTime();
    volatile boolean isCancelled;

    @Override
    public boolean isCancelled() {
      if (loop.getNanoTime() - lastCopyNanos > COPY_TIMEOUT_NANOS) {
        isCancelled = true;
      }
      return isCancelled;
    }
  }

  private final int shard;
  private final EventLoop loop;
  private final RequestQueue queue;
  private final Long2ObjectOpenHashMap<Call> calls = new Long2ObjectOpenHashMap<>();

  ReadQueue(int shard, EventLoop loop) {
    this.shard = shard;
    this.loop = loop;
    queue = new RequestQueue("reads of shard " + shard, WINDOW_KEY_COUNT, loop, null);
  }

  /** {@code handler} runs in a task of its own, and must reply once, on the shard loop. */
  void submitRead(
      ShardRequest request,
      long keyCount,
      Consumer<ShardReply.Builder> replier,
      BiConsumer<Cancellation, Consumer<ShardReply.Builder>> handler) {
    long callId = request.getCallId();
    Call earlier = calls.get(callId);
    if (earlier != null && !earlier.isCancelled()) {
      earlier.lastCopyNanos = loop.getNanoTime();
      if (request.hasExplain()) {
        replier.accept(
            RequestServer.createErrorReply(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "shard " + shard + " has not finished the explanation")
                .setIsRunning(true));
      }
      return;
    }
    Call call = new Call();
    calls.put(callId, call);
    Consumer<ShardReply.Builder> finisher =
        reply -> {
          if (reply.hasError()) {
            calls.remove(callId, call);
          } else {
            long byteCount = reply.getExplain().getSerializedSize();
            loop.schedule(
                REPLY_TRANSIT_NANOS + TRANSIT_NANOS_PER_BYTE * byteCount,
                () -> calls.remove(callId, call));
          }
          replier.accept(reply);
        };
    Consumer<RequestException> refuser =
        error -> finisher.accept(ShardReply.newBuilder().setError(error.getDetail()));
    try {
      var _ =
          queue
              .submitRequest(
                  request.getRequestCase().getNumber(),
                  keyCount,
                  call,
                  () -> startRead(onReply -> handler.accept(call, onReply), finisher))
              .exceptionally(
                  error -> {
                    refuser.accept((RequestException) error);
                    return null;
                  });
    } catch (RequestException e) {
      refuser.accept(e);
    }
  }

  /** The read runs outside of the future, which would hide its exceptions from the loop. */
  private CompletableFuture<Void> startRead(
      Consumer<Consumer<ShardReply.Builder>> read, Consumer<ShardReply.Builder> finisher) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loop.execute(
        () ->
            read.accept(
                reply -> {
                  finisher.accept(reply);
                  completion.complete(null);
                }));
    return completion;
  }
}
