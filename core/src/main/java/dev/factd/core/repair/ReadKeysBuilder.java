package dev.factd.core.repair;

import com.google.common.collect.ComparisonChain;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ReadKeys;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * Merges the keys that a fact has read with those of its FAILED or blocked inputs. Around a cycle,
 * a fact inherits its own former keys, so each key and flag has a distance, which grows until it
 * expires unless a run still accounts for it.
 */
final class ReadKeysBuilder {
  /** The most keys that a fact passes on to its readers. Their distances fit into a byte. */
  static final int MAX_KEY_COUNT = 256;

  private static final int ABSENT = Integer.MAX_VALUE;

  private final Long2IntOpenHashMap distances = new Long2IntOpenHashMap();
  private int truncationDistance = ABSENT;
  private int unloggedDistance = ABSENT;

  int getKeyCount() {
    return distances.size();
  }

  void addOwnKeys(LongSet keyHashes, boolean isTruncated, boolean hasUnloggedRuns) {
    keyHashes.forEach(hash -> distances.put(hash, 0));
    truncationDistance = isTruncated ? 0 : truncationDistance;
    unloggedDistance = hasUnloggedRuns ? 0 : unloggedDistance;
  }

  void addKeys(ReadKeys keys, int addedDistance) {
    for (int index = 0; index < keys.getHashesCount(); index++) {
      int distance = Byte.toUnsignedInt(keys.getDistances().byteAt(index));
      distances.mergeInt(keys.getHashes(index), distance + addedDistance, Math::min);
    }
    if (keys.hasTruncationDistance()) {
      truncationDistance =
          Math.min(truncationDistance, keys.getTruncationDistance() + addedDistance);
    }
    if (keys.hasUnloggedDistance()) {
      unloggedDistance = Math.min(unloggedDistance, keys.getUnloggedDistance() + addedDistance);
    }
  }

  /** Returns all keys of the inputs of one batch read. */
  ReadKeys buildForBatch() {
    return build(distances.keySet().toLongArray());
  }

  /** Returns the keys for the fact's readers. */
  ReadKeys buildForReaders() {
    int keyCount = getKeyCount();
    // Each fact on the path to a run is itself one of the keys, so a longer path repeats a fact.
    long maxDistance =
        distances
            .keySet()
            .longStream()
            .filter(hash -> KeyHash.getKind(hash) == KeyHash.FACT)
            .count();
    distances.values().removeIf(distance -> distance > maxDistance || distance >= MAX_KEY_COUNT);
    long[] hashes = distances.keySet().toLongArray();
    if (keyCount > MAX_KEY_COUNT) {
      truncationDistance = 0;
      unloggedDistance = unloggedDistance == ABSENT ? ABSENT : 0;
      // The nearest keys stay, so that the path to each of them is still complete.
      LongArrays.quickSort(
          hashes,
          (first, second) ->
              ComparisonChain.start()
                  .compare(distances.get(first), distances.get(second))
                  .compare(first, second)
                  .result());
      hashes = Arrays.copyOf(hashes, Math.min(hashes.length, MAX_KEY_COUNT));
    } else {
      truncationDistance = truncationDistance > maxDistance ? ABSENT : truncationDistance;
      unloggedDistance = unloggedDistance > maxDistance ? ABSENT : unloggedDistance;
    }
    return build(hashes);
  }

  private ReadKeys build(long[] hashes) {
    // In a cycle, the lists reach a fixed point only because their order is canonical.
    Arrays.sort(hashes);
    ReadKeys.Builder keys = ReadKeys.newBuilder();
    byte[] distanceBytes = new byte[hashes.length];
    for (int index = 0; index < distanceBytes.length; index++) {
      keys.addHashes(hashes[index]);
      distanceBytes[index] = (byte) distances.get(hashes[index]);
    }
    if (truncationDistance != ABSENT) {
      keys.setTruncationDistance(truncationDistance);
    }
    if (unloggedDistance != ABSENT) {
      keys.setUnloggedDistance(unloggedDistance);
    }
    return keys.setDistances(UnsafeByteOperations.unsafeWrap(distanceBytes)).build();
  }
}
