package dev.factd.core.lookup;

import com.google.protobuf.ByteString;
import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.StaleAges;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ForwardedLookup;
import dev.factd.core.wire.ForwardedResult;
import dev.factd.core.wire.ForwardedResults;
import dev.factd.core.wire.ReadSamples;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lookups that a replica could not answer VALID, and keeps one waiter for each key and
 * {@link ShardForwarder}. It also counts the reads of the shard's facts. Lives for one term, on the
 * shard loop.
 */
public final class LeaderLookups {
  /** Forwarders remove their own waiters. Only those of a failed node expire. */
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Request(long forwarderId, long sequence, Consumer<ShardReply.Builder> replier) {}

  private record Waiter(
      Request request, ByteString key, boolean includesStaleValue, long waitEndNanos) {
    boolean hasSameKeyAndForwarder(Waiter other) {
      return request.forwarderId == other.request.forwarderId && key.equals(other.key);
    }
  }

  /** The unsent results for one forwarder. */
  private static final class Reply {
    final Consumer<ShardReply.Builder> replier;
    final ForwardedResults.Builder results = ForwardedResults.newBuilder();
    int byteCount;

    Reply(Request request) {
      replier = request.replier;
    }

    void addResult(ForwardedResult result) {
      if (byteCount > LookupCall.MAX_RESPONSE_BYTES) {
        sendResults();
      }
      results.addResults(result);
      byteCount += result.getSerializedSize();
    }

    void sendResults() {
      replier.accept(ShardReply.newBuilder().setLookup(results));
      results.clear();
      byteCount = 0;
    }
  }

  private final EventLoop loop;
  private final FactStore store;
  private final RepairEngine engine;
  private final StaleAges staleAges;
  private final FrequencySketch readCounts = new FrequencySketch();
  private final Long2ObjectMap<List<Waiter>> waitersByHash = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<Reply> repliesByForwarder = new Long2ObjectLinkedOpenHashMap<>();

  // The facts for which the engine has a waiter. Invariant: each is a key of waitersByHash.
  private final LongSet awaitedHashes = new LongOpenHashSet();
  private final LongList changedHashes = new LongArrayList();
  private long expiryNanos;

  public LeaderLookups(EventLoop loop, FactStore store, RepairEngine engine) {
    this.loop = loop;
    this.store = store;
    this.engine = engine;
    staleAges = store.getSegments().createStaleAges();
    expiryNanos = loop.getNanoTime();
  }

  /** Call only after a barrier and a leadership check that started after the request arrived. */
  public void receiveLookup(
      long sequence, ForwardedLookup lookup, Consumer<ShardReply.Builder> replier) {
    Request request = new Request(lookup.getForwarderId(), sequence, replier);
    // Even a reply without results tells the forwarder that the request is no longer in flight.
    repliesByForwarder.put(request.forwarderId, new Reply(request));
    readCounts.ensureCapacity(store.getTable().getSize());
    long now = loop.getNanoTime();
    for (int index = 0; index < lookup.getKeysCount(); index++) {
      long waitEndNanos = now + TimeUnit.MILLISECONDS.toNanos(lookup.getWaitMs(index));
      receiveKey(
          new Waiter(
              request,
              lookup.getKeysBytes(index),
              lookup.getIncludeStaleValue(index),
              waitEndNanos),
          now);
    }
    sendReplies();
  }

  /** A forwarder's request for a key replaces its earlier ones, since it covers their lookups. */
  private void receiveKey(Waiter waiter, long now) {
    byte[] key = waiter.key.toByteArray();
    long hash = KeyHash.of(KeyHash.FACT, key);
    if (!store.getSplitState().ownsKey(key)) {
      answerMovedKey(hash, key, waiter);
      return;
    }
    List<Waiter> waiters = waitersByHash.computeIfAbsent(hash, _ -> new ArrayList<>(1));
    for (int index = 0; index < waiters.size(); index++) {
      if (waiters.get(index).hasSameKeyAndForwarder(waiter)) {
        if (waiters.get(index).request.sequence > waiter.request.sequence) {
          return;
        }
        waiters.remove(index);
        break;
      }
    }
    engine.applyStatusChange(hash);
    readCounts.raiseCount(hash, 1);
    if (!tryFinish(hash, waiter, now)) {
      waiters.add(waiter);
    }
    removeIfUnused(hash, waiters);
  }

  /**
   * Answers only from a frozen copy that is current. The forwarder sends an unanswered key to the
   * new shard once its layout has that shard.
   */
  private void answerMovedKey(long hash, byte[] key, Waiter waiter) {
    long revision = store.getEvidenceRevision();
    FactRecord record = store.findCurrent(hash, key);
    if (record != null) {
      LookupResult.Builder result = LookupResults.createValidResult(record);
      LookupResults.addRevisions(result, record, revision);
      addResult(waiter, result, false);
    }
  }

  private void removeIfUnused(long hash, List<Waiter> waiters) {
    if (waiters.isEmpty()) {
      waitersByHash.remove(hash);
      endPriority(hash);
    }
  }

  private void endPriority(long hash) {
    if (awaitedHashes.remove(hash)) {
      engine.removeWaiter(hash);
    }
  }

