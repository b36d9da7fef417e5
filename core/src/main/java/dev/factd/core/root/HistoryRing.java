package dev.factd.core.root;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The last {@link #CAPACITY} entries of a history. Each has an identity, which is a hash, and a
 * fixed number of further fields. Runs on the node loop.
 */
final class HistoryRing {
  static final int CAPACITY = 1 << 20;
  static final int NO_SLOT = -1;
  private static final int CHUNK_SIZE = 1 << 10;
  private static final int IDENTITY_FIELD = 0;

  private final int fieldCount;
  private long[][] chunks = new long[CAPACITY / CHUNK_SIZE][];
  // The chunks that a snapshot may read. Each is copied before its next change.
  private final BitSet sharedChunks = new BitSet();
  private long addedCount;

  // A chained hash index of the newest slot of each identity. A map would take three times as much.
  private int[] firstSlots = {NO_SLOT};
  private int[] nextSlots = {NO_SLOT};

  /** {@code fieldCount} includes the identity, which is field 0. */
  HistoryRing(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  int getSize() {
    return (int) Math.min(addedCount, CAPACITY);
  }

  /** Omits the last chunk unless it is full. */
  long estimateHeapBytes() {
    return (long) (getSize() - getSize() % CHUNK_SIZE)
        * (fieldCount * Long.BYTES + 2 * Integer.BYTES);
  }

  /** Returns the slot of the newest entry with this {@code identity}, or {@link #NO_SLOT}. */
  int findSlot(long identity) {
    int slot = firstSlots[getBucket(identity)];
    while (slot != NO_SLOT && getField(slot, IDENTITY_FIELD) != identity) {
      slot = nextSlots[slot];
    }
    return slot;
  }

  /** Returns the slot of the entry that the next one will replace, or {@link #NO_SLOT}. */
  int getNextEvictedSlot() {
    return addedCount < CAPACITY ? NO_SLOT : (int) (addedCount % CAPACITY);
  }

  /** Returns the number of entries that were added after the one in {@code slot}. */
  int getAge(int slot) {
    return Math.floorMod(addedCount - 1 - slot, CAPACITY);
  }

  /** Returns the slot {@code distance} entries earlier, or {@link #NO_SLOT} after its eviction. */
  int findEarlierSlot(int slot, int distance) {
    return getAge(slot) + distance < getSize() ? Math.floorMod(slot - distance, CAPACITY) : NO_SLOT;
  }

  /** Whether no later entry has the identity of the one in {@code slot}. */
  boolean isNewest(int slot) {
    return findSlot(getField(slot, IDENTITY_FIELD)) == slot;
  }

  long getField(int slot, int field) {
    return chunks[slot / CHUNK_SIZE][slot % CHUNK_SIZE * fieldCount + field];
  }

  void setField(int slot, int field, long value) {
    int chunkIndex = slot / CHUNK_SIZE;
    if (chunks[chunkIndex] == null) {
      chunks[chunkIndex] = new long[CHUNK_SIZE * fieldCount];
    } else if (sharedChunks.get(chunkIndex)) {
      chunks[chunkIndex] = chunks[chunkIndex].clone();
      sharedChunks.clear(chunkIndex);
    }
    chunks[chunkIndex][slot % CHUNK_SIZE * fieldCount + field] = value;
  }

  /** Returns the slot of the new entry. The caller must set all its other fields. */
  int addEntry(long identity) {
    int slot = (int) (addedCount % CAPACITY);
    if (addedCount >= CAPACITY) {
      if (isNewest(slot)) {
        unlinkIdentity(getField(slot, IDENTITY_FIELD));
      }
    } else if (slot == nextSlots.length) {
      growIndex();
    }
    addedCount++;
    setField(slot, IDENTITY_FIELD, identity);
    linkSlot(slot);
    return slot;
  }

  private int getBucket(long identity) {
    return (int) identity & (firstSlots.length - 1);
  }

  private void linkSlot(int slot) {
    long identity = getField(slot, IDENTITY_FIELD);
    unlinkIdentity(identity);
    nextSlots[slot] = firstSlots[getBucket(identity)];
    firstSlots[getBucket(identity)] = slot;
  }

  private void unlinkIdentity(long identity) {
    int slot = findSlot(identity);
    if (slot == NO_SLOT) {
      return;
    }
    int previousSlot = firstSlots[getBucket(identity)];
    if (previousSlot == slot) {
      firstSlots[getBucket(identity)] = nextSlots[slot];
      return;
    }
    while (nextSlots[previousSlot] != slot) {
      previousSlot = nextSlots[previousSlot];
    }
    nextSlots[previousSlot] = nextSlots[slot];
  }

  /** The ring has not wrapped yet, so its slots are in the order of their entries. */
  private void growIndex() {
    nextSlots = new int[2 * nextSlots.length];
    firstSlots = new int[nextSlots.length];
    Arrays.fill(firstSlots, NO_SLOT);
    for (int slot = 0; slot < getSize(); slot++) {
      linkSlot(slot);
    }
  }

  /** Returns a copy for any thread. It supports only {@link #writeTo} and {@link #getSize}. */
  HistoryRing copyForSnapshot() {
    HistoryRing copy = new HistoryRing(fieldCount);
    copy.chunks = chunks.clone();
    copy.addedCount = addedCount;
    sharedChunks.set(0, Math.ceilDiv(getSize(), CHUNK_SIZE));
    return copy;
  }

  /** Writes the fields of all entries, oldest first. */
  void writeTo(DataOutputStream output) throws IOException {
    for (long index = addedCount - getSize(); index < addedCount; index++) {
      for (int field = 0; field < fieldCount; field++) {
        output.writeLong(getField((int) (index % CAPACITY), field));
      }
    }
  }
}
