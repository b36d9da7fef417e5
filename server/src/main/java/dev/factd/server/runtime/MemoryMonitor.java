package dev.factd.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures the process against its heap, direct memory and container limits. Runs on the node loop.
 */
final class MemoryMonitor {
  private static final long MAX_PAGE_BYTES = 32 << 20;
  private static final int RESERVED_PAGE_COUNT = 5;

  /** Above these shares of a limit, garbage might cause a refusal, or keep one from ending. */
  private static final double HEAP_COLLECTION_UTILIZATION = 0.6;

  private static final double DIRECT_COLLECTION_UTILIZATION = 0.7;

  private static final long COLLECTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_COLLECTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_GARBAGE_BYTES = 4L << 20;

  /** Thread stacks, and the collector's and malloc's own memory, which no memory pool reports. */
  private static final long MAX_UNREPORTED_BYTES = 128L << 20;

  /**
   * Netty allocates its buffers in chunks of 2 MiB, at any level. With a small limit, two of them
   * exceed what is left above the highest level.
   */
  private static final long BUFFER_RESERVE_BYTES = 4L << 20;

  /** Buffers in this last part of the limit would cause the refusal of the results in them. */
  private static final int GROWTH_RESERVE_DIVISOR = 8;

  private static final long MAX_GROWTH_RESERVE_BYTES = 64L << 20;

  private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans();
  // It includes the automatic arenas of the tables.
  private final BufferPoolMXBean directPool =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findFirst()
          .orElseThrow();
  private final long heapLimitBytes = Runtime.getRuntime().maxMemory();
  private final long directLimitBytes;
  private final long totalBytes = HeapTarget.getTotalMemoryBytes();
  private final LiveHeapEstimate liveHeap = new LiveHeapEstimate();
  private volatile boolean isCollecting;
  // The lower of the two limits of off-heap memory.
  private volatile long maxOffHeapBytes;
  // When the last requested collection ended.
  private volatile long collectionNanos = System.nanoTime();
  // The heap as of the last collection, and the part of it that was not in tables.
  private long collectedHeapBytes;
  private long otherHeapBytes;
  // The lowest amount of direct memory outside the tables since the last requested collection.
  private long minOtherDirectBytes;

  MemoryMonitor() {
    this(readOption("MaxDirectMemorySize"));
  }

  /** As for the JVM, a {@code directLimitBytes} of 0 stands for the maximum heap. */
  MemoryMonitor(long directLimitBytes) {
    this.directLimitBytes = directLimitBytes == 0 ? heapLimitBytes : directLimitBytes;
    maxOffHeapBytes = this.directLimitBytes;
  }

  /** Returns the off-heap memory that is free for buffers now. Any thread may call this. */
  long getOffHeapHeadroomBytes() {
    long limitBytes = maxOffHeapBytes;
    return limitBytes
        - Math.min(limitBytes / GROWTH_RESERVE_DIVISOR, MAX_GROWTH_RESERVE_BYTES)
        - directPool.getMemoryUsed();
  }

