package dev.factd.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tracks the unfinished writes that change several keys. A later write of one of those keys must
 * not overtake such a write, which could then be neither applied nor dropped whole. I/O thread
 * only.
 */
final class WritePredecessors {
  private final TreeMultimap<KeyLocks.Key, PendingWrite> writesByKey =
      TreeMultimap.create(
          Comparator.comparing(KeyLocks.Key::name)
              .thenComparing(KeyLocks.Key::kind, Comparator.nullsFirst(Comparator.naturalOrder())),
          Comparator.comparingLong(write -> write.sequence));

  /** The writes of which an attempt has named the key write. */
  private final SetMultimap<PendingWrite, PendingWrite> successors = LinkedHashMultimap.create();

  void addWrite(PendingWrite write) {
    if (write.changedKeys.size() > 1) {
      write.changedKeys.forEach(key -> writesByKey.put(key, write));
    }
  }

  /** Returns the unfinished writes that have named {@code write}. A second call returns none. */
  List<PendingWrite> removeWrite(PendingWrite write) {
    if (write.changedKeys.size() <= 1) {
      return List.of();
    }
    write.changedKeys.forEach(key -> writesByKey.remove(key, write));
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
        queue.addAll(removeWrite(write));
        failureHandler.accept(write);
      }
    }
    return survivors;
  }

  /** Returns the request of the next attempt, with its {@code previous_sequences}. */
  WriteRequest createRequest(PendingWrite write) {
    if (writesByKey.isEmpty()) {
      return write.request;
    }
    WriteRequest.Builder request = write.request.toBuilder();
    write.changedKeys.stream()
        .map(key -> writesByKey.get(key).lower(write))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(
            predecessor -> {
              successors.put(predecessor, write);
              request.addPreviousSequences(predecessor.sequence);
            });
    return request.build();
  }
}
