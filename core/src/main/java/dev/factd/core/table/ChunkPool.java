package dev.factd.core.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;

/**
 * Off-heap chunks of one size. The garbage collector frees them all once the pool is unreachable.
 */
final class ChunkPool {
  static final int CHUNK_BYTES = 512;
  private static final int MAX_CHUNKS_PER_ALLOCATION = 16_384;
  private static final int GROWTH_DIVISOR = 8;

  private final Arena arena = Arena.ofAuto();
  private final LongArrayList freeAddresses = new LongArrayList();
  private int chunkCount;

  long getMemoryBytes() {
    return (long) chunkCount * CHUNK_BYTES;
  }

  long getFreeBytes() {
    return (long) freeAddresses.size() * CHUNK_BYTES;
  }

  /** Returns the chunk's address. */
  long allocateChunk() {
    if (freeAddresses.isEmpty()) {
      int count = Math.clamp(chunkCount / GROWTH_DIVISOR, 1, MAX_CHUNKS_PER_ALLOCATION);
      long address = arena.allocate((long) count * CHUNK_BYTES, 64).address();
      chunkCount += count;
      for (int index = count - 1; index >= 0; index--) {
        freeAddresses.push(address + (long) index * CHUNK_BYTES);
      }
    }
    return freeAddresses.popLong();
  }

  void freeChunk(long address) {
    freeAddresses.push(address);
  }
}
