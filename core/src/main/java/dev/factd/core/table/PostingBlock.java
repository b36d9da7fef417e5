package dev.factd.core.table;

import static dev.factd.core.table.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;

/**
 * One range of a {@link PostingTable}. Its chunks form an array of words, which holds:
 *
 * <ol>
 *   <li>the sorted values in <em>frames</em>. A frame has each value's difference from the previous
 *       one, in as many bits as the largest needs;
 *   <li>for each frame, its first value, and then its first word's index and its bit count;
 *   <li>the buffer. Each word is an addition, or the complement of a removal.
 * </ol>
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing throws between an access and its fence.
final class PostingBlock {
  /** The number of values in each frame but the last. */
  static final int FRAME_SIZE = 128;

  private static final int CHUNK_WORD_COUNT = ChunkPool.CHUNK_BYTES / Long.BYTES;
  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int MIN_BUFFER_SIZE = 192;
  private static final int BUFFER_DIVISOR = 8;

  private final ChunkPool pool;
  private final LongArrayList chunks = new LongArrayList(0);
  private long nextAddress;
  private int wordCount;
  private int maxWordCount;
  private int packedCount;
  private int headersIndex;
  private int bufferIndex;
  private int scannedWordCount;

  /** Call {@link #appendFrame} for each frame, and then {@link #endFrames}. */
  PostingBlock(ChunkPool pool) {
    this.pool = pool;
  }

  int getPackedCount() {
    return packedCount;
  }

  int getFrameCount() {
    return Math.ceilDiv(packedCount, FRAME_SIZE);
  }

  int getBufferedCount() {
    return wordCount - bufferIndex;
  }

  boolean isBufferFull() {
    return wordCount >= maxWordCount;
  }

  /** Whether searches have spent more time on the buffer than its merge would take. */
  boolean isBufferCostly() {
    return scannedWordCount > 4 * packedCount + CHUNK_WORD_COUNT;
  }

  /** Packs {@code count} sorted values from {@code first} on, and overwrites them. */
  void appendFrame(long[] values, int first, int count, LongList headers) {
    headers.add(values[first]);
    long allBits = 1;
    for (int index = first + count - 1; index > first; index--) {
      values[index] -= values[index - 1];
      allBits |= values[index];
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(allBits);
    headers.add((long) wordCount << Byte.SIZE | bitCount);
    // The words overwrite values that have been read.
    long word = 0;
    int shift = 0;
    int wordIndex = first;
    for (int index = first + 1; index < first + count; index++) {
      long difference = values[index];
      word |= difference << shift;
      values[wordIndex] = word;
      int end = shift + bitCount;
      long isFull = -(end >>> 6);
      wordIndex += end >>> 6;
      word = (word & ~isFull) | difference >>> 1 >>> ~shift;
      shift = end & (Long.SIZE - 1);
    }
    values[wordIndex] = word;
    appendWords(values, first, Math.ceilDiv((count - 1) * bitCount, Long.SIZE));
    packedCount += count;
  }

  /** Takes the {@code headers} that {@link #appendFrame} has added. */
  void endFrames(LongArrayList headers) {
    headersIndex = wordCount;
    appendWords(headers.elements(), 0, headers.size());
    // Evenly distributed additions would otherwise fill all buffers at the same time.
    int jitter = headers.isEmpty() ? 0 : (int) (headers.getLong(0) & 15);
    headers.clear();
    bufferIndex = wordCount;
    maxWordCount =
        wordCount + Math.max(MIN_BUFFER_SIZE, packedCount / BUFFER_DIVISOR * (24 + jitter) / 32);
  }

  void appendWord(long word) {
    if (wordCount++ % CHUNK_WORD_COUNT == 0) {
      addChunk();
    }
    ALL.set(JAVA_LONG, nextAddress, word);
    nextAddress += Long.BYTES;
    Reference.reachabilityFence(this);
  }

  private void appendWords(long[] words, int first, int count) {
    for (int index = first; index < first + count; ) {
      if (wordCount % CHUNK_WORD_COUNT == 0) {
        addChunk();
      }
      int partCount =
          Math.min(first + count - index, CHUNK_WORD_COUNT - wordCount % CHUNK_WORD_COUNT);
      MemorySegment.copy(words, index, ALL, JAVA_LONG, nextAddress, partCount);
      nextAddress += (long) partCount * Long.BYTES;
      wordCount += partCount;
      index += partCount;
    }
    Reference.reachabilityFence(this);
  }

  private void addChunk() {
    nextAddress = pool.allocateChunk();
    chunks.add(nextAddress);
  }

  long getFirstValue(int frame) {
    return readWord(headersIndex + 2 * frame);
  }

  /** Returns the last frame that starts below {@code value}, or 0. */
  int findFrame(long value) {
    int low = 1;
    for (int high = getFrameCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getFirstValue(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Starts to load the words of a frame into the cache. */
  void prefetchFrame(int frame) {
    long header = readWord(headersIndex + 2 * frame + 1);
    int first = (int) (header >>> Byte.SIZE);
    int last = Math.min(first + FRAME_SIZE * (byte) header / Long.SIZE, headersIndex);
    long bits = readWord(last);
    for (int index = first; index < last; index += WORDS_PER_CACHE_LINE) {
      bits ^= readWord(index);
    }
    NativeMemory.retainLoad(bits);
  }

  /** Writes a frame to {@code values}, and returns its size. It overwrites {@code words}. */
  int readFrame(int frame, long[] values, long[] words) {
    int count = getFrameSize(frame);
    int bitCount = readDifferences(frame, words);
    long value = getFirstValue(frame);
    values[0] = value;
    for (int index = 1; index < count; index++) {
      value += getDifference(words, index - 1, bitCount);
      values[index] = value;
    }
    return count;
  }

  /** Adds the values of a frame that are in {@code [first, last]}. It overwrites {@code words}. */
  void collectFrame(int frame, long first, long last, LongList output, long[] words) {
    int count = getFrameSize(frame);
    int bitCount = readDifferences(frame, words);
    long value = getFirstValue(frame);
    for (int index = 0; index < count && value <= last; index++) {
      if (value >= first) {
        output.add(value);
      }
      value += getDifference(words, index, bitCount);
    }
  }

  private int getFrameSize(int frame) {
    return Math.min(FRAME_SIZE, packedCount - frame * FRAME_SIZE);
  }

  /** Copies the packed differences of a frame to {@code words}, and returns their bit count. */
  private int readDifferences(int frame, long[] words) {
    long header = readWord(headersIndex + 2 * frame + 1);
    int bitCount = (byte) header;
    int count = Math.ceilDiv((getFrameSize(frame) - 1) * bitCount, Long.SIZE);
    readWords((int) (header >>> Byte.SIZE), count, words);
    return bitCount;
  }

  private static long getDifference(long[] words, int index, int bitCount) {
    int position = index * bitCount;
    int wordIndex = position >>> 6;
    return (words[wordIndex] >>> position | words[wordIndex + 1] << 1 << ~position)
        & -1L >>> -bitCount;
  }

  /** Adds the buffered additions in {@code [first, last]}. It overwrites {@code words}. */
  void collectAdditions(long first, long last, LongList output, long[] words) {
    scannedWordCount += getBufferedCount();
    for (int start = bufferIndex; start < wordCount; start += words.length) {
      int count = Math.min(words.length, wordCount - start);
      readWords(start, count, words);
      for (int index = 0; index < count; index++) {
        if (Long.compareUnsigned(words[index] - first, last - first) <= 0) {
          output.add(words[index]);
        }
      }
    }
  }

  long[] copyBuffer() {
    long[] words = new long[getBufferedCount()];
    readWords(bufferIndex, words.length, words);
    return words;
  }

  /** Starts to load the whole block into the cache. */
  void prefetch() {
    for (int index = 0; index < chunks.size(); index++) {
      long bits = 0;
      for (int offset = 0; offset < ChunkPool.CHUNK_BYTES; offset += 128) {
        bits ^= ALL.get(JAVA_LONG, chunks.getLong(index) + offset);
      }
      NativeMemory.retainLoad(bits);
    }
    Reference.reachabilityFence(this);
  }

  void free() {
    chunks.forEach(pool::freeChunk);
  }

  private void readWords(int first, int count, long[] words) {
    for (int index = first; index < first + count; ) {
      int partCount = Math.min(first + count - index, CHUNK_WORD_COUNT - index % CHUNK_WORD_COUNT);
      MemorySegment.copy(ALL, JAVA_LONG, getAddress(index), words, index - first, partCount);
      index += partCount;
    }
    Reference.reachabilityFence(this);
  }

  private long readWord(int index) {
    long word = ALL.get(JAVA_LONG, getAddress(index));
    Reference.reachabilityFence(this);
    return word;
  }

  private long getAddress(int index) {
    return chunks.getLong(index / CHUNK_WORD_COUNT)
        + (long) (index % CHUNK_WORD_COUNT) * Long.BYTES;
  }
}
