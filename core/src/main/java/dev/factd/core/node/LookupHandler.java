package dev.factd.core.node;

import com.google.protobuf.ByteString;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.CurrentCopyReader;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.lookup.ReadSampler;
import dev.factd.core.root.Barrier;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.wire.ForwardedLookup;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Serves lookups. After a barrier, a current local copy is answered VALID on the caller's executor,
 * with no lock and no shard leader. Every other answer comes from the shard's leader.
 */
final class LookupHandler {
  private static final int MAX_RESPONSE_BYTES = 2 << 20;

  /**
   * A request with up to this many keys is also read before the barrier. The second read costs less
   * than its message does. See journal/lookup-path.md.
   */
  private static final int MAX_EARLY_READ_COUNT = 64;

  private final ShardHost host;
  private final EventLoop loop;
  private final ShardCalls calls;
  private final ReadSampler sampler;
  private final Admission barrierAdmission = new Admission("lookups", 1 << 20);
  private final Admission forwardAdmission = new Admission("lookups of stale facts", 1 << 18);

  LookupHandler(ShardHost host, EventLoop loop, ShardCalls calls) {
    this.host = host;
    this.loop = loop;
    this.calls = calls;
    this.sampler = new ReadSampler(loop, host::sendToLeader);
  }

  void lookup(LookupRequest request, Executor executor, Consumer<LookupResponse> sink) {
    int count = request.getKeysCount();
    Lookup lookup = new Lookup(request, sink);
    try {
      Requests.checkLimit("the number of keys", count, Limits.MAX_BATCH_COUNT);
      Requests.checkLimit(
          "wait_ms", Integer.toUnsignedLong(request.getWaitMs()), Limits.MAX_WAIT_MILLIS);
      barrierAdmission.acquire(count + 1);
    } catch (RequestException e) {
      lookup.refuseKeys(e);
      return;
    }
    Runnable read =
        () -> {
          barrierAdmission.release(count + 1);
          lookup.answerKeys();
        };
    Barrier barrier = host.getBarrier();
    if (count <= MAX_EARLY_READ_COUNT && barrier.isHealthy() && lookup.forwardEarly() == count) {
      barrierAdmission.release(count + 1);
      return;
    }
    barrier.await(
        () -> executor.execute(read),
        error -> {
          barrierAdmission.release(count + 1);
          lookup.refuseKeys(error);
        });
  }

  /** One request. One thread at a time uses an instance. */
  private final class Lookup {
    private final LookupRequest request;
    private final Consumer<LookupResponse> sink;
    private final long waitEndNanos;
    private final BitSet forwardedIndexes = new BitSet(0);
    private final Int2ObjectMap<Forward> forwards = new Int2ObjectArrayMap<>(0);
    private final LookupResponse.Builder response = LookupResponse.newBuilder();
    private int valueByteCount;

    Lookup(LookupRequest request, Consumer<LookupResponse> sink) {
      this.request = request;
      this.sink = sink;
      waitEndNanos = loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
    }

    /**
     * Forwards the keys that have no current copy before the barrier, and returns their number. The
     * leader runs its own barrier, so they need none here.
     */
    int forwardEarly() {
      readCopies(
          (index, shard, hash, record) -> {
            if (record == null) {
              addForwardedKey(index, shard);
            }
          });
      return forwardedIndexes.cardinality();
    }

    /** Call only after a barrier. */
    void answerKeys() {
      readCopies(
          (index, shard, hash, record) -> {
            sampler.recordRead(shard, hash);
            if (forwardedIndexes.get(index)) {
              return;
            }
            if (record == null) {
              addForwardedKey(index, shard);
            } else {
              addValidResult(index, record);
            }
          });
    }

    void refuseKeys(RequestException error) {
      sink.accept(
          createRefusals(
              IntStream.range(0, request.getKeysCount())
                  .filter(index -> !forwardedIndexes.get(index))
                  .mapToLong(index -> request.getFirstId() + index),
              error));
    }

    private void readCopies(CurrentCopyReader.Visitor visitor) {
      new CurrentCopyReader(
              host.getEvidence(), host.getShardCount(), host::getLocalStore, request.getKeysList())
          .readCopies(visitor);
      long timeoutNanos =
          ShardCalls.TIMEOUT_NANOS + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
      for (Int2ObjectMap.Entry<Forward> forward : forwards.int2ObjectEntrySet()) {
        calls.startCall(forward.getIntKey(), timeoutNanos, forward.getValue());
      }
      forwards.clear();
      sendResults();
    }

    private void addValidResult(int index, FactRecord record) {
      ByteString value = record.getValue();
      response.addResults(
          LookupResult.newBuilder()
              .setId(request.getFirstId() + index)
              .setNodeId(host.getConfig().nodeId())
              .setStatus(FactStatus.FACT_STATUS_VALID)
              .setVersion(record.getVersion())
              .setValue(value));
      valueByteCount += value.size();
      if (valueByteCount > MAX_RESPONSE_BYTES) {
        sendResults();
      }
    }

    private void addForwardedKey(int index, int shard) {
      long id = request.getFirstId() + index;
      forwardedIndexes.set(index);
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

    private void sendResults() {
      if (response.getResultsCount() > 0) {
        sink.accept(response.build());
        response.clear();
        valueByteCount = 0;
      }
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
          response.addResults(result.toBuilder().setNodeId(host.getConfig().nodeId()));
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
