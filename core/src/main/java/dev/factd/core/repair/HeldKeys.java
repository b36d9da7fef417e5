package dev.factd.core.repair;

import dev.factd.core.wire.ClosureHold;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * The union of the closures whose writes one shard asks the root leader to hold. All shards share
 * the limits of its size and of its rate of change, because one thread applies all their reports.
 */
final class HeldKeys {
  static final int MAX_CLUSTER_KEY_COUNT = 1 << 16;

  /** All shards together add at most one key in this time, on average. */
  static final long CLUSTER_NANOS_PER_NEW_KEY = 1_000;

  private final IntSupplier shardCount;
  private final Set<ClosureKeys> closures = new ReferenceLinkedOpenHashSet<>();
  // For each key, the number of closures that have it.
  private final Long2IntOpenHashMap closureCounts = new Long2IntOpenHashMap();
  private long unreportedKeyCount;
  private long nextAdmissionNanos;

  HeldKeys(IntSupplier shardCount, long now) {
    this.shardCount = shardCount;
    this.nextAdmissionNanos = now;
  }

  /** The largest closure does not count, so that one wide fact blocks no other. */
  boolean canAddClosure(long now) {
    int largestSize =
        closures.stream().mapToInt(closure -> closure.getHashes().size()).max().orElse(0);
    return now - nextAdmissionNanos >= 0
        && closureCounts.size() - largestSize <= MAX_CLUSTER_KEY_COUNT / shardCount.getAsInt();
  }

  /** Returns an empty closure. The keys that the caller adds to it are held. */
  ClosureKeys addClosure() {
    ClosureKeys closure =
        new ClosureKeys(hash -> unreportedKeyCount += closureCounts.addTo(hash, 1) == 0 ? 1 : 0);
    closures.add(closure);
    return closure;
  }

  void removeClosure(ClosureKeys closure) {
    closures.remove(closure);
    closure.getHashes().forEach((long hash) -> removeKey(hash));
    if (closures.isEmpty()) {
      closureCounts.trim();
    }
  }

  private void removeKey(long hash) {
    if (closureCounts.addTo(hash, -1) == 1) {
      closureCounts.remove(hash);
    }
  }

  /** Returns the keys to report. Those that are new delay the next closure. */
  ClosureHold.Builder createHold(long now) {
    nextAdmissionNanos =
        now
            + Math.max(0, nextAdmissionNanos - now)
            + unreportedKeyCount * CLUSTER_NANOS_PER_NEW_KEY * shardCount.getAsInt();
    unreportedKeyCount = 0;
    ClosureHold.Builder hold = ClosureHold.newBuilder();
    if (closureCounts.size() > 2 * ClosureKeys.MAX_COUNT
        || closures.stream().anyMatch(ClosureKeys::isFull)) {
      return hold.setHoldsAllKeys(true);
    }
    Arrays.stream(closureCounts.keySet().toLongArray()).sorted().forEach(hold::addKeyHashes);
    return hold;
  }
}
