package dev.factd.bench.graph;

import it.unimi.dsi.fastutil.HashCommon;

/** Deterministic 64-bit hashing, from which the graph, the values and the schedule derive. */
public final class Hashes {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  /** Returns a hash of the ordered pair. */
  public static long combine(long hash, long value) {
    return HashCommon.murmurHash3(hash + (value + 1) * GOLDEN_RATIO);
  }

  /** Maps a hash uniformly to [0, 1). */
  public static double toFraction(long hash) {
    return (hash >>> 11) * 0x1p-53;
  }

  /** Maps a hash uniformly to [0, size). */
  public static int toIndex(long hash, int size) {
    return (int) Math.unsignedMultiplyHigh(hash, size);
  }
}
