package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ForwardedLookup;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Slots;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Serves lookups. After a barrier, a current local copy is answered VALID on the caller's executor,
 * with no lock and no shard leader. Every other answer comes from the shard's leader.
 */
final class LookupHandler {
  private static final int MAX_RESPONSE_BYTES = 2 << 20;

  private final ShardHost host;
  private final EventLoop loop;
  private final ShardCalls calls;
  private final Admission barrierAdmission = new Admission("lookups", 1 << 20);
  private final Admission forwardAdmission = new Admission("lookups of stale facts", 1 << 18);

  LookupHandler(ShardHost host, EventLoop loop, ShardCalls calls) {
    this.host = host;
    this.loop = loop;
    this.calls = calls;
  }

  void lookup(LookupRequest request, Executor executor, Consumer<LookupResponse> sink) {
    int count = request.getKeysCount();
    Consumer<RequestException> refuseAll =
        error ->
            sink.accept(
                createRefusals(
                    LongStream.range(0, count).map(i -> request.getFirstId() + i), error));
    try {
      Requests.checkLimit("the number of keys", count, Limits.MAX_BATCH_COUNT);
      Requests.checkLimit(
          "wait_ms", Integer.toUnsignedLong(request.getWaitMs()), Limits.MAX_WAIT_MILLIS);
      barrierAdmission.acquire(count + 1);
    } catch (RequestException e) {
      refuseAll.accept(e);
      return;
    }
    long waitEndNanos = loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
    Runnable read =
        () -> {
          barrierAdmission.release(count + 1);
          readLocalCopies(request, waitEndNanos, sink);
        };
    if (host.getBarrier().isTableCurrent()) {
      executor.execute(read);
      return;
    }
    host.getBarrier()
        .await(
            () -> executor.execute(read),
            error -> {
              barrierAdmission.release(count + 1);
              refuseAll.accept(error);
            });
  }

  private void readLocalCopies(
      LookupRequest request, long waitEndNanos, Consumer<LookupResponse> sink) {
    LookupResponse.Builder response = LookupResponse.newBuilder();
    Int2ObjectMap<Forward> forwards = new Int2ObjectArrayMap<>(0);
    int shardCount = host.getShardCount();
    int count = request.getKeysCount();
    byte[][] keys = new byte[count][];
    long[] hashes = new long[count];
    int[] shards = new int[count];
    ReadBatch batch = new ReadBatch(count);
    int byteCount = 0;
    for (int index = 0, prepared = 0; index < count; index++) {
      if (index == prepared) {
        for (; prepared < count && !batch.isFull(); prepared++) {
          keys[prepared] = request.getKeys(prepared).getBytes(StandardCharsets.UTF_8);
          hashes[prepared] = KeyHash.of(KeyHash.FACT, keys[prepared]);
          shards[prepared] = Slots.getShard(keys[prepared], shardCount);
          batch.add(host.getLocalStore(shards[prepared]), hashes[prepared]);
        }
        batch.prefetch();
      }
      long id = request.getFirstId() + index;
      int shard = shards[index];
      FactStore store = host.getLocalStore(shard);
      FactRecord record = store == null ? null : store.findCurrent(hashes[index], keys[index]);
      if (record != null) {
        LookupResult result =
            LookupResult.newBuilder()
                .setId(id)
                .setStatus(FactStatus.FACT_STATUS_VALID)
                .setVersion(record.getVersion())
                .setValue(record.getValue())
                .build();
        response.addResults(result);
        byteCount += result.getValue().size();
      } else {
        try {
          Requests.checkKey("key", request.getKeys(index));
          forwardAdmission.acquire(1);
          forwards
              .computeIfAbsent(shard, _ -> new Forward(request, waitEndNanos, sink))
              .keys
              .put(id, request.getKeys(index));
        } catch (RequestException e) {
          response.addResults(createRefusal(id, e));
        }
      }
      if (byteCount > MAX_RESPONSE_BYTES) {
        sink.accept(response.build());
        response.clear();
        byteCount = 0;
      }
    }
    long timeoutNanos =
        ShardCalls.TIMEOUT_NANOS + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
    for (Int2ObjectMap.Entry<Forward> forward : forwards.int2ObjectEntrySet()) {
      calls.startCall(forward.getIntKey(), timeoutNanos, forward.getValue());
    }
    if (response.getResultsCount() > 0) {
      sink.accept(response.build());
    }
  }

  private static LookupResponse createRefusals(LongStream ids, RequestException error) {
    LookupResponse.Builder response = LookupResponse.newBuilder();
    ids.forEach(id -> response.addResults(createRefusal(id, error)));
    return response.build();
  }

  private static LookupResult createRefusal(long id, RequestException error) {
    return LookupResult.newBuilder()
        .setId(id)
        .setStatus(FactStatus.FACT_STATUS_REFUSED)
        .setErrorCode(error.getDetail().getCode())
        .setMessage(error.getDetail().getMessage())
        .build();
  }

  /** The keys of one request that one shard's leader must answer. */
  private final class Forward implements ShardCalls.Call {
    // By result id. The request is not kept: admission does not count its other keys.
    final Long2ObjectLinkedOpenHashMap<String> keys = new Long2ObjectLinkedOpenHashMap<>(1);
    private final boolean includesStaleValue;
    private final long waitEndNanos;
    private final Consumer<LookupResponse> sink;

    Forward(LookupRequest request, long waitEndNanos, Consumer<LookupResponse> sink) {
      this.includesStaleValue = request.getIncludeStaleValue();
      this.waitEndNanos = waitEndNanos;
      this.sink = sink;
    }

    @Override
    public ShardRequest.Builder createRequest(long now) {
      ForwardedLookup.Builder lookup =
          ForwardedLookup.newBuilder()
              .setWaitMs((int) Math.max(0, Math.ceilDiv(waitEndNanos - now, 1_000_000)))
              .setIncludeStaleValue(includesStaleValue);
      keys.forEach((id, key) -> lookup.addIds(id).addKeys(key));
      return ShardRequest.newBuilder().setLookup(lookup);
    }

    @Override
    public boolean acceptReply(ShardReply reply) {
      LookupResponse.Builder response = LookupResponse.newBuilder();
      for (LookupResult result : reply.getLookup().getResultsList()) {
        if (keys.remove(result.getId()) != null) {
          response.addResults(result);
        }
      }
      if (response.getResultsCount() > 0) {
        forwardAdmission.release(response.getResultsCount());
        sink.accept(response.build());
      }
      return keys.isEmpty();
    }

    @Override
    public void fail(RequestException error) {
      forwardAdmission.release(keys.size());
      sink.accept(createRefusals(keys.keySet().longStream(), error));
    }
  }
}
