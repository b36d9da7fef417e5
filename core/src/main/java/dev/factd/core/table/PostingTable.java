package dev.factd.core.table;

import static dev.factd.core.table.PostingBlock.FRAME_SIZE;

import it.unimi.dsi.fastutil.ints.IntArrays;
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

  // With large blocks, the ends of all buffers stay in the cache. A merge takes about 200 us.
  private static final int MAX_BLOCK_SIZE = 65_536;
  // A merge needs the memory for a second copy of its block, which must be a small part of all.
  private static final int MIN_BLOCK_COUNT = 64;
  private static final int MIN_SPLIT_SIZE = 2048;
  private static final int FRAMES_PER_PAGE = 16;
  private static final int MIN_RELEASED_BYTES = 64 << 10;

  // Block i has the values from lowerBounds[i] to before the next bound.
  private final LongArrayList lowerBounds = LongArrayList.of(0);
  private final List<PostingBlock> blocks = new ArrayList<>();
  private final long[] words = new long[FRAME_SIZE + 1];
  private int[] indexes = {};
  private long size;
  private ChunkPool pool = new ChunkPool();

  // A compaction moves the blocks out of this pool, in the order of their values.
  private @Nullable ChunkPool previousPool;
  private long compactionCursor;

  public PostingTable() {
    blocks.addAll(new PostingMerge(pool, MAX_BLOCK_SIZE).finish());
  }

  /** Exact on the writer thread, otherwise recent. */
  public long getMemoryBytes() {
    ChunkPool previous = previousPool;
    return pool.getMemoryBytes() + (previous == null ? 0 : previous.getMemoryBytes());
  }

  public void add(long value) {
    size++;
    appendWord(value, value);
  }

  /** Like {@link #add} for each value. Their searches overlap. */
  public void addAll(LongArrayList values) {
    long[] bounds = lowerBounds.elements();
    long[] elements = values.elements();
    int valueCount = values.size();
    indexes = IntArrays.grow(indexes, valueCount);
    int[] found = indexes;
    Arrays.fill(found, 0, valueCount, 0);
    for (int count = lowerBounds.size(); count > 1; count -= count >>> 1) {
      for (int position = 0; position < valueCount; position++) {
        found[position] = narrowSearch(bounds, found[position], count, elements[position]);
      }
    }
    size += valueCount;
    boolean isAnyFull = false;
    for (int position = 0; position < valueCount; position++) {
      PostingBlock block = blocks.get(found[position]);
      block.appendWord(elements[position]);
      isAnyFull |= block.isBufferFull();
    }
    for (int position = 0; isAnyFull && position < valueCount; position++) {
      rewriteIfFull(findBlock(elements[position]));
    }
  }

  /** Removes one occurrence of {@code value}, which must have one. */
  public void remove(long value) {
    size--;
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
    PostingBlock block = blocks.get(index);
    int firstFrame = block.findFrame(cursor);
    long next = getUpperBound(index);
    if (firstFrame + FRAMES_PER_PAGE < block.getFrameCount()
        && block.getFirstValue(firstFrame + 1) < last) {
      long pageEnd = block.getFirstValue(firstFrame + FRAMES_PER_PAGE);
      next = pageEnd > cursor ? pageEnd : next;
    }
    long pageLast = next == END ? last : Math.min(last, next - 1);
    for (int frameIndex = firstFrame;
        frameIndex < block.getFrameCount() && block.getFirstValue(frameIndex) <= pageLast;
        frameIndex++) {
      block.collectFrame(frameIndex, cursor, pageLast, output, words);
    }
    block.collectAdditions(cursor, pageLast, output, words);
    return next <= last ? next : END;
  }

  /** Starts to load the first frame of each cursor's page. The searches' cache misses overlap. */
  public void prefetchPages(long[] cursors) {
    PostingBlock[] found = new PostingBlock[cursors.length];
    int[] frames = new int[cursors.length];
    int maxFrameCount = 0;
    for (int position = 0; position < cursors.length; position++) {
      found[position] = blocks.get(findBlock(cursors[position]));
      maxFrameCount = Math.max(maxFrameCount, found[position].getFrameCount());
    }
    for (int stride = Integer.highestOneBit(maxFrameCount); stride > 0; stride >>>= 1) {
      for (int position = 0; position < cursors.length; position++) {
        int probe = Math.min(frames[position] + stride, found[position].getFrameCount() - 1);
        if (probe > 0) {
          int isBelow = (int) ((found[position].getFirstValue(probe) - cursors[position]) >> 63);
          frames[position] += (probe - frames[position]) & isBelow;
        }
      }
    }
    for (int position = 0; position < cursors.length; position++) {
      if (found[position].getFrameCount() > 0) {
        found[position].prefetchFrame(frames[position]);
      }
    }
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
    blocks.get(index).appendWord(word);
    rewriteIfFull(index);
  }

  private void rewriteIfFull(int index) {
    if (blocks.get(index).isBufferFull()) {
      rewriteBlock(index);
    }
  }

  private int findBlock(long value) {
    long[] bounds = lowerBounds.elements();
    int index = 0;
    for (int count = lowerBounds.size(); count > 1; count -= count >>> 1) {
      index = narrowSearch(bounds, index, count, value);
    }
    return index;
  }

  /** One step of a binary search, without a branch that no predictor could follow. */
  private static int narrowSearch(long[] bounds, int first, int count, long value) {
    int half = count >>> 1;
    return first + (half & (int) (~(value - bounds[first + half]) >> 63));
  }

  private long getUpperBound(int index) {
    return index + 1 < blocks.size() ? lowerBounds.getLong(index + 1) : END;
  }

  /** Merges the buffer into the values. A small block absorbs the next, and a large one splits. */
  private void rewriteBlock(int index) {
    int splitSize = Math.clamp(size / MIN_BLOCK_COUNT, MIN_SPLIT_SIZE, MAX_BLOCK_SIZE);
    boolean absorbsNext =
        blocks.get(index).getPackedCount() < splitSize / 8 && index + 1 < blocks.size();
    List<PostingBlock> merged = blocks.subList(index, index + (absorbsNext ? 2 : 1));
    int maxCount = 0;
    for (PostingBlock block : merged) {
      maxCount += block.getPackedCount() + block.getBufferedCount();
    }
    int partCount = Math.max(1, Math.ceilDiv(maxCount, splitSize));
    PostingMerge merge = new PostingMerge(pool, Math.ceilDiv(maxCount, partCount));
    merged.forEach(merge::addBlock);
    lowerBounds.removeElements(index + 1, index + merged.size());
    merged.clear();
    List<PostingBlock> parts = merge.finish();
    blocks.addAll(index, parts);
    for (int part = 1; part < parts.size(); part++) {
      lowerBounds.add(index + part, parts.get(part).getFirstValue(0));
    }
  }
}
