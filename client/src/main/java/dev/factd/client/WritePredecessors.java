package dev.factd.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Chooses the {@code previous_sequences} of each attempt, with which the cluster keeps the order of
 * the calls. I/O thread only.
 *
 * <p>A write that conflicts with an unfinished one is a barrier: it follows all earlier writes of
 * its keys. Also, no write overtakes one that changes the same key and another, which could then be
 * neither applied nor dropped whole.
 */
final class WritePredecessors {
  private static final Comparator<PendingWrite> BY_SEQUENCE =
      Comparator.comparingLong(write -> write.sequence);

  /** The unfinished writes that change or test one key. */
  private static final class KeyQueue {
    final NavigableSet<PendingWrite> writes = new TreeSet<>(BY_SEQUENCE);
    final Multiset<PendingWrite.Mode> modes = EnumMultiset.create(PendingWrite.Mode.class);
    long lastBarrierSequence;

    boolean hasConflict(PendingWrite.Mode mode) {
      return writes.size() > (mode == PendingWrite.Mode.UPDATE ? 0 : modes.count(mode));
    }
  }

  private final Map<KeyLocks.Key, KeyQueue> queuesByKey = new HashMap<>();

  /** The unfinished writes that change several keys. */
  private final TreeMultimap<KeyLocks.Key, PendingWrite> atomicWritesByKey =
      TreeMultimap.create(
          Comparator.comparing(KeyLocks.Key::name)
              .thenComparing(KeyLocks.Key::kind, Comparator.nullsFirst(Comparator.naturalOrder())),
          BY_SEQUENCE);

  /**
   * The writes of which an attempt has named the key write as the last of a key. After the failure
   * of any other named write, the node ends the attempt, so a long list is not sent for each.
   */
  private final SetMultimap<PendingWrite, PendingWrite> successors = LinkedHashMultimap.create();

  private long lastAbandonedSequence;
  private long lastAbandonedConditionalSequence;

  /** Later attempts do not name {@code write}, so they make the cluster refuse it after them. */
  void recordAbandonedWrite(PendingWrite write) {
    lastAbandonedSequence = Math.max(lastAbandonedSequence, write.sequence);
    if (!write.conditionKeys.isEmpty()) {
      lastAbandonedConditionalSequence = Math.max(lastAbandonedConditionalSequence, write.sequence);
    }
  }

  void addWrite(PendingWrite write) {
    write.isBarrier = false;
    write.modesByKey.forEach(
        (key, mode) ->
            write.isBarrier |=
                queuesByKey.computeIfAbsent(key, unused -> new KeyQueue()).hasConflict(mode));
    write.modesByKey.forEach(
        (key, mode) -> {
          KeyQueue queue = getQueue(key);
          queue.writes.add(write);
          queue.modes.add(mode);
          if (write.isBarrier) {
            queue.lastBarrierSequence = write.sequence;
          }
        });
    if (write.changedKeys.size() > 1) {
      write.changedKeys.forEach(key -> atomicWritesByKey.put(key, write));
    }
  }

  /** Returns whether a write that must follow the unfinished {@code write} may have applied. */
  boolean hasLaterBarrier(PendingWrite write) {
    return write.modesByKey.keySet().stream()
        .anyMatch(key -> getQueue(key).lastBarrierSequence > write.sequence);
  }

  /** Returns the unfinished successors of {@code write}. A second call returns none. */
  List<PendingWrite> removeWrite(PendingWrite write) {
    write.modesByKey.forEach(
        (key, mode) -> {
          KeyQueue queue = queuesByKey.get(key);
          if (queue != null && queue.writes.remove(write)) {
            queue.modes.remove(mode);
            if (queue.writes.isEmpty()) {
              queuesByKey.remove(key);
            }
          }
        });
    if (write.changedKeys.size() > 1) {
      write.changedKeys.forEach(key -> atomicWritesByKey.remove(key, write));
    }
    return Batch.selectUnfinished(List.copyOf(successors.removeAll(write)));
  }

  /**
   * Returns the writes that must be sent again after one of {@code failedBatch} has failed. After a
   * timeout, the successors with less time left than that timeout go to {@code failureHandler}, and
   * so do theirs. Otherwise each write of a feed would become the first in order only just before
   * its own deadline, for ever.
   */
  Set<PendingWrite> cutChain(
      Batch<PendingWrite> failedBatch,
      List<PendingWrite> directSuccessors,
      long nowNanos,
      Consumer<PendingWrite> failureHandler) {
    long minRemainingNanos =
        failedBatch.getRemainingNanos(nowNanos) <= 0 ? failedBatch.timeoutNanos : Long.MIN_VALUE;
    Set<PendingWrite> survivors = new LinkedHashSet<>();
    Queue<PendingWrite> queue = new ArrayDeque<>(directSuccessors);
    while (!queue.isEmpty()) {
      PendingWrite write = queue.remove();
      if (requireNonNull(write.batch).getRemainingNanos(nowNanos) >= minRemainingNanos) {
        survivors.add(write);
      } else if (!write.isFinished()) {
        recordAbandonedWrite(write);
        queue.addAll(removeWrite(write));
        failureHandler.accept(write);
      }
    }
    return survivors;
  }

  /** Returns the request of the next attempt, with its {@code previous_sequences}. */
  WriteRequest createRequest(PendingWrite write) {
    // The fence orders a condition against a change, and costs every node a claim for each key.
    long fencedSequence =
        write.conditionKeys.isEmpty() ? lastAbandonedConditionalSequence : lastAbandonedSequence;
    if (!write.isBarrier && atomicWritesByKey.isEmpty() && fencedSequence == 0) {
      return write.request;
    }
    Set<Long> sequences = new LinkedHashSet<>();
    for (KeyLocks.Key key : write.isBarrier ? write.modesByKey.keySet() : write.changedKeys) {
      PendingWrite last =
          (write.isBarrier ? getQueue(key).writes : atomicWritesByKey.get(key)).lower(write);
      if (last != null) {
        successors.put(last, write);
        sequences.add(last.sequence);
      }
      if (write.isBarrier) {
        addSequencesThroughBarrier(getQueue(key).writes.headSet(write, false), sequences);
      }
    }
    // A write before the previous barrier may be abandoned later, without a new attempt of this
    // one.
    return write.request.toBuilder()
        .addAllPreviousSequences(sequences)
        .setLastAbandonedSequence(write.isBarrier ? write.sequence - 1 : fencedSequence)
        .build();
  }

  /** The cluster admits the last barrier only after the writes before it. */
  private static void addSequencesThroughBarrier(
      NavigableSet<PendingWrite> writes, Set<Long> sequences) {
    for (PendingWrite write : writes.descendingSet()) {
      sequences.add(write.sequence);
      if (write.isBarrier) {
        return;
      }
    }
  }

  private KeyQueue getQueue(KeyLocks.Key key) {
    return requireNonNull(queuesByKey.get(key));
  }
}
