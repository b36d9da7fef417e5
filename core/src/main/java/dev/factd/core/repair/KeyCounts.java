package dev.factd.core.repair;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Counts the recent stale facts of each changed key in constant memory. A key evicts the one with
 * the same index, so a count may be too low. One search finds the facts of a key in batches.
 */
final class KeyCounts {
  private static final int CAPACITY = 256;

  private final long[] keyHashes = new long[CAPACITY];
  private final int[] counts = new int[CAPACITY];

  /** Returns the new count. */
  int incrementCount(long keyHash) {
    int index = (int) HashCommon.mix(keyHash) & (CAPACITY - 1);
    if (keyHashes[index] != keyHash || counts[index] == Integer.MAX_VALUE) {
      keyHashes[index] = keyHash;
      counts[index] = 0;
    }
    return ++counts[index];
  }
}
