package dev.factd.core.table;

import static com.google.common.base.Preconditions.checkState;
import static dev.factd.core.table.PostingBlock.FRAME_SIZE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges adjacent {@link PostingBlock}s with their buffers into new ones, frame by frame. */
final class PostingMerge {
  private final ChunkPool pool;
  private final int blockSize;
  private final List<PostingBlock> blocks = new ArrayList<>();
  private final LongArrayList headers = new LongArrayList();
  private final long[] frame = new long[FRAME_SIZE + 1];
  private final long[] words = new long[FRAME_SIZE + 1];
  // The merged values that are in no frame yet, and the last one that is.
  private long[] values = new long[3 * FRAME_SIZE];
  private int valueCount;
  private long lastPackedValue = -1;

  // The present block's sorted buffer. Its removals come first, in the reverse order of their
  // values.
  private long[] buffer = {};
  private int nextAddition;
  private int nextRemoval;

  /** A new block ends after about {@code blockSize} values. */
  PostingMerge(ChunkPool pool, int blockSize) {
    this.pool = pool;
    this.blockSize = blockSize;
    blocks.add(new PostingBlock(pool));
  }

  /** Frees {@code block}, whose values follow those of the earlier calls. */
  void addBlock(PostingBlock block) {
    block.prefetch();
    buffer = block.copyBuffer();
    Arrays.sort(buffer);
    nextAddition = 0;
    while (nextAddition < buffer.length && buffer[nextAddition] < 0) {
      nextAddition++;
    }
    nextRemoval = nextAddition - 1;
    for (int index = 0; index < block.getFrameCount(); index++) {
      int count = block.readFrame(index, frame, words);
      int end = nextAddition;
      while (end < buffer.length && buffer[end] < frame[count - 1]) {
        end++;
      }
      mergeFrame(count, end);
    }
    mergeFrame(0, buffer.length);
    checkState(
        nextRemoval < 0,
        "removed the absent posting %s",
        nextRemoval < 0 ? 0 : ~buffer[nextRemoval]);
    block.free();
  }

  /** Merges {@code frame[0, count)} with the additions before {@code endAddition}. */
  private void mergeFrame(int count, int endAddition) {
    values = LongArrays.grow(values, valueCount + count + endAddition - nextAddition);
    long[] output = values;
    int end = valueCount;
    int index = 0;
    for (; nextAddition < endAddition; nextAddition++) {
      long added = buffer[nextAddition];
      while (index < count && frame[index] < added) {
        output[end++] = frame[index++];
      }
      output[end++] = added;
    }
    System.arraycopy(frame, index, output, end, count - index);
    end += count - index;
    valueCount = nextRemoval < 0 ? end : removeValues(valueCount, end);
    int first = 0;
    for (; valueCount - first >= FRAME_SIZE; first += FRAME_SIZE) {
      packFrame(first, FRAME_SIZE);
    }
    valueCount -= first;
    System.arraycopy(output, first, output, 0, valueCount);
  }

  /** Returns the new end of {@code values[first, end)}. */
  private int removeValues(int first, int end) {
    int keptEnd = first;
    for (int index = first; index < end; index++) {
      if (nextRemoval >= 0 && values[index] == ~buffer[nextRemoval]) {
        nextRemoval--;
      } else {
        values[keptEnd++] = values[index];
      }
    }
    return keptEnd;
  }

  private void packFrame(int first, int count) {
    // Equal values stay in one block.
    if (blocks.getLast().getPackedCount() >= blockSize && values[first] != lastPackedValue) {
      blocks.getLast().endFrames(headers);
      blocks.add(new PostingBlock(pool));
    }
    lastPackedValue = values[first + count - 1];
    blocks.getLast().appendFrame(values, first, count, headers);
  }

  /** Returns at least one block. Only the first may be empty. */
  List<PostingBlock> finish() {
    if (valueCount > 0) {
      packFrame(0, valueCount);
    }
    blocks.getLast().endFrames(headers);
    return blocks;
  }
}
