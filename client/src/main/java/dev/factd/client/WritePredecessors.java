package dev.factd.client;

import com.google.common.collect.TreeMultimap;
import dev.factd.protocol.WriteRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Tracks the unfinished writes that change several keys. A later write of one of those keys must
 * not overtake such a write, which could then be neither applied nor dropped whole. I/O thread
 * only.
 */
final class WritePredecessors {
  private final TreeMultimap<KeyLocks.Key, Long> sequencesByKey =
      TreeMultimap.create(
          Comparator.comparing(KeyLocks.Key::name)
              .thenComparing(KeyLocks.Key::kind, Comparator.nullsFirst(Comparator.naturalOrder())),
          Comparator.naturalOrder());

  void addWrite(PendingWrite write) {
    if (write.changedKeys.size() > 1) {
      write.changedKeys.forEach(key -> sequencesByKey.put(key, write.sequence));
    }
  }

  void removeWrite(PendingWrite write) {
    if (write.changedKeys.size() > 1) {
      write.changedKeys.forEach(key -> sequencesByKey.remove(key, write.sequence));
    }
  }

  /** Returns the request of the next attempt, with its {@code previous_sequences}. */
  WriteRequest createRequest(PendingWrite write) {
    if (sequencesByKey.isEmpty()) {
      return write.request;
    }
    List<Long> sequences =
        write.changedKeys.stream()
            .map(key -> sequencesByKey.get(key).lower(write.sequence))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return write.request.toBuilder().addAllPreviousSequences(sequences).build();
  }
}
