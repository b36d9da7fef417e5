package dev.factd.core.table;

import static dev.factd.core.table.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;

/**
 * An append-only multimap from hashed ints to ints, off the Java heap. An insertion reads no
 * posting, so it waits for no cache miss, and the table grows by splitting one bucket at a time
 * (linear hashing). One thread uses it.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
public final class PostingTable {
  private static final int POSTINGS_PER_BUCKET = 192;
  // A chunk is aligned to its size. It holds the address of the bucket's previous chunk, or 0, and
  // then postings.
  private static final int CHUNK_BYTES = 512;
  private static final int MAX_CHUNKS_PER_ALLOCATION = 16_384;

  private final Arena arena = Arena.ofAuto();
  private final LongArrayList freeChunks = new LongArrayList();
  // By bucket: the address after its last posting, or 0.
  private final LongArrayList ends = new LongArrayList();
  private long size;
  private long memoryBytes;

  public PostingTable(long expectedSize) {
    ends.size((int) (expectedSize / POSTINGS_PER_BUCKET) + 1);
  }

  public long getSize() {
    return size;
  }

  /** Exact on the writer thread, otherwise recent. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  public void add(int key, int value) {
    if (++size > (long) POSTINGS_PER_BUCKET * ends.size()) {
      splitBucket();
    }
    appendPosting((long) key << 32 | Integer.toUnsignedLong(value));
  }

  /** Adds the values of {@code key} to {@code output}. */
  public void collectValues(int key, IntList output) {
    for (long end = ends.getLong(getBucket(key)); end != 0; end = getPreviousEnd(end)) {
      for (long address = getChunk(end) + Long.BYTES; address < end; address += Long.BYTES) {
        long posting = ALL.get(JAVA_LONG, address);
        if ((int) (posting >>> 32) == key) {
          output.add((int) posting);
        }
      }
    }
    Reference.reachabilityFence(arena);
  }

  private void appendPosting(long posting) {
    int bucket = getBucket((int) (posting >>> 32));
    long end = ends.getLong(bucket);
    if (end % CHUNK_BYTES == 0) {
      long chunk = takeChunk();
      ALL.set(JAVA_LONG, chunk, end == 0 ? 0 : getChunk(end));
      end = chunk + Long.BYTES;
    }
    ALL.set(JAVA_LONG, end, posting);
    ends.set(bucket, end + Long.BYTES);
    Reference.reachabilityFence(arena);
  }

  private void splitBucket() {
    long end = ends.set(ends.size() - Integer.highestOneBit(ends.size()), 0);
    ends.add(0);
    for (; end != 0; end = getPreviousEnd(end)) {
      for (long address = getChunk(end) + Long.BYTES; address < end; address += Long.BYTES) {
        appendPosting(ALL.get(JAVA_LONG, address));
      }
      // Nothing takes the chunk before the loop has read its link.
      freeChunks.push(getChunk(end));
    }
  }

  private int getBucket(int key) {
    int splitBit = Integer.highestOneBit(ends.size());
    int bucket = key & (2 * splitBit - 1);
    return bucket < ends.size() ? bucket : bucket - splitBit;
  }

  private long takeChunk() {
    if (freeChunks.isEmpty()) {
      int count = Math.clamp(ends.size() / 2, 1, MAX_CHUNKS_PER_ALLOCATION);
      long block = arena.allocate((long) count * CHUNK_BYTES, CHUNK_BYTES).address();
      memoryBytes += (long) count * CHUNK_BYTES;
      for (int index = count - 1; index >= 0; index--) {
        freeChunks.push(block + (long) index * CHUNK_BYTES);
      }
    }
    return freeChunks.popLong();
  }

  private static long getChunk(long end) {
    return (end - 1) & -CHUNK_BYTES;
  }

  private static long getPreviousEnd(long end) {
    long previousChunk = ALL.get(JAVA_LONG, getChunk(end));
    return previousChunk == 0 ? 0 : previousChunk + CHUNK_BYTES;
  }
}
