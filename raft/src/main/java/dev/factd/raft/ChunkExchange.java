package dev.factd.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and serves the chunks of snapshot files, without the loops of the groups. Thread-safe.
 */
final class ChunkExchange {
  /** Covers the chunks that a node has in flight, on a link of 1 Mbit/s. */
  private static final int TIMEOUT_SECONDS = 20;

  private record Call(int groupId, int nodeId, CompletableFuture<ByteBuffer> response) {}

  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong(ThreadLocalRandom.current().nextLong());
  private final BiConsumer<Integer, byte[]> sender;

  ChunkExchange(BiConsumer<Integer, byte[]> sender) {
    this.sender = sender;
  }

  /** Returns up to {@code maxBytes} of a file, and no bytes if {@code nodeId} has deleted it. */
  CompletableFuture<ByteBuffer> fetchChunk(
      int groupId, int nodeId, long index, long offset, int maxBytes) {
    long callId = nextCallId.getAndIncrement();
    Call call = new Call(groupId, nodeId, new CompletableFuture<>());
    calls.put(callId, call);
    sender.accept(
        nodeId,
        WireCodec.encodeMessage(
            groupId, new ChunkMessage.Request(callId, index, offset, maxBytes)));
    return call.response()
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> calls.remove(callId));
  }

  void sendChunk(
      int groupId, int nodeId, ChunkMessage.Request request, @Nullable ByteBuffer chunk) {
    ByteBuffer data = chunk == null ? ByteBuffer.allocate(0) : chunk;
    sender.accept(
        nodeId,
        WireCodec.encodeMessage(groupId, new ChunkMessage.Response(request.callId(), data)));
  }

  void receiveChunk(ChunkMessage.Response response) {
    Call call = calls.get(response.callId());
    if (call != null) {
      call.response().complete(response.data());
    }
  }

  void failCallsToNode(int nodeId) {
    failCalls(call -> call.nodeId() == nodeId, "node " + nodeId + " is unreachable");
  }

  void failCallsOfGroup(int groupId) {
    failCalls(call -> call.groupId() == groupId, "group " + groupId + " has stopped");
  }

  private void failCalls(Predicate<Call> filter, String reason) {
    calls.values().stream()
        .filter(filter)
        .forEach(call -> call.response().completeExceptionally(new IOException(reason)));
  }
}
