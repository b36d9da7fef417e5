package dev.factd.core.table;

import dev.factd.consensus.SnapshotAbandonedException;
import dev.factd.core.table.OriginalRecords.Original;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A map from key hashes to non-empty byte arrays, with one writer thread and concurrent readers.
 *
 * <p>In a <em>stamped</em> table, each record starts with a long, its stamp, and has at least one
 * more byte. The stamp is in the slot, so {@link #getStamp} costs one cache miss.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
public final class RecordTable {
  private static final int COMPACTION_PAGE_SIZE = 1024;
  private static final int MIN_VISIT_COUNT = 64;
  // Readers wait for this many copies at most.
  private static final int PUT_GROUP_SIZE = 16;
  // More than a change retains, so that the next changes reuse the cells of written originals.
  private static final int FREED_CELLS_PER_CHANGE = 2;

  private final LongTable handles;
  private final int stampBytes;
  private final RecordHeap heap = new RecordHeap();

  // Held while a record is freed or overwritten, which invalidates reads that may have seen its
  // handle.
  private final StampedLock freeLock = new StampedLock();

  private final List<Snapshot> openSnapshots = new CopyOnWriteArrayList<>();
  private long compactionCursor;
  // The bytes that puts have stored in new cells since the last check for pages to drain.
  private long storedBytes;
  // The records that the next put must visit, so that a scan ends within each drain interval.
  private double dueVisitCount;

  /** Receives the records of a snapshot. A record may repeat. */
  public interface RecordConsumer {
    void acceptRecord(long hash, byte[] record);
  }

  /** Like {@link RecordConsumer}, for a record at the start of a buffer that will be reused. */
  public interface BufferConsumer {
    void acceptRecord(long hash, byte[] buffer, int length);
  }

  public RecordTable(int expectedSize) {
    this(new LongTable(expectedSize), 0);
  }

  private RecordTable(LongTable handles, int stampBytes) {
    this.handles = handles;
    this.stampBytes = stampBytes;
  }

  public static RecordTable createStamped(int expectedSize) {
    return createStamped(expectedSize, Runnable::run);
  }

  /** {@code allocator} may run the allocations of a large table in parallel. */
  public static RecordTable createStamped(int expectedSize, Executor allocator) {
    return new RecordTable(new LongTable(expectedSize, true, allocator), Long.BYTES);
  }

  /** See {@link RecordHeap#setAllocator}. */
  public void setAllocator(@Nullable Executor allocator) {
    heap.setAllocator(allocator);
  }

  /** Returns a table that keeps no record reachable. Nothing may read or change a record of it. */
  public RecordTable shareSlots() {
    return new RecordTable(handles, stampBytes);
  }

  /** Returns 0 if {@code hash} is absent. Requires a stamped table. */
  public long getStamp(long hash) {
    return handles.getStamp(hash);
  }

  public int getSize() {
    return handles.getSize();
  }

  /** Returns the allocated memory. Exact on the writer thread, otherwise recent. */
  public MemorySize getMemorySize() {
    return heap.getMemorySize().plus(MemorySize.ofOffHeap(handles.getMemoryBytes()));
  }

  /** Returns the memory of the records, without free cells and slots. */
  public MemorySize getLiveSize() {
    return heap.getLiveSize();
  }

  /**
   * A tight table is compacted at a quarter of the usual free space, which costs more copying. Any
   * thread may call this.
   */
  public void setTight(boolean isTight) {
    heap.setTight(isTight);
  }

  /** Whether {@link #compact} has work. Exact on the writer thread, otherwise recent. */
  public boolean needsCompaction() {
    return heap.hasReleasedCells() || heap.isEvacuating() || heap.isFragmented();
  }

  /**
   * Takes one step, over about {@code count} records, toward releasing the memory of those that
   * were removed. Call it on the writer thread.
   */
  public void compact(int count) {
    heap.freeReleasedCells(count);
    if (!heap.isEvacuating() && heap.isFragmented()) {
      heap.startEvacuation();
    }
    relocateRecords(count);
  }

  /**
   * Call before a put. It bounds the free cells at any rate of writes, also in the replay of a log,
   * where nothing calls {@link #compact}.
   */
  private void reclaimCellsIfDue() {
    if (dueVisitCount >= MIN_VISIT_COUNT) {
      int count = (int) Math.min(dueVisitCount, getSize());
      dueVisitCount = 0;
      relocateRecords(count);
    }
    if (storedBytes >= heap.getDrainIntervalBytes()) {
      storedBytes = 0;
      heap.startDrainingIfDue();
    }
  }

  private void recordStoredCell(int length) {
    if (length <= RecordHeap.MAX_CELL_BYTES) {
      storedBytes += length;
      if (heap.isDraining()) {
        dueVisitCount += (double) getSize() * length / heap.getDrainIntervalBytes();
      }
    }
  }

  private void relocateRecords(int count) {
    LongList page = new LongArrayList();
    for (int remaining = count;
        remaining > 0 && heap.isEvacuating();
        remaining -= COMPACTION_PAGE_SIZE) {
      page.clear();
      compactionCursor =
          handles.collectPageByValue(
              compactionCursor,
              Math.min(remaining, COMPACTION_PAGE_SIZE),
              heap::mayNeedRelocation,
              page);
      page.removeIf((long hash) -> !heap.needsRelocation(handles.get(hash)));
      prefetchAll(page);
      for (int index = 0; index < page.size(); index++) {
        byte[] record = Objects.requireNonNull(load(page.getLong(index)));
        long hash = page.getLong(index);
        replaceRecord(hash, handles.get(hash), false, record, 0, record.length);
      }
      if (compactionCursor == 0) {
        return;
      }
    }
  }

  /**
   * Returns the memory that the record of {@code hash} adds if it gets {@code byteCount} longer.
   */
  public MemorySize computeGrowth(long hash, int byteCount) {
    long handle = handles.get(hash);
    if (handle <= 0) {
      return MemorySize.ZERO;
    }
    int length = RecordHeap.getLength(handle);
    return stampBytes + length + byteCount > RecordHeap.MAX_CELL_BYTES
        ? MemorySize.ofRecord(stampBytes + length + byteCount)
        : MemorySize.ofOffHeap(
            RecordHeap.getCellBytes(length + byteCount) - RecordHeap.getCellBytes(length));
  }

  public boolean contains(long hash) {
    return handles.get(hash) != 0;
  }

  /** The caller must not modify the result. */
  public byte @Nullable [] get(long hash) {
    long stamp = freeLock.tryOptimisticRead();
    byte[] record = load(hash);
    if (freeLock.validate(stamp)) {
      return record;
    }
    stamp = freeLock.readLock();
    try {
      return load(hash);
    } finally {
      freeLock.unlockRead(stamp);
    }
  }

  /**
   * Copies a record to the start of {@code destination} and returns its length, or 0 if it is
   * absent. A result above the length of {@code destination} means that nothing was copied.
   */
  public int read(long hash, byte[] destination) {
    long stamp = freeLock.tryOptimisticRead();
    int length = load(hash, destination);
    if (freeLock.validate(stamp)) {
      return length;
    }
    stamp = freeLock.readLock();
    try {
      return load(hash, destination);
    } finally {
      freeLock.unlockRead(stamp);
    }
  }

  private int load(long hash, byte[] destination) {
    Object pin = NativeMemory.pinMemory();
    long handle = handles.get(hash);
    int length =
        handle == 0
            ? 0
            : handle < 0 ? Integer.MAX_VALUE : stampBytes + RecordHeap.getLength(handle);
    if (handle > 0 && length <= destination.length) {
      copyRecord(hash, handle, destination);
    }
    Reference.reachabilityFence(pin);
    return length;
  }

  /** See {@link LongTable#prefetch}. */
  public void prefetchSlot(long hash) {
    handles.prefetch(hash);
  }

  /** Starts to load the records of a batch that fits in the cache. */
  public void prefetchAll(LongList hashes) {
    long[] batch = hashes.toLongArray();
    for (long hash : batch) {
      prefetchSlot(hash);
    }
    Object pin = NativeMemory.pinMemory();
    Arrays.setAll(batch, index -> handles.get(batch[index]));
    RecordHeap.prefetch(batch, batch.length);
    Reference.reachabilityFence(pin);
    Reference.reachabilityFence(this);
  }

  /** Like the instance method, with a table for each hash. It overwrites {@code hashes}. */
  public static void prefetchAll(RecordTable[] tables, long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      tables[index].prefetchSlot(hashes[index]);
    }
    Object pin = NativeMemory.pinMemory();
    for (int index = 0; index < count; index++) {
      hashes[index] = tables[index].handles.get(hashes[index]);
    }
    RecordHeap.prefetch(hashes, count);
    Reference.reachabilityFence(pin);
    Reference.reachabilityFence(tables);
  }

  private byte @Nullable [] load(long hash) {
    Object pin = NativeMemory.pinMemory();
    long handle = handles.get(hash);
    byte[] record = handle < 0 ? heap.getLargeArray(handle) : null;
    if (handle > 0) {
      record = new byte[stampBytes + RecordHeap.getLength(handle)];
      copyRecord(hash, handle, record);
    }
    Reference.reachabilityFence(pin);
    return record;
  }

  private void copyRecord(long hash, long handle, byte[] destination) {
    if (stampBytes > 0) {
      ByteWriter.LONGS.set(destination, 0, handles.getStamp(hash));
    }
    heap.copyCell(handle, destination, stampBytes);
  }

  public void put(long hash, byte[] record) {
    put(hash, record, 0, record.length);
  }

  public void put(long hash, byte[] source, int offset, int length) {
    reclaimCellsIfDue();
    boolean isRetained = preserveOriginal(hash, length);
    long handle = handles.get(hash);
    if (!isRetained && shouldReuseCell(handle, length)) {
      long lockStamp = freeLock.writeLock();
      overwriteRecord(hash, handle, source, offset, length);
      freeLock.unlockWrite(lockStamp);
    } else {
      replaceRecord(hash, handle, isRetained, source, offset, length);
      recordStoredCell(length);
    }
  }

  /**
   * Puts the consecutive records of {@code source}, which end at {@code endOffsets}. Their {@code
   * hashes} must differ. A lock waits for all earlier stores, so a group of records shares one, and
   * their cache misses overlap.
   */
  public void putAll(LongArrayList hashes, byte[] source, IntArrayList endOffsets) {
    long[] reusedHandles = new long[Math.min(hashes.size(), PUT_GROUP_SIZE)];
    for (int start = 0; start < hashes.size(); start += PUT_GROUP_SIZE) {
      int end = Math.min(hashes.size(), start + PUT_GROUP_SIZE);
      int startOffset = start == 0 ? 0 : endOffsets.getInt(start - 1);
      boolean hasReusedCell = false;
      reclaimCellsIfDue();
      for (int index = start, offset = startOffset;
          index < end;
          offset = endOffsets.getInt(index++)) {
        long hash = hashes.getLong(index);
        int length = endOffsets.getInt(index) - offset;
        boolean isRetained = preserveOriginal(hash, length);
        long handle = handles.get(hash);
        if (!isRetained && shouldReuseCell(handle, length)) {
          hasReusedCell = true;
          reusedHandles[index - start] = handle;
        } else {
          reusedHandles[index - start] = 0;
          replaceRecord(hash, handle, isRetained, source, offset, length);
          recordStoredCell(length);
        }
      }
      if (hasReusedCell) {
        long lockStamp = freeLock.writeLock();
        for (int index = start, offset = startOffset;
            index < end;
            offset = endOffsets.getInt(index++)) {
          if (reusedHandles[index - start] != 0) {
            overwriteRecord(
                hashes.getLong(index),
                reusedHandles[index - start],
                source,
                offset,
                endOffsets.getInt(index) - offset);
          }
        }
        freeLock.unlockWrite(lockStamp);
      }
    }
  }

  private boolean shouldReuseCell(long handle, int length) {
    return length <= RecordHeap.MAX_CELL_BYTES && heap.shouldReuseCell(handle, length - stampBytes);
  }

  /** Requires the write lock. */
  private void overwriteRecord(long hash, long handle, byte[] source, int offset, int length) {
    long newHandle = heap.overwrite(handle, source, offset + stampBytes, length - stampBytes);
    if (newHandle != handle || stampBytes > 0) {
      handles.put(hash, newHandle, readStamp(source, offset));
    }
  }

  /**
   * Like {@link #put}, but with one search of the slots. Requires that the table has no reader and
   * no open snapshot.
   */
  public void putUnshared(long hash, byte[] source, int length) {
    long previousHandle = handles.put(hash, storeRecord(source, 0, length), readStamp(source, 0));
    if (previousHandle != 0) {
      heap.free(previousHandle);
    }
  }

  private long storeRecord(byte[] source, int offset, int length) {
    // A large array keeps its stamp, so that a read need not copy it.
    int skippedBytes = length > RecordHeap.MAX_CELL_BYTES ? 0 : stampBytes;
    return heap.store(source, offset + skippedBytes, length - skippedBytes);
  }

  private long readStamp(byte[] source, int offset) {
    return stampBytes == 0 ? 0 : ByteReader.readLongAt(source, offset);
  }

  /**
   * Stores a record in new memory. {@code handle} is that of the previous one, or 0. If {@code
   * isRetained}, a snapshot owns that cell.
   */
  private void replaceRecord(
      long hash, long handle, boolean isRetained, byte[] source, int offset, int length) {
    long newHandle = storeRecord(source, offset, length);
    long lockStamp = handle == 0 ? 0 : freeLock.writeLock();
    handles.put(hash, newHandle, readStamp(source, offset));
    if (handle != 0) {
      removeCell(handle, isRetained);
      freeLock.unlockWrite(lockStamp);
    }
  }

  private void removeCell(long handle, boolean isRetained) {
    if (isRetained) {
      heap.retainCell(handle);
    } else {
      heap.free(handle);
    }
  }

  public void remove(long hash) {
    boolean isRetained = preserveOriginal(hash, 0);
    if (contains(hash)) {
      long lockStamp = freeLock.writeLock();
      removeCell(handles.remove(hash), isRetained);
      freeLock.unlockWrite(lockStamp);
    }
  }

  /** Adds the hashes with this {@link KeyHash#getTag tag} to {@code output}. */
  public void collectByTag(int tag, LongList output) {
    long unsignedTag = Integer.toUnsignedLong(tag);
    handles.collectRange(unsignedTag, unsignedTag + 1, output);
  }

  /** See {@link LongTable#collectPage}. */
  public long collectPage(long cursor, int count, LongList output) {
    return handles.collectPage(cursor, count, output);
  }

  /** Like {@link #collectPage}, without the hashes whose stamps are below {@code minStamp}. */
  public long collectStampedPage(long cursor, int count, long minStamp, LongList output) {
    return handles.collectPage(cursor, count, minStamp, output);
  }

  public LongList collectAll() {
    LongList hashes = new LongArrayList();
    handles.collectRange(0, LongTable.TAG_LIMIT, hashes);
    return hashes;
  }

  /**
   * Call before a record is replaced by one of {@code newLength} bytes, or 0 for a removal. Returns
   * whether a snapshot has taken its cell.
   */
  private boolean preserveOriginal(long hash, int newLength) {
    if (openSnapshots.isEmpty()) {
      return false;
    }
    heap.freeReleasedCells(FREED_CELLS_PER_CHANGE);
    boolean isRetained = false;
    for (Snapshot snapshot : openSnapshots) {
      isRetained |= snapshot.addOriginal(hash, newLength, !isRetained);
    }
    return isRetained;
  }

  /** Like {@link #captureSnapshot(SnapshotBudget)}, without a limit. */
  public Snapshot captureSnapshot() {
    return captureSnapshot(new SnapshotBudget());
  }

  /** Captures the current records in constant time. Call it on the writer thread. */
  public Snapshot captureSnapshot(SnapshotBudget budget) {
    Snapshot snapshot = new Snapshot(budget);
    openSnapshots.add(snapshot);
    return snapshot;
  }

  /** Reads the records that {@link Snapshot#writeTo} wrote. */
  public static void readRecords(DataInputStream input, RecordConsumer consumer)
      throws IOException {
    readRecords(
        input,
        (hash, buffer, length) -> consumer.acceptRecord(hash, Arrays.copyOf(buffer, length)));
  }

  /** Reads the records that {@link Snapshot#writeTo} wrote, and allocates only for large ones. */
  public static void readRecords(DataInputStream input, BufferConsumer consumer)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(RecordHeap.MAX_CELL_BYTES + Long.BYTES);
    for (long hash = input.readLong(); hash != 0; ) {
      int length = input.readInt();
      if (length > 0 && length <= RecordHeap.MAX_CELL_BYTES) {
        // The next hash, or the final 0, comes with the same call.
        input.readFully(buffer.array(), 0, length + Long.BYTES);
        consumer.acceptRecord(hash, buffer.array(), length);
        hash = buffer.getLong(length);
      } else {
        byte[] record = input.readNBytes(length);
        if (length == 0 || record.length < length) {
          throw new EOFException("a record has " + record.length + " of " + length + " bytes");
        }
        consumer.acceptRecord(hash, record, length);
        hash = input.readLong();
      }
    }
  }

  /**
   * The records at one moment. Another thread may write them while the table changes. A snapshot
   * whose original records exceed its budget is abandoned.
   */
  public final class Snapshot {
    private static final int BUFFER_BYTES = 64 << 10;
    // An index up to this size may grow on a full node, whose snapshots must still end.
    private static final int MAX_UNCHECKED_INDEX_BYTES = 1 << 20;

    private final SnapshotBudget budget;
    // The hashes that changed before they were written, and their unwritten original records.
    // The hashes are mixed again, because most have high tags.
    private final LongTable changedHashes = new LongTable(0);
    private final OriginalRecords originals;
    // The tags below it have been written.
    private volatile long writtenCursor;
    private final int size = getSize();

    private Snapshot(SnapshotBudget budget) {
      this.budget = budget;
      originals = new OriginalRecords(heap, budget, stampBytes);
    }

    /** Returns whether this snapshot has taken the record's cell. See {@link #preserveOriginal}. */
    private boolean addOriginal(long hash, int newLength, boolean canTakeCell) {
      if (hash >>> 32 < writtenCursor || changedHashes.get(HashCommon.mix(hash)) != 0) {
        return false;
      }
      long handle = handles.get(hash);
      boolean prefersCell = handle > 0 && !budget.shouldPreferHeap();
      boolean takesCell =
          prefersCell
              && canTakeCell
              // A removal or a tombstone adds less memory than a copy of the original would.
              && (newLength <= RecordHeap.getLength(handle) / 8
                  || budget.tryAcquireOffHeap(newLength));
      if (takesCell) {
        originals.add(createCellOriginal(hash, handle));
      } else if (handle != 0) {
        byte[] record = Objects.requireNonNull(load(hash));
        if (prefersCell && !canTakeCell && budget.tryAcquireOffHeap(record.length)) {
          long copyHandle = storeRecord(record, 0, record.length);
          heap.retainCell(copyHandle);
          originals.add(createCellOriginal(hash, copyHandle));
        } else {
          originals.add(new Original(hash, 0, 0, record));
        }
      }
      // After the original, which the snapshot's thread then finds if it skips the record.
      changedHashes.put(HashCommon.mix(hash), 1);
      if ((handle != 0 && budget.isHeapExceeded())
          || (budget.isOffHeapExhausted()
              && changedHashes.getMemoryBytes() > MAX_UNCHECKED_INDEX_BYTES)) {
        close();
      }
      return takesCell;
    }

    private Original createCellOriginal(long hash, long handle) {
      return new Original(hash, stampBytes == 0 ? 0 : getStamp(hash), handle, null);
    }

    /** Records come in table order, so a reader must create its table with this size. */
    public int getRecordCount() {
      return size;
    }

    /** Returns the memory of the original records that wait for {@link #writeTo}. */
    public MemorySize getRetainedSize() {
      return originals.getSize();
    }

    /** Throws {@link SnapshotAbandonedException}, after which {@code output} is invalid. */
    public void writeTo(DataOutputStream output) throws IOException {
      LongList page = new LongArrayList();
      byte[] cell = new byte[RecordHeap.MAX_CELL_BYTES];
      // Small records go to the stream together, since each call takes its lock.
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      long cursor = 0;
      do {
        page.clear();
        cursor = collectPage(cursor, 256, page);
        prefetchAll(page);
        for (int index = 0; index < page.size(); index++) {
          long hash = page.getLong(index);
          int length = read(hash, cell);
          byte[] largeRecord = length > cell.length ? get(hash) : null;
          if (length == 0 || changedHashes.get(HashCommon.mix(hash)) != 0) {
            continue;
          }
          if (largeRecord != null) {
            flushBuffer(buffer, output);
            writeRecord(output, hash, largeRecord);
            writeOriginals(output);
          } else {
            if (buffer.remaining() < Long.BYTES + Integer.BYTES + length) {
              flushBuffer(buffer, output);
            }
            buffer.putLong(hash).putInt(length).put(cell, 0, length);
          }
        }
        flushBuffer(buffer, output);
        writtenCursor = cursor == 0 ? LongTable.TAG_LIMIT : cursor;
        writeOriginals(output);
      } while (cursor != 0);
      output.writeLong(0);
    }

    /** This also detects an abandonment, after which changed records may have been written. */
    private void writeOriginals(DataOutputStream output) throws IOException {
      for (Original original; (original = originals.takeNext()) != null; ) {
        writeRecord(output, original.hash(), Objects.requireNonNull(original.array()));
      }
    }

    public void close() {
      // In this order, so that no change goes unrecorded while writeTo can still succeed.
      originals.discardAll();
      openSnapshots.remove(this);
    }

    private static void flushBuffer(ByteBuffer buffer, DataOutputStream output) throws IOException {
      output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
      buffer.clear();
    }

    private static void writeRecord(DataOutputStream output, long hash, byte[] record)
        throws IOException {
      output.writeLong(hash);
      output.writeInt(record.length);
      output.write(record);
    }
  }
}
