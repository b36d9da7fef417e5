package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * Counts the first commits of each function's last rollout in one shard. The counts are logged with
 * their commits, so no election changes them. One thread uses an instance.
 */
public final class MoveTotals {
  /** The moved facts whose first new value differs from their previous one, or equals it. */
  public record Counts(long rolloutRevision, long changedCount, long unchangedCount) {
    private Counts plus(Counts other) {
      return other.rolloutRevision != rolloutRevision
          ? other
          : new Counts(
              rolloutRevision,
              changedCount + other.changedCount,
              unchangedCount + other.unchangedCount);
    }
  }

  private final Long2ObjectMap<Counts> countsByFunction = new Long2ObjectLinkedOpenHashMap<>();

  public Counts getCounts(long functionHash, long rolloutRevision) {
    Counts counts = countsByFunction.get(functionHash);
    return counts != null && counts.rolloutRevision == rolloutRevision
        ? counts
        : new Counts(rolloutRevision, 0, 0);
  }

  /** Replaces the counts of another rollout of the function. */
  public void addCounts(long functionHash, Counts counts) {
    countsByFunction.merge(functionHash, counts, Counts::plus);
  }

  public boolean isEmpty() {
    return countsByFunction.isEmpty();
  }

  public void clear() {
    countsByFunction.clear();
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    countsByFunction.forEach(
        (functionHash, counts) ->
            writer
                .writeLong(functionHash)
                .writeVarint(counts.rolloutRevision)
                .writeVarint(counts.changedCount)
                .writeVarint(counts.unchangedCount));
    return writer.takeBytes();
  }

  /** Adds the counts that {@link #encode} has returned. */
  void addEncoding(byte[] encoding) {
    for (ByteReader reader = new ByteReader(encoding, 0); reader.hasRemaining(); ) {
      addCounts(
          reader.readLong(),
          new Counts(reader.readVarint(), reader.readVarint(), reader.readVarint()));
    }
  }
}
