package dev.factd.protocol;

import java.util.zip.CRC32;

/** Maps fact keys to slots. {@link ShardMap} maps slots to shards. */
public final class Slots {
  public static final int SLOT_COUNT = 16_384;

  private Slots() {}

  /** Returns the slot of the UTF-8 key in {@code bytes[offset, offset + length)}. */
  public static int getSlot(byte[] bytes, int offset, int length) {
    int start = offset;
    int end = offset + length;
    int open = indexOf(bytes, '{', start, end);
    int close = indexOf(bytes, '}', open + 1, end);
    if (close < end && close > open + 1) {
      start = open + 1;
      end = close;
    }
    CRC32 crc = new CRC32();
    crc.update(bytes, start, end - start);
    return (int) (crc.getValue() % SLOT_COUNT);
  }

  /** Returns the shard of a UTF-8 key in a cluster that has never split. */
  public static int getShard(byte[] key, int shardCount) {
    return getSlot(key, 0, key.length) * shardCount / SLOT_COUNT;
  }

  private static int indexOf(byte[] bytes, char character, int start, int end) {
    for (int index = start; index < end; index++) {
      if (bytes[index] == character) {
        return index;
      }
    }
    return end;
  }
}
