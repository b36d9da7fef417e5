package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryMonitorTest {
  @ParameterizedTest
  @CsvSource({
    "1024,  50,   256,  512,   384",
    "1024,  50,   256,  300,   596",
    "32768, 50,   1024, 16384, 30592",
    "32768, 8192, 3072, 16384, 24448",
    "420,   50,   128,  256,   104",
    "256,   50,   128,  256,   0"
  })
  void offHeapLimitExcludesAHeapFullOfGarbage(
      long totalMib, long liveHeapMib, long softLimitMib, long maxHeapMib, long expectedMib) {
    long limitBytes =
        MemoryMonitor.computeOffHeapLimitBytes(
            totalMib << 20, liveHeapMib << 20, softLimitMib << 20, maxHeapMib << 20);

    assertThat(limitBytes >> 20).isEqualTo(expectedMib);
  }

  @Test
  void heapTargetFollowsTheLiveHeapUpToItsCeiling() {
    assertThat(HeapTarget.computeBytes(100L << 20, 3L << 30)).isEqualTo(1L << 30);
    assertThat(HeapTarget.computeBytes(768L << 20, 3L << 30)).isEqualTo(2L << 30);
    assertThat(HeapTarget.computeBytes(8L << 30, 3L << 30)).isEqualTo(3L << 30);
    assertThat(HeapTarget.computeBytes(0, 256L << 20)).isEqualTo(256L << 20);
  }

  @Test
  void replacedTableIsFreedWithoutPressureOnTheHeap() {
    MemoryMonitor monitor = new MemoryMonitor(2L << 30);

    WeakReference<MemorySegment> table = new WeakReference<>(Arena.ofAuto().allocate(64 << 20));

    await()
        .atMost(Duration.ofSeconds(60))
        .pollInSameThread()
        .until(() -> !monitor.measureMemory(MemorySize.ZERO).isEmpty() && table.refersTo(null));
  }

  @Test
  void directMemoryCountsWithAReserveForNetworkBuffers() {
    List<MemoryLimit> limits = new MemoryMonitor(64L << 20).measureMemory(MemorySize.ZERO);

    assertThat(limits.get(1).getKind()).isEqualTo(MemoryLimit.Kind.KIND_DIRECT);
    // The limit of the machine counts the same allocations, and has its own reserve.
    assertThat(limits.get(1).getUsedBytes() - limits.get(2).getUsedBytes()).isEqualTo(4L << 20);
  }

  @Test
  void largeRecordsCountBeforeTheNextCollection() {
    MemoryMonitor monitor = new MemoryMonitor();
    var _ = monitor.measureMemory(MemorySize.ZERO);
    long recordBytes = Runtime.getRuntime().maxMemory() / 2;

    MemoryLimit heap = monitor.measureMemory(new MemorySize(recordBytes, 0)).getFirst();

    assertThat(heap.getKind()).isEqualTo(MemoryLimit.Kind.KIND_HEAP);
    assertThat(heap.getUsedBytes()).isGreaterThanOrEqualTo(recordBytes);
  }

  @Test
  void hugeRecordsCountWithAReserveOfFivePages() {
    // The records exceed what any collection has found, so no other bytes count.
    long heapBytes = Runtime.getRuntime().maxMemory();
    long recordBytes = 2 * heapBytes;

    MemoryLimit heap =
        new MemoryMonitor().measureMemory(new MemorySize(recordBytes, 0, recordBytes)).getFirst();

    assertThat(heap.getUsedBytes() - recordBytes).isEqualTo(5 * Math.min(heapBytes / 32, 32 << 20));
  }
}
