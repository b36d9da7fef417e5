package dev.factd.server.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * The minimum heap, and the size below which the collector tries to stay. See
 * journal/jvm-options.md.
 */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long MAX_DEFAULT_BYTES = 3L << 30;
  private static final long MIN_HEAP_MIB = 256;

  private HeapTarget() {}

  /** Throws IllegalArgumentException if the write history and the caches would not fit the heap. */
  public static void checkMaxHeapSize() {
    long heapMib = MemoryMonitor.readOption("MaxHeapSize") >> 20;
    checkArgument(
        heapMib >= MIN_HEAP_MIB,
        "the maximum heap must be at least %s MiB, but is %s MiB; raise -Xmx in FACTD_JAVA_OPTIONS",
        MIN_HEAP_MIB,
        heapMib);
  }

  /** As a JVM option, the default would keep a node with a smaller {@code -Xmx} from starting. */
  public static void applyDefault() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption option = jvm.getVMOption(OPTION);
    if (option.getOrigin() == VMOption.Origin.ERGONOMIC
        && Long.parseLong(option.getValue()) > getDefaultBytes()) {
      jvm.setVMOption(OPTION, Long.toString(getDefaultBytes()));
    }
  }

  static long getDefaultBytes() {
    return Math.min(MAX_DEFAULT_BYTES, getTotalMemoryBytes() / 4);
  }

  /** Returns the container's memory limit, or the machine's memory. */
  static long getTotalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
