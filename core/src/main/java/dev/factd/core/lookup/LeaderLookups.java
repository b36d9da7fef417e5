package dev.factd.core.lookup;

import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ForwardedLookup;
import dev.factd.core.wire.ReadSamples;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the lookups that a replica could not answer VALID, and keeps those that wait. */
public final class LeaderLookups {
  private static final int MAX_REPLY_BYTES = 2 << 20;

  /** One forwarded request, and its results that are not yet sent. */
  private static final class Call {
    final long id;
    final ForwardedLookup request;
    final Consumer<ShardReply.Builder> replier;
    final long deadlineNanos;
    final LookupResponse.Builder unsent = LookupResponse.newBuilder();
    final Set<Waiter> waiters = new LinkedHashSet<>(0);
    int unsentBytes;
    boolean mayWait;

    Call(long id, ForwardedLookup request, Consumer<ShardReply.Builder> replier, long now) {
      this.id = id;
      this.request = request;
      this.replier = replier;
      this.deadlineNanos = now + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
      this.mayWait = request.getWaitMs() > 0;
    }
  }

  private static final class Waiter {
    final Call call;
    final long id;
    final byte[] key;
    final long hash;

    Waiter(Call call, int index) {
      this.call = call;
      this.id = call.request.getIds(index);
      this.key = call.request.getKeys(index).getBytes(StandardCharsets.UTF_8);
      this.hash = KeyHash.of(KeyHash.FACT, key);
    }
  }

  private final EventLoop loop;
  private final FactStore store;
  private final RepairEngine engine;
  private final FrequencySketch readCounts = new FrequencySketch();
  private final LongSet awaitedHashes = new LongOpenHashSet();

  // These hold only what is unanswered, so the limits of the origins bound them.
  private final Long2ObjectOpenHashMap<Set<Waiter>> waiters = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Call> calls = new Long2ObjectLinkedOpenHashMap<>();
  private final TreeSet<Call> deadlines =
      new TreeSet<>(
          (first, second) ->
              first.deadlineNanos != second.deadlineNanos
                  ? Long.signum(first.deadlineNanos - second.deadlineNanos)
                  : Long.compare(first.id, second.id));
  private final LongList changedHashes = new LongArrayList();
  private final List<Call> callsWithResults = new ArrayList<>();

  public LeaderLookups(EventLoop loop, FactStore store, RepairEngine engine) {
    this.loop = loop;
    this.store = store;
    this.engine = engine;
  }

  /** Call only after a barrier and a leadership check that started after the request arrived. */
  public void receiveLookup(
      long callId, ForwardedLookup request, Consumer<ShardReply.Builder> replier) {
    // The origin repeats an unanswered call. Each copy replaces the last.
    Call earlierCopy = calls.get(callId);
    if (earlierCopy != null) {
      List.copyOf(earlierCopy.waiters).forEach(this::removeWaiter);
    }
    Call call = new Call(callId, request, replier, loop.getNanoTime());
    for (int index = 0; index < request.getKeysCount(); index++) {
      Waiter waiter = new Waiter(call, index);
      engine.applyDefinitionChange(waiter.hash);
      readCounts.raiseCount(waiter.hash, 1);
      if (!tryAnswer(waiter)) {
        waiters.computeIfAbsent(waiter.hash, _ -> new LinkedHashSet<>(2)).add(waiter);
        call.waiters.add(waiter);
      }
    }
    if (!call.waiters.isEmpty()) {
      calls.put(callId, call);
      if (call.mayWait) {
        deadlines.add(call);
      }
    }
    sendResults();
  }

  private void answerWaiters(Set<Waiter> candidates) {
    for (Waiter waiter : List.copyOf(candidates)) {
      if (tryAnswer(waiter)) {
        removeWaiter(waiter);
      }
    }
  }

  private void removeWaiter(Waiter waiter) {
    Set<Waiter> waiting = waiters.get(waiter.hash);
    waiting.remove(waiter);
    if (waiting.isEmpty()) {
      waiters.remove(waiter.hash);
      if (awaitedHashes.remove(waiter.hash)) {
        engine.removeWaiter(waiter.hash);
      }
    }
    Call call = waiter.call;
    call.waiters.remove(waiter);
    if (call.waiters.isEmpty()) {
      calls.remove(call.id);
      deadlines.remove(call);
    }
  }

