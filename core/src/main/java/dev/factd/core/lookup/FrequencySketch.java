package dev.factd.core.lookup;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Estimates how often each key was read recently: a count-min sketch with conservative updates,
 * whose counters are halved periodically, as in TinyLFU. The three counters of a key lie within 64
 * bytes. One thread uses an instance.
 */
final class FrequencySketch {
  static final int MAX_COUNT = Byte.MAX_VALUE;
  private static final int BLOCK_BYTES = 64;
  private static final int COUNTERS_PER_KEY = 2;
  private static final int MAX_COUNTER_COUNT = 4 << 20;

  private byte[] counters = new byte[16 * BLOCK_BYTES];
  private int incrementCount;

  /** Grows the sketch for {@code keyCount} distinct keys. No estimate changes. */
  void ensureCapacity(long keyCount) {
    while (counters.length < Math.min(COUNTERS_PER_KEY * keyCount, MAX_COUNTER_COUNT)) {
      int length = counters.length;
      counters = Arrays.copyOf(counters, 2 * length);
      System.arraycopy(counters, 0, counters, length, length);
    }
  }

  int getCount(long hash) {
    long bits = HashCommon.mix(hash);
    return Math.min(
        counters[getIndex(bits, 0)],
        Math.min(counters[getIndex(bits, 1)], counters[getIndex(bits, 2)]));
  }

  void incrementCount(long hash) {
    raiseCount(hash, Math.min(getCount(hash) + 1, MAX_COUNT));
    if (++incrementCount >= counters.length / COUNTERS_PER_KEY) {
      incrementCount = 0;
      for (int index = 0; index < counters.length; index++) {
        counters[index] >>= 1;
      }
    }
  }

  /** Makes the key's estimate at least {@code count}. */
  void raiseCount(long hash, int count) {
    long bits = HashCommon.mix(hash);
    for (int row = 0; row < 3; row++) {
      int index = getIndex(bits, row);
      counters[index] = (byte) Math.max(counters[index], count);
    }
  }

  /** The low bits select the block, and six high bits for each row the counter in it. */
  private int getIndex(long bits, int row) {
    int offset = (int) (bits >>> (58 - 6 * row)) & (BLOCK_BYTES - 1);
    return ((int) bits * BLOCK_BYTES + offset) & (counters.length - 1);
  }
}
