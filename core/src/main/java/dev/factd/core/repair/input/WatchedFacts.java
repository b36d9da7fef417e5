package dev.factd.core.repair.input;

import dev.factd.core.table.LongTable;
import dev.factd.core.wire.InputWatch;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The other end of {@link InputWatches}: the watches on this shard's facts, off the heap. */
final class WatchedFacts {
  static final int WATCH_BYTES = 20;

  private final ShardChannels channels;
  // For each reader's shard, the fingerprint that it knows of each fact.
  private final Int2ObjectMap<LongTable> fingerprintsByShard = new Int2ObjectOpenHashMap<>();
  private final LongTable watchCounts = new LongTable(0);

  WatchedFacts(ShardChannels channels) {
    this.channels = channels;
  }

  boolean isWatched(long factHash) {
    return watchCounts.get(factHash) != 0;
  }

  /** {@link InputFingerprints#NONE} removes the watch. */
  void putWatch(int shard, long factHash, long fingerprint) {
    LongTable fingerprints = fingerprintsByShard.computeIfAbsent(shard, _ -> new LongTable(0));
    long count = watchCounts.get(factHash);
    if (fingerprint != InputFingerprints.NONE) {
      count += fingerprints.put(factHash, fingerprint) == 0 ? 1 : 0;
    } else {
      count -= fingerprints.remove(factHash) == 0 ? 0 : 1;
    }
    if (count == 0) {
      watchCounts.remove(factHash);
    } else {
      watchCounts.put(factHash, count);
    }
  }

  void removeWatches(int shard) {
    if (fingerprintsByShard.containsKey(shard)) {
      LongArrayList hashes = new LongArrayList();
      fingerprintsByShard.get(shard).collectRange(0, LongTable.TAG_LIMIT, hashes);
      hashes.forEach((long hash) -> putWatch(shard, hash, InputFingerprints.NONE));
    }
  }

  /** Ends and reports each watch of the fact that has another fingerprint. */
  void publishFingerprint(long factHash, long fingerprint) {
    for (int shard : fingerprintsByShard.keySet()) {
      long known = fingerprintsByShard.get(shard).get(factHash);
      if (known != InputFingerprints.NONE && known != fingerprint) {
        putWatch(shard, factHash, InputFingerprints.NONE);
        channels
            .getChannel(shard)
            .getBuilder(WATCH_BYTES)
            .addWatches(InputWatch.newBuilder().setFactHash(factHash).setFingerprint(fingerprint));
      }
    }
  }
}