  /** No answer is given while a write of the fact is pending: it may be visible elsewhere. */
  private boolean tryAnswer(Waiter waiter) {
    if (engine.isWritePending(waiter.hash)) {
      return false;
    }
    Call call = waiter.call;
    FactRecord record = store.find(waiter.hash, waiter.key);
    LookupResult.Builder result = describeFact(record).setId(waiter.id);
    if (record != null && result.getStatus() != FactStatus.FACT_STATUS_VALID) {
      if (call.mayWait && engine.getBlockingSubscription().isEmpty()) {
        if (awaitedHashes.add(waiter.hash)) {
          engine.addWaiter(waiter.hash);
        }
        return false;
      }
      if (call.request.getIncludeStaleValue() && record.isCommitted()) {
        result.setStaleValue(record.getValue());
      }
    }
    if (call.unsent.getResultsCount() == 0) {
      callsWithResults.add(call);
    }
    LookupResult answer = result.build();
    call.unsent.addResults(answer);
    call.unsentBytes += answer.getSerializedSize();
    if (call.unsentBytes > MAX_REPLY_BYTES) {
      sendResults();
    }
    return true;
  }

  /**
   * Describes an applied record that is not pending, and gives it a task if it is stale. Send the
   * result in the same task, unless the store then {@linkplain FactStore#lacksSweep lacks a sweep}.
   */
  public LookupResult.Builder describeFact(@Nullable FactRecord record) {
    LookupResult.Builder result = LookupResult.newBuilder();
    if (record == null) {
      return result.setStatus(FactStatus.FACT_STATUS_NOT_FOUND);
    }
    result.setVersion(record.getVersion());
    if (store.isCurrent(record)) {
      return result.setStatus(FactStatus.FACT_STATUS_VALID).setValue(record.getValue());
    }
    String failure = engine.reportStaleRead(record);
    if (failure != null) {
      return result.setStatus(FactStatus.FACT_STATUS_FAILED).setMessage(failure);
    }
    if (!engine.getBlockingSubscription().isEmpty()) {
      result.setMessage(
          "repairs have stopped: subscription "
              + engine.getBlockingSubscription()
              + " has filled the outbox");
    }
    return result.setStatus(FactStatus.FACT_STATUS_STALE);
  }

  public long countWaiters() {
    return waiters.values().stream().mapToLong(Set::size).sum();
  }

  /** Returns whether a lookup waits for the fact's repair or for its pending write. */
  public boolean hasWaiters(long hash) {
    return waiters.containsKey(hash);
  }

  /** Call when a write of the fact has applied, or the fact has failed. It calls nothing back. */
  public void onFactChange(long hash) {
    if (waiters.containsKey(hash)) {
      changedHashes.add(hash);
      if (changedHashes.size() == 1) {
        loop.executeUrgently(this::answerChangedFacts);
      }
    }
  }

  private void answerChangedFacts() {
    long[] hashes = changedHashes.toLongArray();
    changedHashes.clear();
    for (long hash : hashes) {
      // If the fact is stale again, its next repair needs the priority.
      if (awaitedHashes.remove(hash)) {
        engine.removeWaiter(hash);
      }
      answerWaiters(waiters.getOrDefault(hash, Set.of()));
    }
    sendResults();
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

  private void sendResults() {
    for (Call call : callsWithResults) {
      call.replier.accept(ShardReply.newBuilder().setLookup(call.unsent));
      call.unsent.clear();
      call.unsentBytes = 0;
    }
    callsWithResults.clear();
  }

  public void tick(long now) {
    while (!deadlines.isEmpty()
        && (now - deadlines.first().deadlineNanos >= 0
            || !engine.getBlockingSubscription().isEmpty())) {
      Call call = deadlines.removeFirst();
      call.mayWait = false;
      answerWaiters(call.waiters);
    }
    sendResults();
  }

  /** The origins restart their requests at the next leader. */
  public void stop() {
    changedHashes.clear();
    calls
        .values()
        .forEach(
            call ->
                call.replier.accept(
                    ShardReply.newBuilder()
                        .setError(
                            ErrorDetail.newBuilder()
                                .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
                                .setMessage("the shard has no reachable leader"))));
  }
}
