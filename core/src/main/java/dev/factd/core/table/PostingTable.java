package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted multiset of non-negative longs, compressed and off the Java heap. A change only appends
 * to the buffer of one {@link PostingBlock}, so it reads no value. One thread uses an instance. See
 * journal/election-scan.md.
 */
public final class PostingTable {
  /** The cursor after the last page. */
  public static final long END = -1;

  private static final int MAX_BLOCK_SIZE = 2048;
  private static final int MAX_BUFFERED_COUNT = 192;
  private static final int MIN_RELEASED_BYTES = 64 << 10;

  // Block i has the values from lowerBounds[i] to before the next bound.
  private final LongArrayList lowerBounds = LongArrayList.of(0);
  private final List<PostingBlock> blocks = new ArrayList<>();
  private final LongArrayList values = new LongArrayList();
  private final LongArrayList words = new LongArrayList();
  private ChunkPool pool = new ChunkPool();

  // A compaction moves the blocks out of this pool, in the order of their values.
  private @Nullable ChunkPool previousPool;
  private long compactionCursor;

  public PostingTable() {
    blocks.add(new PostingBlock(pool, values.elements(), 0, 0));
  }

  /** Exact on the writer thread, otherwise recent. */
  public long getMemoryBytes() {
    ChunkPool previous = previousPool;
    return pool.getMemoryBytes() + (previous == null ? 0 : previous.getMemoryBytes());
  }

  public void add(long value) {
    appendWord(value, value);
  }

  /** Removes one occurrence of {@code value}, which must have one. */
  public void remove(long value) {
    appendWord(value, ~value);
  }

  /**
   * Adds the first values in {@code [cursor, last]} to {@code output}, in any order, and with some
   * that were removed. Returns the next cursor, which stays valid through changes, or {@link #END}.
   */
  public long collectPage(long cursor, long last, LongList output) {
    int index = findBlock(cursor);
    if (blocks.get(index).isBufferCostly()) {
      rewriteBlock(index);
      index = findBlock(cursor);
    }
    blocks.get(index).collectRange(cursor, last, output);
    long next = getUpperBound(index);
    return next <= last ? next : END;
  }

  /** Takes one step toward releasing the memory of removed values. Returns false if none is due. */
  public boolean compact() {
    if (previousPool == null) {
      if (pool.getFreeBytes() < Math.max(MIN_RELEASED_BYTES, pool.getMemoryBytes() / 3)) {
        return false;
      }
      previousPool = pool;
      pool = new ChunkPool();
      compactionCursor = 0;
    }
    int index = findBlock(compactionCursor);
    long next = getUpperBound(index);
    rewriteBlock(index);
    if (next == END) {
      previousPool = null;
    }
    compactionCursor = next;
    return true;
  }

  private void appendWord(long value, long word) {
    int index = findBlock(value);
    PostingBlock block = blocks.get(index);
    block.appendWord(word);
    if (block.getBufferedCount() >= MAX_BUFFERED_COUNT) {
      rewriteBlock(index);
    }
  }

  private int findBlock(long value) {
    int index = Arrays.binarySearch(lowerBounds.elements(), 0, lowerBounds.size(), value);
    return index >= 0 ? index : ~index - 1;
  }

  private long getUpperBound(int index) {
    return index + 1 < blocks.size() ? lowerBounds.getLong(index + 1) : END;
  }

  /** Merges the buffer into the values. A small block absorbs the next, and a large one splits. */
  private void rewriteBlock(int index) {
    values.clear();
    blocks.get(index).drainTo(values, words);
    if (values.size() < MAX_BLOCK_SIZE / 8 && index + 1 < blocks.size()) {
      lowerBounds.removeLong(index + 1);
      blocks.remove(index + 1).drainTo(values, words);
    }
    int end = values.size();
    if (end > MAX_BLOCK_SIZE) {
      // Equal values stay in one block.
      end /= 2;
      while (end < values.size() && values.getLong(end) == values.getLong(end - 1)) {
        end++;
      }
    }
    blocks.set(index, new PostingBlock(pool, values.elements(), 0, end));
    if (end < values.size()) {
      lowerBounds.add(index + 1, values.getLong(end));
      blocks.add(index + 1, new PostingBlock(pool, values.elements(), end, values.size()));
    }
  }
}
