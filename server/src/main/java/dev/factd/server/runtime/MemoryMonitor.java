package dev.factd.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.factd.core.api.MemoryUsage;
import dev.factd.core.api.MemoryUsage.Kind;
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
  /** Above this share of a limit, garbage might cause a refusal, or keep one from ending. */
  private static final double COLLECTION_UTILIZATION = 0.7;

  private static final long COLLECTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans();
  // It includes the automatic arenas of the tables.
  private final BufferPoolMXBean directPool =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findFirst()
          .orElseThrow();
  private final long heapLimitBytes = Runtime.getRuntime().maxMemory();
  private final long directLimitBytes = readOption("MaxDirectMemorySize");
  private final long totalLimitBytes = HeapTarget.getTotalMemoryBytes();
  // Garbage fills the heap up to its soft limit. An operator's higher limit counts only as it is
  // used.
  private final long minHeapBytes =
      Math.min(readOption("SoftMaxHeapSize"), HeapTarget.getDefaultBytes());
  private long collectionNanos = System.nanoTime();

  List<MemoryUsage> measureUsages() {
    long heapBytes = 0;
    long runtimeBytes = 0;
    for (MemoryPoolMXBean pool : pools) {
      if (pool.getType() == MemoryType.HEAP) {
        heapBytes += pool.getCollectionUsage().getUsed();
      } else {
        runtimeBytes += pool.getUsage().getCommitted();
      }
    }
    long directBytes = directPool.getMemoryUsed();
    List<MemoryUsage> usages =
        List.of(
            new MemoryUsage(Kind.HEAP, "its maximum heap", heapBytes, heapLimitBytes),
            new MemoryUsage(
                Kind.OFF_HEAP,
                "MaxDirectMemorySize",
                directBytes,
                directLimitBytes == 0 ? heapLimitBytes : directLimitBytes),
            new MemoryUsage(
                Kind.TOTAL,
                "the memory of its machine or container",
                Math.max(heapBytes, minHeapBytes) + runtimeBytes + directBytes,
                totalLimitBytes));
    if (System.nanoTime() - collectionNanos > COLLECTION_INTERVAL_NANOS
        && usages.stream()
            .anyMatch(usage -> usage.computeUtilization(0, 0) > COLLECTION_UTILIZATION)) {
      collectionNanos = System.nanoTime();
      Thread.ofPlatform().daemon().name("request-gc").start(System::gc);
    }
    return usages;
  }

  private static long readOption(String name) {
    return Long.parseLong(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(name)
            .getValue());
  }
}
