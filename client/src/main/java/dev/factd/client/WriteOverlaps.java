package dev.factd.client;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tracks the keys of unacknowledged writes, to keep the writes of a key in order. I/O thread only.
 */
final class WriteOverlaps {
  /** Past this count of keys with an unknown outcome, every write is treated as overlapping. */
  private static final int MAX_UNKNOWN_KEY_COUNT = 100_000;

  private static final class KeyState {
    int writeCount;
    long lastSequence;
  }

  private final Map<String, KeyState> pendingKeys = new HashMap<>();

  /** Keys of abandoned writes, which a delayed attempt may still apply. */
  private final Set<String> unknownKeys = new HashSet<>();

  /** The keys of a staged write are not tracked, so every write overlaps an abandoned one. */
  private boolean hasUnknownStage;

  /**
   * Registers a write, and returns whether an earlier write to one of its keys may be in flight.
   */
  boolean addWrite(PendingWrite write) {
    boolean overlaps =
        hasUnknownStage
            || unknownKeys.size() >= MAX_UNKNOWN_KEY_COUNT
            || (write.request.hasStage() && !unknownKeys.isEmpty());
    for (String key : write.keys) {
      KeyState state = pendingKeys.computeIfAbsent(key, unused -> new KeyState());
      overlaps |= state.writeCount++ > 0 || unknownKeys.contains(key);
      state.lastSequence = write.sequence;
    }
    return overlaps;
  }

  boolean hasLaterWrite(PendingWrite write) {
    return write.keys.stream()
        .anyMatch(key -> requireNonNull(pendingKeys.get(key)).lastSequence > write.sequence);
  }

  void removeWrite(PendingWrite write, boolean isOutcomeUnknown) {
    hasUnknownStage |= isOutcomeUnknown && write.request.hasStage();
    for (String key : write.keys) {
      KeyState state = requireNonNull(pendingKeys.get(key));
      if (--state.writeCount == 0) {
        pendingKeys.remove(key);
      }
      if (isOutcomeUnknown && unknownKeys.size() < MAX_UNKNOWN_KEY_COUNT) {
        unknownKeys.add(key);
      }
    }
  }
}
