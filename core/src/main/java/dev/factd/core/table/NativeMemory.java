package dev.factd.core.table;

import java.lang.foreign.MemorySegment;

/** Access to off-heap memory by address, which saves the cache miss on a segment object. */
public final class NativeMemory {
  /**
   * Its offsets are addresses, and it checks no bounds. The caller keeps the allocation reachable
   * during an access.
   */
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private NativeMemory() {}
}
