package dev.factd.core.table;

import static com.google.common.base.Preconditions.checkState;
import static dev.factd.core.table.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * One range of a {@link PostingTable}. Its chunks form an array of words. The first words hold the
 * sorted values as offsets from the smallest, in as many bits as the largest needs. Each further
 * word is a buffered addition, or the complement of a buffered removal.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
final class PostingBlock {
  private static final int CHUNK_WORD_COUNT = ChunkPool.CHUNK_BYTES / Long.BYTES;

  private final ChunkPool pool;
  private final LongArrayList chunks;
  private final long base;
  private final int bitCount;
  private final int packedCount;
  private final int packedWordCount;
  private int wordCount;
  private long nextAddress;
  private int scannedWordCount;

  /** Packs the sorted values in {@code [first, end)}, and overwrites them. */
  PostingBlock(ChunkPool pool, long[] values, int first, int end) {
    this.pool = pool;
    packedCount = end - first;
    base = packedCount == 0 ? 0 : values[first];
    bitCount =
        packedCount == 0 ? 1 : Long.SIZE - Long.numberOfLeadingZeros(values[end - 1] - base | 1);
    packedWordCount = Math.ceilDiv(packedCount * bitCount, Long.SIZE);
    chunks = new LongArrayList(packedWordCount / CHUNK_WORD_COUNT + 3);
    // The words overwrite values that have been read.
    long word = 0;
    int shift = 0;
    int wordIndex = first;
    for (int index = first; index < end; index++) {
      long offset = values[index] - base;
      word |= offset << shift;
      values[wordIndex] = word;
      shift += bitCount;
      wordIndex += shift >>> 6;
      word = shift >= Long.SIZE ? offset >>> (bitCount - shift) : word;
      shift &= Long.SIZE - 1;
    }
    if (shift > 0) {
      values[wordIndex] = word;
    }
    for (; wordCount < packedWordCount; ) {
      int count = Math.min(CHUNK_WORD_COUNT, packedWordCount - wordCount);
      chunks.add(pool.allocateChunk());
      MemorySegment.copy(values, first + wordCount, ALL, JAVA_LONG, chunks.topLong(), count);
      nextAddress = chunks.topLong() + (long) count * Long.BYTES;
      wordCount += count;
    }
    Reference.reachabilityFence(this);
  }

  int getBufferedCount() {
    return wordCount - packedWordCount;
  }

  /** Whether searches have spent more time on the buffer than its merge would take. */
  boolean isBufferCostly() {
    return scannedWordCount > packedCount + CHUNK_WORD_COUNT;
  }

  void appendWord(long word) {
    if (wordCount++ % CHUNK_WORD_COUNT == 0) {
      nextAddress = pool.allocateChunk();
      chunks.add(nextAddress);
    }
    ALL.set(JAVA_LONG, nextAddress, word);
    nextAddress += Long.BYTES;
    Reference.reachabilityFence(this);
  }

  /** Adds the values in {@code [first, last]}, also those whose removal is only buffered. */
  void collectRange(long first, long last, LongList output) {
    scannedWordCount += getBufferedCount();
    for (int index = packedWordCount; index < wordCount; index++) {
      long word = readWord(index);
      if (word >= first && word <= last) {
        output.add(word);
      }
    }
    int low = 0;
    for (int high = packedCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (readValue(middle) < first) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < packedCount && readValue(low) <= last; low++) {
      output.add(readValue(low));
    }
    Reference.reachabilityFence(this);
  }

  /** Appends the values in order to {@code output}, and frees the block. */
  void drainTo(LongArrayList output, LongArrayList scratch) {
    scratch.size(chunks.size() * CHUNK_WORD_COUNT + 1);
    long[] words = scratch.elements();
    for (int index = 0; index < chunks.size(); index++) {
      MemorySegment.copy(
          ALL, JAVA_LONG, chunks.getLong(index), words, index * CHUNK_WORD_COUNT, CHUNK_WORD_COUNT);
      pool.freeChunk(chunks.getLong(index));
    }
    // The packed values go behind a gap, into which the merge writes.
    int end = output.size();
    int packed = end + getBufferedCount();
    output.size(packed + packedCount);
    long[] values = output.elements();
    for (int index = 0, position = 0; index < packedCount; index++, position += bitCount) {
      long bits =
          words[position >>> 6] >>> position | words[(position >>> 6) + 1] << 1 << ~position;
      values[packed + index] = base + (bits & (-1L >>> -bitCount));
    }
    Arrays.sort(words, packedWordCount, wordCount);
    int firstAddition = packedWordCount;
    while (firstAddition < wordCount && words[firstAddition] < 0) {
      firstAddition++;
    }
    int packedEnd = output.size();
    for (int index = firstAddition; index < wordCount; index++) {
      while (packed < packedEnd && values[packed] < words[index]) {
        values[end++] = values[packed++];
      }
      values[end++] = words[index];
    }
    output.removeElements(end, packed);
    removeValues(output, words, firstAddition);
  }

  /** The complements before {@code endWord} are in the reverse order of their values. */
  private void removeValues(LongArrayList output, long[] words, int endWord) {
    if (endWord == packedWordCount) {
      return;
    }
    long[] values = output.elements();
    int removal = endWord - 1;
    int end = 0;
    for (int index = 0; index < output.size(); index++) {
      if (removal >= packedWordCount && values[index] == ~words[removal]) {
        removal--;
      } else {
        values[end++] = values[index];
      }
    }
    output.size(end);
    checkState(
        removal < packedWordCount, "removed the absent posting %s", ~words[Math.max(0, removal)]);
  }

  private long readValue(int index) {
    int position = index * bitCount;
    int shift = position % Long.SIZE;
    long bits = readWord(position / Long.SIZE) >>> shift;
    if (shift + bitCount > Long.SIZE) {
      bits |= readWord(position / Long.SIZE + 1) << -shift;
    }
    return base + (bits & (-1L >>> -bitCount));
  }

  private long readWord(int index) {
    long chunk = chunks.getLong(index / CHUNK_WORD_COUNT);
    return ALL.get(JAVA_LONG, chunk + (long) (index % CHUNK_WORD_COUNT) * Long.BYTES);
  }
}
