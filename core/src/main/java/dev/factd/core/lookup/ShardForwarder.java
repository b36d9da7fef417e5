package dev.factd.core.lookup;

import com.google.common.collect.Iterables;
import dev.factd.core.admission.DelayLimit;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ForwardedLookup;
import dev.factd.core.wire.ForwardedResult;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Sends the lookups of one connection loop to one shard's leader, and repeats them through lost
 * messages and elections. Runs on that loop.
 *
 * <p>The lookups of a key share the next request, and one waiter at the leader. Requests are
 * numbered, and a result names its request. A lookup accepts only the result of a request that was
 * sent after it arrived, so the leader's barrier for that request is also the lookup's own.
 */
final class ShardForwarder {
  // These bound the work that one connection loop queues on the leader's shard loop.
  private static final int MAX_REQUEST_KEY_COUNT = 512;
  private static final int MAX_IN_FLIGHT_COUNT = 4;

  private static final long IN_FLIGHT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code firstSequence} is the first request whose result may answer the lookup. */
  private record Lookup(LookupCall call, int index, long firstSequence, boolean hasWaited) {}

  /** Takes over the lookups of keys that a split has moved. */
  interface LookupMover {
    void moveLookup(int shard, String key, LookupCall call, int index);
  }

  /** A key with unanswered lookups, or with a waiter that the leader has yet to remove. */
  private static final class Key {
    final String text;
    final long createdNanos;

    // Both are ordered by firstSequence.
    final ArrayDeque<Lookup> immediate = new ArrayDeque<>(1);
    final ArrayDeque<Lookup> waiting = new ArrayDeque<>(1);
    long waitEndNanos;
    boolean includesStaleValue;
    boolean hasLeaderWaiter;
    boolean isQueued;
    long sentSequence;

    /** When the key was last queued or sent. */
    long updateNanos;

    Key(String text, long now) {
      this.text = text;
      createdNanos = now;
    }

    /** Only a lost message needs a resend, so a key that waits for a repair backs off. */
    boolean isResendDue(long now) {
      boolean isOnlyWaiting = immediate.isEmpty() && !waiting.isEmpty();
      return now - updateNanos
          >= getResendDelayNanos(isOnlyWaiting ? updateNanos - createdNanos : 0);
    }
  }

  private final long forwarderId;
  private final int shard;
  private final LookupHost host;
  private final EventLoop loop;
  private final LookupCounters counters;
  private final ErrorDetail noLeaderError;
  private final DelayLimit delayLimit;
  private final CoalescedTask sendTask;
  private final Map<String, Key> keys = new LinkedHashMap<>();
  private final ArrayDeque<Key> unsentKeys = new ArrayDeque<>();
  private final ArrayDeque<LookupCall> callsWithResults = new ArrayDeque<>();

  // The send time of each request that has no reply yet, by sequence.
  private final Long2LongMap inFlightNanos = new Long2LongArrayMap();
  private long nextSequence = 1;
  private long sentTerm;
  private boolean isResendNeeded;
  private int lookupCount;

  ShardForwarder(
      long forwarderId, int shard, LookupHost host, EventLoop loop, LookupCounters counters) {
    this.forwarderId = forwarderId;
    this.shard = shard;
    this.host = host;
    this.loop = loop;
    this.counters = counters;
    noLeaderError =
        ErrorDetail.newBuilder()
            .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
            .setMessage("shard " + shard + " has no reachable leader")
            .build();
    delayLimit = new DelayLimit("lookups for the leader of shard " + shard, MAX_REQUEST_KEY_COUNT);
    sendTask = new CoalescedTask(loop, this::sendRequests);
  }

  static long getResendDelayNanos(long waitedNanos) {
    return Math.max(RESEND_NANOS, waitedNanos / 2);
  }

  boolean hasKeys() {
    return !keys.isEmpty();
  }

  int getLookupCount() {
    return lookupCount;
  }

  /** Throws OVERLOADED. */
  void addLookup(String text, LookupCall call, int index, long now) {
    delayLimit.checkQueue(
        unsentKeys.size(), unsentKeys.isEmpty() ? now : unsentKeys.element().updateNanos, now);
    counters.getForwardedKeys(call).acquire(call.keyWeight);
    lookupCount++;
    Key key = keys.computeIfAbsent(text, _ -> new Key(text, now));
    key.includesStaleValue |= call.includesStaleValue;
    Lookup lookup = new Lookup(call, index, nextSequence, false);
    if (call.waitEndNanos - now > 0) {
      if (key.waiting.isEmpty() || call.waitEndNanos - key.waitEndNanos > 0) {
        key.waitEndNanos = call.waitEndNanos;
      }
      key.waiting.add(lookup);
    } else {
      key.immediate.add(lookup);
    }
    queueKey(key, now);
  }

  private void queueKey(Key key, long now) {
    if (!key.isQueued) {
      key.isQueued = true;
      key.updateNanos = now;
      unsentKeys.add(key);
      sendTask.queueRun();
    }
  }

  private void sendRequests() {
    int groupId = LeaderDirectory.getGroupId(shard);
    Leadership leadership = host.directory().getLeadership(groupId);
    if (leadership == null) {
      return;
    }
    if (leadership.getTerm() != sentTerm) {
      isResendNeeded |= sentTerm != 0;
      sentTerm = leadership.getTerm();
      inFlightNanos.clear();
    }
    while (!unsentKeys.isEmpty() && inFlightNanos.size() < MAX_IN_FLIGHT_COUNT) {
      long now = loop.getNanoTime();
      ShardRequest.Builder request =
          ShardRequest.newBuilder()
              .setShard(shard)
              .setCallId(nextSequence)
              .setLookup(takeKeys(now));
      inFlightNanos.put(nextSequence++, now);
      host.leaderSender()
          .accept(groupId, PeerMessage.newBuilder().setShardRequest(request).build());
    }
  }

  private ForwardedLookup.Builder takeKeys(long now) {
    ForwardedLookup.Builder lookup = ForwardedLookup.newBuilder().setForwarderId(forwarderId);
    while (!unsentKeys.isEmpty() && lookup.getKeysCount() < MAX_REQUEST_KEY_COUNT) {
      Key key = unsentKeys.remove();
      key.isQueued = false;
      key.sentSequence = nextSequence;
      key.updateNanos = now;
      long waitMillis = Math.max(1, Math.ceilDiv(key.waitEndNanos - now, 1_000_000));
      lookup
          .addKeys(key.text)
          .addWaitMs(key.waiting.isEmpty() ? 0 : (int) waitMillis)
          .addIncludeStaleValue(key.includesStaleValue);
    }
    return lookup;
  }

  void receiveReply(ShardReply reply) {
    inFlightNanos.remove(reply.getCallId());
    if (reply.hasError()) {
      isResendNeeded = true;
      return;
    }
    reply.getLookup().getResultsList().forEach(this::receiveResult);
    sendRequests();
    sendResults();
  }

  private void receiveResult(ForwardedResult result) {
    Key key = keys.get(result.getKey());
    if (key == null) {
      return;
    }
    answerLookups(key.immediate, result, false);
    if (!result.getIsWaiting()) {
      answerLookups(key.waiting, result, key.hasLeaderWaiter);
      if (!key.isQueued && result.getSequence() == key.sentSequence) {
        keys.remove(key.text);
      }
    }
    key.hasLeaderWaiter = result.getIsWaiting();
  }

  private void answerLookups(
      ArrayDeque<Lookup> lookups, ForwardedResult shared, boolean haveWaited) {
    while (!lookups.isEmpty() && lookups.element().firstSequence <= shared.getSequence()) {
      Lookup lookup = lookups.remove();
      LookupResult.Builder result = shared.getResult().toBuilder();
      lookup.call.filterStaleValue(result);
      if (!lookup.call.includesRevisions) {
        result.clearValidFromRevision().clearValidThroughRevision();
      }
      finishLookup(lookup);
      lookup.call.addResult(lookup.index, result, haveWaited || lookup.hasWaited);
    }
  }

  /** Call before the lookup's result is added to its call. */
  private void finishLookup(Lookup lookup) {
    lookupCount--;
    counters.getForwardedKeys(lookup.call).release(lookup.call.keyWeight);
    if (callsWithResults.peekLast() != lookup.call) {
      callsWithResults.add(lookup.call);
    }
  }

  private void sendResults() {
    while (!callsWithResults.isEmpty()) {
      callsWithResults.remove().sendResults();
    }
  }

  /** Ends the waits and refuses the lookups that are due, and repeats lost requests. */
  void scanKeys(long now) {
    inFlightNanos.values().removeIf(sentNanos -> now - sentNanos > IN_FLIGHT_TIMEOUT_NANOS);
    sendRequests();
    // An unhealthy node refuses at once: another node is more likely to succeed.
    boolean isHealthy = host.barrier().isHealthy();
    for (Key key : keys.values()) {
      boolean hadWaiting = !key.waiting.isEmpty();
      key.immediate.removeIf(lookup -> tryRefuse(lookup, isHealthy, now));
      key.waiting.removeIf(
          lookup -> tryRefuse(lookup, isHealthy, now) || tryEndWait(key, lookup, now));
      // A request without a wait removes the leader's waiter.
      if (isResendNeeded || key.isResendDue(now) || (hadWaiting && key.waiting.isEmpty())) {
        queueKey(key, now);
      }
    }
    isResendNeeded = false;
    if (!isHealthy || host.directory().getLeadership(LeaderDirectory.getGroupId(shard)) == null) {
      unsentKeys.removeIf(
          key -> key.immediate.isEmpty() && key.waiting.isEmpty() && keys.remove(key.text, key));
    }
    sendResults();
  }

  void moveLookups(ShardMap map, LookupMover mover) {
    for (Key key : List.copyOf(keys.values())) {
      int newShard = map.getShard(key.text);
      if (newShard != shard) {
        keys.remove(key.text);
        for (Lookup lookup : Iterables.concat(key.immediate, key.waiting)) {
          finishLookup(lookup);
          mover.moveLookup(newShard, key.text, lookup.call, lookup.index);
        }
      }
    }
    unsentKeys.removeIf(key -> !keys.containsKey(key.text));
    sendResults();
  }

  private boolean tryRefuse(Lookup lookup, boolean isHealthy, long now) {
    if (isHealthy && !lookup.call.isExpired(now)) {
      return false;
    }
    finishLookup(lookup);
    lookup.call.addRefusal(lookup.index, noLeaderError);
    return true;
  }

  /** A lookup whose wait has ended takes the next result, whatever its status. */
  private boolean tryEndWait(Key key, Lookup lookup, long now) {
    if (now - lookup.call.waitEndNanos < 0) {
      return false;
    }
    key.immediate.add(new Lookup(lookup.call, lookup.index, nextSequence, true));
    queueKey(key, now);
    return true;
  }
}
