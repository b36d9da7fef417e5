package dev.factd.core.root;

import dev.factd.core.table.NativeMemory;
import dev.factd.core.wire.RepairReport;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The {@link HotKey}s, in one array with linear probing. Each shard reports up to 1,024 of them on
 * every tick. An expired key reads as absent, and keeps its slot until the next rebuild.
 */
final class HotKeyTable {
  private static final int MIN_SLOT_COUNT = 16;
  private static final long REBUILD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A slot has the key's hash, which is 0 if it is free, and then the fields of its HotKey.
  private static final int SLOT_LENGTH = 1 + HotKey.FIELD_COUNT;

  private long[] slots = new long[MIN_SLOT_COUNT * SLOT_LENGTH];
  private int usedCount;
  private long rebuiltNanos;

  HotKeyTable(long now) {
    rebuiltNanos = now;
  }

  /** May be false for a while after the last key has expired. */
  boolean isEmpty() {
    return usedCount == 0;
  }

  /** The result is valid until the next report or tick. */
  @Nullable HotKey findKey(long keyHash, long now) {
    int offset = findOffset(keyHash);
    if (slots[offset] == 0) {
      return null;
    }
    HotKey hotKey = new HotKey(slots, offset + 1);
    return hotKey.isExpired(now) ? null : hotKey;
  }

  void recordReport(RepairReport report, long now) {
    int keyCount = report.getRunningKeyHashesCount();
    if (2 * (usedCount + keyCount) > slots.length / SLOT_LENGTH) {
      rebuildSlots(keyCount, now);
    }
    for (int index = 0; index < keyCount; index++) {
      NativeMemory.retainLoad(slots[getHomeOffset(report.getRunningKeyHashes(index))]);
    }
    for (int index = 0; index < keyCount; index++) {
      long keyHash = report.getRunningKeyHashes(index);
      int offset = findOffset(keyHash);
      HotKey hotKey = new HotKey(slots, offset + 1);
      if (slots[offset] == 0 || hotKey.isExpired(now)) {
        usedCount += slots[offset] == 0 ? 1 : 0;
        slots[offset] = keyHash;
        hotKey.reset(now);
      }
      hotKey.recordProgress(now);
    }
  }

  void tick(long now) {
    if (!isEmpty() && now - rebuiltNanos >= REBUILD_INTERVAL_NANOS) {
      rebuildSlots(0, now);
    }
  }

  /** Drops the expired keys. With {@code addedCount} more, at most a third of the slots is used. */
  private void rebuildSlots(int addedCount, long now) {
    long[] previous = slots;
    usedCount = 0;
    for (int offset = 0; offset < previous.length; offset += SLOT_LENGTH) {
      if (previous[offset] != 0 && !new HotKey(previous, offset + 1).isExpired(now)) {
        System.arraycopy(previous, offset, previous, SLOT_LENGTH * usedCount++, SLOT_LENGTH);
      }
    }
    int slotCount = Math.max(MIN_SLOT_COUNT, 3 * (usedCount + addedCount));
    slots = new long[slotCount * SLOT_LENGTH];
    for (int offset = 0; offset < usedCount * SLOT_LENGTH; offset += SLOT_LENGTH) {
      System.arraycopy(previous, offset, slots, findOffset(previous[offset]), SLOT_LENGTH);
    }
    rebuiltNanos = now;
  }

  private int getHomeOffset(long keyHash) {
    return (int) (((HashCommon.mix(keyHash) >>> 32) * (slots.length / SLOT_LENGTH)) >>> 32)
        * SLOT_LENGTH;
  }

  /** Returns the slot of {@code keyHash}, or the free one that it would take. */
  private int findOffset(long keyHash) {
    int offset = getHomeOffset(keyHash);
    while (slots[offset] != 0 && slots[offset] != keyHash) {
      offset = offset + SLOT_LENGTH == slots.length ? 0 : offset + SLOT_LENGTH;
    }
    return offset;
  }
}