  /**
   * Gives the waiter the fact's status, and returns whether that ends it. It gets no answer while a
   * write of the fact is pending, because the write may be visible elsewhere.
   */
  private boolean tryFinish(long hash, Waiter waiter, long now) {
    if (engine.isWritePending(hash)) {
      return false;
    }
    long revision = store.getEvidenceRevision();
    FactRecord record = store.find(hash, waiter.key.toByteArray());
    LookupResult.Builder result = describeFact(record);
    boolean isWaiting = false;
    if (record != null && result.getStatus() == FactStatus.FACT_STATUS_VALID) {
      LookupResults.addRevisions(result, record, revision);
    } else if (record != null) {
      isWaiting = waiter.waitEndNanos - now > 0 && engine.getBlockingSubscription().isEmpty();
      if (isWaiting && awaitedHashes.add(hash)) {
        engine.addWaiter(hash);
      }
      if (waiter.includesStaleValue && record.isCommitted()) {
        result.setStaleValue(record.getValue());
        staleAges
            .computeAgeMillis(record, loop.getWallClockMillis())
            .ifPresent(result::setStaleAgeMs);
      }
    }
    addResult(waiter, result, isWaiting);
    return !isWaiting;
  }

  private void addResult(Waiter waiter, LookupResult.Builder result, boolean isWaiting) {
    repliesByForwarder
        .computeIfAbsent(waiter.request.forwarderId, _ -> new Reply(waiter.request))
        .addResult(
            ForwardedResult.newBuilder()
                .setKeyBytes(waiter.key)
                .setSequence(waiter.request.sequence)
                .setResult(result)
                .setIsWaiting(isWaiting)
                .build());
  }

  /**
   * Describes an applied record that is not pending, and gives it a repair if it is stale. Send the
   * result in the same task, unless the store then {@linkplain FactStore#lacksSweep lacks a sweep}.
   */
  public LookupResult.Builder describeFact(@Nullable FactRecord record) {
    if (record == null) {
      return LookupResult.newBuilder().setStatus(FactStatus.FACT_STATUS_NOT_FOUND);
    }
    if (store.isCurrent(record)) {
      return LookupResults.createValidResult(record);
    }
    LookupResult.Builder result = LookupResult.newBuilder().setVersion(record.getVersion());
    String failure = engine.reportStaleRead(record);
    if (failure != null) {
      return result.setStatus(FactStatus.FACT_STATUS_FAILED).setMessage(failure);
    }
    String subscription = engine.getBlockingSubscription();
    if (!subscription.isEmpty()) {
      result.setMessage(
          "repairs have stopped: subscription " + subscription + " has filled the outbox");
    }
    return result.setStatus(FactStatus.FACT_STATUS_STALE);
  }

  public long countWaiters() {
    return waitersByHash.values().stream().mapToLong(List::size).sum();
  }

  /** Returns whether a lookup waits for the fact's repair or for its pending write. */
  public boolean hasWaiters(long hash) {
    return waitersByHash.containsKey(hash);
  }

  /** Call when a write of the fact has applied, or the fact has failed. It calls nothing back. */
  public void onFactChange(long hash) {
    if (hasWaiters(hash)) {
      changedHashes.add(hash);
      if (changedHashes.size() == 1) {
        loop.executeUrgently(this::answerChangedFacts);
      }
    }
  }

  private void answerChangedFacts() {
    long now = loop.getNanoTime();
    long[] hashes = changedHashes.toLongArray();
    changedHashes.clear();
    for (long hash : hashes) {
      List<Waiter> waiters = waitersByHash.get(hash);
      if (waiters != null) {
        // If the fact is stale again, its next repair gets the priority.
        endPriority(hash);
        waiters.removeIf(waiter -> tryFinish(hash, waiter, now));
        removeIfUnused(hash, waiters);
      }
    }
    sendReplies();
  }

  private void sendReplies() {
    repliesByForwarder.values().forEach(Reply::sendResults);
    repliesByForwarder.clear();
  }

  /** Estimates the fact's recent lookups on all nodes, from 0 to 127. */
  public int getReadCount(long factHash) {
    return readCounts.getCount(factHash);
  }

  public void receiveSamples(ReadSamples samples) {
    readCounts.ensureCapacity(store.getTable().getSize());
    for (int index = 0; index < samples.getFactHashesCount(); index++) {
      readCounts.incrementCount(samples.getFactHashes(index));
    }
  }

  public void tick(long now) {
    if (!engine.getBlockingSubscription().isEmpty()) {
      awaitedHashes.forEach(this::onFactChange);
    } else if (now - expiryNanos >= EXPIRY_INTERVAL_NANOS) {
      expiryNanos = now;
      waitersByHash.forEach(
          (hash, waiters) -> {
            if (waiters.stream().allMatch(waiter -> now - waiter.waitEndNanos >= 0)) {
              onFactChange(hash);
            }
          });
    }
  }

  /** The forwarders repeat their requests at the next leader. */
  public void stop() {
    ErrorDetail error = ErrorDetail.newBuilder().setCode(ErrorCode.ERROR_CODE_UNAVAILABLE).build();
    LongSet forwarderIds = new LongOpenHashSet();
    for (List<Waiter> waiters : waitersByHash.values()) {
      for (Waiter waiter : waiters) {
        if (forwarderIds.add(waiter.request.forwarderId)) {
          waiter.request.replier.accept(ShardReply.newBuilder().setError(error));
        }
      }
    }
    waitersByHash.clear();
  }
}
