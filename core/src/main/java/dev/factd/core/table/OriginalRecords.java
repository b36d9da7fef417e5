package dev.factd.core.table;

import dev.factd.consensus.SnapshotAbandonedException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The records of one snapshot that have changed before it has written them. Each is an array on the
 * heap, or stays in its off-heap cell. The table's writer adds them, and the snapshot's thread
 * takes them. Thread-safe.
 */
final class OriginalRecords {
  // An Original, its slot in the queue, and the header of its array.
  private static final int ENTRY_BYTES = 64;

  /** {@code array} is null while the record is in the cell of {@code handle}, without its stamp. */
  @SuppressWarnings("ArrayRecordComponent") // Originals are never compared.
  record Original(long hash, long stamp, long handle, byte @Nullable [] array) {
    long getHeapBytes() {
      return ENTRY_BYTES + (array == null ? 0L : array.length);
    }
  }

  private final RecordHeap heap;
  private final SnapshotBudget budget;
  private final int stampBytes;
  private final Queue<Original> queue = new ArrayDeque<>();
  private long heapBytes;
  private long offHeapBytes;
  private boolean isDiscarded;

  OriginalRecords(RecordHeap heap, SnapshotBudget budget, int stampBytes) {
    this.heap = heap;
    this.budget = budget;
    this.stampBytes = stampBytes;
  }

  synchronized MemorySize getSize() {
    return new MemorySize(heapBytes, offHeapBytes);
  }

  /** This object then owns the original's cell. */
  synchronized void add(Original original) {
    addSize(original, 1);
    if (isDiscarded) {
      releaseOriginal(original);
    } else {
      queue.add(original);
    }
  }

  /** Removes the oldest original, and returns it with an array. Returns null if there is none. */
  synchronized @Nullable Original takeNext() throws SnapshotAbandonedException {
    if (isDiscarded) {
      throw new SnapshotAbandonedException();
    }
    Original original = queue.poll();
    if (original == null) {
      return null;
    }
    byte[] array = original.array();
    if (array == null) {
      array = new byte[stampBytes + RecordHeap.getLength(original.handle())];
      if (stampBytes > 0) {
        ByteWriter.LONGS.set(array, 0, original.stamp());
      }
      heap.copyCell(original.handle(), array, stampBytes);
    }
    releaseOriginal(original);
    return new Original(original.hash(), 0, 0, array);
  }

  synchronized void discardAll() {
    isDiscarded = true;
    queue.forEach(this::releaseOriginal);
    queue.clear();
  }

  private void releaseOriginal(Original original) {
    addSize(original, -1);
    if (original.array() == null) {
      heap.releaseRetainedCell(original.handle());
    }
  }

  private void addSize(Original original, int sign) {
    heapBytes += sign * original.getHeapBytes();
    offHeapBytes += (long) sign * RecordHeap.getLength(original.handle());
    budget.addHeapBytes(sign * original.getHeapBytes());
  }
}