  /** {@code tableSize} is the memory of the tables that are in use. */
  List<MemoryLimit> measureMemory(MemorySize tableSize) {
    long poolHeapBytes = 0;
    long runtimeBytes = 0;
    for (MemoryPoolMXBean pool : pools) {
      if (pool.getType() == MemoryType.HEAP) {
        poolHeapBytes += pool.getCollectionUsage().getUsed();
      } else {
        runtimeBytes += pool.getUsage().getCommitted();
      }
    }
    if (poolHeapBytes != collectedHeapBytes) {
      collectedHeapBytes = poolHeapBytes;
      otherHeapBytes = Math.max(0, poolHeapBytes - tableSize.heapBytes());
    }
    long recordBytes = tableSize.heapBytes() + computePageReserveBytes(tableSize);
    long heapBytes = liveHeap.addSample(otherHeapBytes, System.nanoTime()) + recordBytes;
    HeapTarget.followLiveHeap(heapBytes);
    long maxHeapBytes = otherHeapBytes + recordBytes;
    long directBytes = directPool.getMemoryUsed();
    long offHeapLimitBytes =
        computeOffHeapLimitBytes(
            totalBytes - runtimeBytes, heapBytes, HeapTarget.getPlannedBytes(), heapLimitBytes);
    long lowerLimitBytes = Math.min(directLimitBytes, offHeapLimitBytes);
    maxOffHeapBytes = lowerLimitBytes;
    double directUtilization = (double) (directBytes + BUFFER_RESERVE_BYTES) / lowerLimitBytes;
    requestCollection(
        (double) maxHeapBytes / heapLimitBytes > HEAP_COLLECTION_UTILIZATION
            || directUtilization > DIRECT_COLLECTION_UTILIZATION,
        directBytes - tableSize.offHeapBytes(),
        lowerLimitBytes);
    return List.of(
        createLimit(MemoryLimit.Kind.KIND_HEAP, heapBytes, heapLimitBytes).toBuilder()
            .setUnconfirmedBytes(maxHeapBytes - heapBytes)
            .build(),
        createLimit(
            MemoryLimit.Kind.KIND_DIRECT, directBytes + BUFFER_RESERVE_BYTES, directLimitBytes),
        createLimit(MemoryLimit.Kind.KIND_TOTAL, directBytes, offHeapLimitBytes));
  }

  /**
   * ZGC puts huge arrays in pages of up to 1/32 of the heap, and needs several free ones while they
   * are replaced. See journal/bugs/catch-up-of-large-values-exhausts-heap.md.
   */
  private long computePageReserveBytes(MemorySize tableSize) {
    long pageBytes = Math.min(heapLimitBytes / 32, MAX_PAGE_BYTES);
    return Math.min(tableSize.hugeArrayBytes() / 2, RESERVED_PAGE_COUNT * pageBytes);
  }

  /** Garbage can fill twice the heap's soft limit, and the collector keeps that memory. */
  static long computeOffHeapLimitBytes(
      long totalBytes, long liveHeapBytes, long softHeapLimitBytes, long maxHeapBytes) {
    long heapBytes = Math.max(liveHeapBytes, Math.min(2 * softHeapLimitBytes, maxHeapBytes));
    return Math.max(0, totalBytes - heapBytes - Math.min(MAX_UNREPORTED_BYTES, totalBytes / 7));
  }

  /**
   * Only a collection frees a table or page that has been replaced, since other threads may still
   * read it. The collector itself is unaware of that memory.
   */
  private void requestCollection(
      boolean isNearLimit, long otherDirectBytes, long offHeapLimitBytes) {
    minOtherDirectBytes = Math.min(minOtherDirectBytes, otherDirectBytes);
    long elapsedNanos = isCollecting ? 0 : System.nanoTime() - collectionNanos;
    boolean hasOffHeapGarbage =
        otherDirectBytes - minOtherDirectBytes
            > Math.max(MIN_GARBAGE_BYTES, offHeapLimitBytes / 64);
    if ((hasOffHeapGarbage && elapsedNanos > MIN_COLLECTION_INTERVAL_NANOS)
        || (isNearLimit && elapsedNanos > COLLECTION_INTERVAL_NANOS)) {
      isCollecting = true;
      minOtherDirectBytes = otherDirectBytes;
      Thread.ofPlatform().daemon().name("request-gc").start(this::collectGarbage);
    }
  }

  private void collectGarbage() {
    System.gc();
    collectionNanos = System.nanoTime();
    isCollecting = false;
  }

  private static MemoryLimit createLimit(MemoryLimit.Kind kind, long usedBytes, long limitBytes) {
    return MemoryLimit.newBuilder()
        .setKind(kind)
        .setUsedBytes(usedBytes)
        .setLimitBytes(limitBytes)
        .build();
  }

  private static long readOption(String name) {
    return Long.parseLong(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(name)
            .getValue());
  }
}
