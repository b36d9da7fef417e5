package dev.factd.core.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * The rejected candidate: one row of key tags for each fact. It is idealized, with rows of a fixed
 * length that are never rewritten.
 */
final class PackedClosures {
  /** The fact's own tag, six evidence records and three input facts. */
  private static final int ROW_LENGTH = 10;

  private final int[] tags;
  private int length;

  PackedClosures(int factCount) {
    tags = new int[factCount * ROW_LENGTH];
  }

  long getMemoryBytes() {
    return (long) Integer.BYTES * tags.length;
  }

  void addFact(long hash, Closure closure) {
    int offset = length;
    tags[offset++] = KeyHash.getTag(hash);
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long keyHash = closure.getHash(index);
      if (keyHash != hash && KeyHash.getKind(keyHash) != KeyHash.FUNCTION) {
        tags[offset++] = KeyHash.getTag(keyHash);
      }
    }
    length += ROW_LENGTH;
  }

  /** Returns the tags of the facts that may depend on {@code changedHashes}. */
  IntArrayList findDependentTags(long[] changedHashes) {
    IntOpenHashSet changedTags = new IntOpenHashSet(changedHashes.length);
    long[] filter = new long[Math.max(512, Integer.highestOneBit(changedHashes.length))];
    int mask = filter.length - 1;
    for (long hash : changedHashes) {
      int tag = KeyHash.getTag(hash);
      changedTags.add(tag);
      filter[(tag >>> 6) & mask] |= 1L << tag;
    }
    IntArrayList dependentTags = new IntArrayList();
    for (int offset = 0; offset < length; offset++) {
      int tag = tags[offset];
      if ((filter[(tag >>> 6) & mask] & (1L << tag)) != 0 && changedTags.contains(tag)) {
        dependentTags.add(tags[offset - offset % ROW_LENGTH]);
      }
    }
    return dependentTags;
  }
}
