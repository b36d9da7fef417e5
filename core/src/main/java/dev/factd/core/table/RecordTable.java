package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A map from key hashes to non-empty byte arrays, with one writer thread and concurrent readers.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
public final class RecordTable {
  /** A larger record is stored on the Java heap. */
  public static final int MAX_OFF_HEAP_RECORD_BYTES = RecordHeap.MAX_CELL_BYTES;

  private static final byte[] ABSENT = new byte[0];

  private final LongTable handles;
  private final RecordHeap heap = new RecordHeap();

  // Held while a record is freed or overwritten, which invalidates reads that may have seen its
  // handle.
  private final StampedLock freeLock = new StampedLock();

  private final List<Snapshot> openSnapshots = new CopyOnWriteArrayList<>();

  /** Receives the records of a snapshot. A record may repeat. */
  public interface RecordConsumer {
    void acceptRecord(long hash, byte[] record);
  }

  public RecordTable(int expectedSize) {
    handles = new LongTable(expectedSize);
  }

  public int getSize() {
    return handles.getSize();
  }

  public long getMemoryBytes() {
    return handles.getMemoryBytes() + heap.getMemoryBytes();
  }

  /**
   * Returns the allocated bytes that hold no record. Exact on the writer thread, otherwise recent.
   */
  public long getReusableBytes() {
    return heap.getReusableBytes();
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
    Arrays.setAll(batch, index -> handles.get(batch[index]));
    RecordHeap.prefetch(batch, batch.length);
    Reference.reachabilityFence(this);
  }

  /** Like the instance method, with a table for each hash. It overwrites {@code hashes}. */
  public static void prefetchAll(RecordTable[] tables, long[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      tables[index].prefetchSlot(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      hashes[index] = tables[index].handles.get(hashes[index]);
    }
    RecordHeap.prefetch(hashes, count);
    Reference.reachabilityFence(tables);
  }

  private byte @Nullable [] load(long hash) {
    long handle = handles.get(hash);
    return handle == 0 ? null : heap.load(handle);
  }

  public void put(long hash, byte[] record) {
    put(hash, record, 0, record.length);
  }

  public void put(long hash, byte[] source, int offset, int length) {
    preserveOriginal(hash);
    long handle = handles.get(hash);
    if (RecordHeap.fitsCell(handle, length)) {
      long stamp = freeLock.writeLock();
      handles.put(hash, heap.overwrite(handle, source, offset, length));
      freeLock.unlockWrite(stamp);
    } else {
      free(handles.put(hash, heap.store(source, offset, length)));
    }
  }

  public void remove(long hash) {
    preserveOriginal(hash);
    free(handles.remove(hash));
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

  public LongList collectAll() {
    LongList hashes = new LongArrayList();
    handles.collectRange(0, LongTable.TAG_LIMIT, hashes);
    return hashes;
  }

  private void free(long handle) {
    if (handle != 0) {
      long stamp = freeLock.writeLock();
      heap.free(handle);
      freeLock.unlockWrite(stamp);
    }
  }

  private void preserveOriginal(long hash) {
    if (openSnapshots.isEmpty()) {
      return;
    }
    for (Snapshot snapshot : openSnapshots) {
      if (!snapshot.preserved.containsKey(hash)) {
        byte[] record = load(hash);
        snapshot.preserved.put(hash, record == null ? ABSENT : record);
      }
    }
  }

  /** Captures the current records in constant time. Call it on the writer thread. */
  public Snapshot captureSnapshot() {
    Snapshot snapshot = new Snapshot();
    openSnapshots.add(snapshot);
    return snapshot;
  }

  /** Reads the records that {@link Snapshot#writeTo} wrote. */
  public static void readRecords(DataInputStream input, RecordConsumer consumer)
      throws IOException {
    for (long hash = input.readLong(); hash != 0; hash = input.readLong()) {
      consumer.acceptRecord(hash, input.readNBytes(input.readInt()));
    }
  }

  /** The records at one moment. Another thread may write them while the table changes. */
  public final class Snapshot {
    // The original record of each hash that has changed since the capture.
    private final Map<Long, byte[]> preserved = new ConcurrentHashMap<>();
    private final int size = getSize();

    private Snapshot() {}

    /** Records come in table order, so a reader must create its table with this size. */
    public int getRecordCount() {
      return size;
    }

    public void writeTo(DataOutputStream output) throws IOException {
      LongList page = new LongArrayList();
      long cursor = 0;
      do {
        page.clear();
        cursor = collectPage(cursor, 256, page);
        prefetchAll(page);
        for (int index = 0; index < page.size(); index++) {
          long hash = page.getLong(index);
          byte[] record = get(hash);
          if (record != null && !preserved.containsKey(hash)) {
            writeRecord(output, hash, record);
          }
        }
      } while (cursor != 0);
      for (Map.Entry<Long, byte[]> original : preserved.entrySet()) {
        if (original.getValue().length > 0) {
          writeRecord(output, original.getKey(), original.getValue());
        }
      }
      output.writeLong(0);
    }

    public void close() {
      openSnapshots.remove(this);
    }

    private static void writeRecord(DataOutputStream output, long hash, byte[] record)
        throws IOException {
      output.writeLong(hash);
      output.writeInt(record.length);
      output.write(record);
    }
  }
}
