package dev.factd.core.table;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Access to off-heap memory by address, which saves the cache miss on a segment object. */
public final class NativeMemory {
  /**
   * Its offsets are addresses, and it checks no bounds. The caller keeps the allocation reachable
   * during an access.
   */
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  // The compiler would drop the comparison of a constant with a value of a narrower type.
  @SuppressWarnings("FieldCanBeFinal")
  private static long unlikelyValue = 0x9E37_79B9_7F4A_7C15L;

  @SuppressWarnings("unused") // Only the write matters.
  private static volatile long retainedValue;

  /** The time between two releases. It keeps all memory reachable that is released later. */
  @SuppressWarnings("unused") // Only the references matter.
  private static final class Epoch {
    @Nullable MemorySegment releasedMemory;
    @Nullable Epoch next;
  }

  private static volatile Epoch epoch = new Epoch();

  private NativeMemory() {}

  /**
   * While the result is reachable, every address that the caller reads from a table after this call
   * stays allocated.
   */
  static Object pinMemory() {
    return epoch;
  }

  /**
   * Lets the garbage collector free {@code memory}, from an automatic arena, after the readers that
   * may have its addresses. No table may hold one any more.
   */
  static synchronized void releaseMemory(MemorySegment memory) {
    Epoch next = new Epoch();
    epoch.releasedMemory = memory;
    epoch.next = next;
    epoch = next;
  }

  /** Throws the {@link OutOfMemoryError} of another thread as if this one had allocated. */
  static <T> T waitForAllocation(CompletableFuture<T> allocation) {
    try {
      return allocation.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e;
    }
  }

  /**
   * Turns the load of {@code value} into a prefetch. The compiler removes a load that has no use,
   * even a volatile one, and the processor runs ahead of this predictable branch.
   */
  public static void retainLoad(long value) {
    if (value == unlikelyValue) {
      retainedValue = value;
    }
  }
}
