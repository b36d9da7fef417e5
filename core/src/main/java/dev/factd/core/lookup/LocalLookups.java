package dev.factd.core.lookup;

import dev.factd.core.admission.DelayLimit;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.fact.CurrentCopyReader;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits the lookups of one connection loop, and after a barrier answers VALID from each current
 * local copy, with no lock and no shard leader. It forwards the other keys. Runs on that loop.
 */
final class LocalLookups {
  /**
   * A request with up to this many keys is also read before the barrier. The second read costs less
   * than its message does. See journal/lookup-path.md.
   */
  private static final int MAX_EARLY_READ_COUNT = 64;

  /** The loop polls its sockets, which also carry commits, after reading this many keys. */
  private static final int STEP_KEY_COUNT = 512;

  private static final int MIN_OVERLOAD_KEY_COUNT = 8192;

  /** The keys of a call. Those before {@code nextIndex} are answered or forwarded. */
  private static final class Read {
    final LookupCall call;
    final List<String> keys;
    final BitSet forwardedIndexes = new BitSet(0);
    int nextIndex;
    long readyNanos;

    Read(LookupCall call, List<String> keys) {
      this.call = call;
      this.keys = keys;
    }

    /** The request itself counts as one key. */
    int getCost() {
      return keys.size() * call.keyWeight + 1;
    }
  }

  private final LookupHost host;
  private final EventLoop loop;
  private final LookupForwarder forwarder;
  private final ReadSampler sampler;
  private final LookupCounters counters;
  private final CoalescedTask barrierTask;
  private final CoalescedTask readTask;
  private final DelayLimit delayLimit = new DelayLimit("lookups", MIN_OVERLOAD_KEY_COUNT);

  // The reads whose barrier has completed.
  private final ArrayDeque<Read> readyReads = new ArrayDeque<>();
  private long readyCost;
  private @Nullable CurrentCopyReader idleReader;
  private List<Read> arrivedReads = new ArrayList<>();

  LocalLookups(
      LookupHost host,
      EventLoop loop,
      LookupForwarder forwarder,
      ReadSampler sampler,
      LookupCounters counters) {
    this.host = host;
    this.loop = loop;
    this.forwarder = forwarder;
    this.sampler = sampler;
    this.counters = counters;
    barrierTask = new CoalescedTask(loop, this::awaitBarrier);
    readTask = new CoalescedTask(loop, this::runReadStep);
  }

  void startCall(LookupRequest request, LookupCall call) {
    Read read = new Read(call, request.getKeysList());
    long now = loop.getNanoTime();
    try {
      Requests.checkLimit("the number of keys", read.keys.size(), Limits.MAX_BATCH_COUNT);
      Requests.checkLimit(
          "wait_ms", Integer.toUnsignedLong(request.getWaitMs()), Limits.MAX_WAIT_MILLIS);
      delayLimit.checkQueue(
          readyCost, readyReads.isEmpty() ? now : readyReads.element().readyNanos, now);
      counters.unreadKeys.acquire(read.getCost());
    } catch (RequestException e) {
      refuseKeys(read, e.getDetail());
      return;
    }
    if (read.keys.size() <= MAX_EARLY_READ_COUNT && host.barrier().isHealthy()) {
      forwardEarly(read, now);
    }
    if (read.forwardedIndexes.cardinality() == read.keys.size()) {
      counters.unreadKeys.release(read.getCost());
    } else {
      arrivedReads.add(read);
      barrierTask.queueRun();
    }
  }

  /** The calls of all connections that were ready together share the hand-offs of one barrier. */
  private void awaitBarrier() {
    List<Read> reads = arrivedReads;
    arrivedReads = new ArrayList<>();
    host.barrier()
        .await(
            () -> loop.execute(() -> reads.forEach(this::addReadyRead)),
            error -> loop.execute(() -> reads.forEach(read -> failRead(read, error.getDetail()))));
  }

  /** The leader runs its own barrier, so a key that has no current copy needs none here. */
  private void forwardEarly(Read read, long now) {
    readCopies(
        read.keys,
        (index, shard, hash, record) -> {
          if (record == null) {
            sampler.recordRead(shard, hash);
            read.forwardedIndexes.set(index);
            forwarder.forwardKey(shard, read.keys.get(index), read.call, index, now);
          }
        });
    read.call.sendResults();
  }

  private void addReadyRead(Read read) {
    read.readyNanos = loop.getNanoTime();
    readyReads.add(read);
    readyCost += read.getCost();
    readTask.queueRun();
  }

  private void runReadStep() {
    long now = loop.getNanoTime();
    for (int remainingCount = STEP_KEY_COUNT; remainingCount > 0 && !readyReads.isEmpty(); ) {
      Read read = readyReads.element();
      int count = Math.min(remainingCount, read.keys.size() - read.nextIndex);
      remainingCount -= count;
      if (read.call.isExpired(now)) {
        refuseKeys(read, LookupCall.DEADLINE_ERROR);
      } else {
        answerKeys(read, count, now);
      }
      if (read.nextIndex == read.keys.size()) {
        readyCost -= readyReads.remove().getCost();
        counters.unreadKeys.release(read.getCost());
        read.call.sendResults();
      }
    }
    if (!readyReads.isEmpty()) {
      readTask.queueRun();
    }
  }

  private void answerKeys(Read read, int count, long now) {
    int startIndex = read.nextIndex;
    read.nextIndex += count;
    long revision = host.evidence().getRevision();
    readCopies(
        read.keys.subList(startIndex, read.nextIndex),
        (offset, shard, hash, record) -> {
          int index = startIndex + offset;
          if (read.forwardedIndexes.get(index)) {
            return;
          }
          sampler.recordRead(shard, hash);
          if (record == null) {
            forwarder.forwardKey(shard, read.keys.get(index), read.call, index, now);
            return;
          }
          LookupResult.Builder result = LookupResults.createValidResult(record);
          if (read.call.includesRevisions) {
            LookupResults.addRevisions(result, record, revision);
          }
          read.call.addResult(index, result, false);
        });
  }

  private void readCopies(List<String> keys, CurrentCopyReader.Visitor visitor) {
    // A result may start another call before this one returns.
    CurrentCopyReader reader =
        idleReader != null
            ? idleReader
            : new CurrentCopyReader(host.evidence(), host.storeFinder());
    idleReader = null;
    reader.readCopies(keys, host.shardMap().get(), visitor);
    idleReader = reader;
  }

  private void failRead(Read read, ErrorDetail error) {
    counters.unreadKeys.release(read.getCost());
    refuseKeys(read, error);
  }

  private static void refuseKeys(Read read, ErrorDetail error) {
    for (; read.nextIndex < read.keys.size(); read.nextIndex++) {
      if (!read.forwardedIndexes.get(read.nextIndex)) {
        read.call.addRefusal(read.nextIndex, error);
      }
    }
    read.call.sendResults();
  }
}
