package dev.factd.server.runtime;

import com.google.common.primitives.Longs;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Sets the heap size below which the collector tries to stay, unless the operator has. Garbage
 * fills the heap up to that size, so it follows the live data. See journal/jvm-options.md.
 */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long MIN_BYTES = 1L << 30;
  private static final long MAX_BYTES = 3L << 30;
  private static final long MIN_PLANNED_BYTES = 2L << 30;
  private static final long GARBAGE_BYTES = 512L << 20;
  private static final long STEP_BYTES = 128L << 20;

  /** The highest target. A higher one of the operator's counts only as it is used. */
  private static final long CEILING_BYTES =
      Longs.min(
          MAX_BYTES,
          getTotalMemoryBytes() / 4,
          Long.parseLong(getJvm().getVMOption(OPTION).getValue()));

  // The value that this class has set, or 0 if it leaves the option alone.
  private static volatile long currentBytes;

  private HeapTarget() {}

  /** As a JVM option, the default would keep a node with a smaller {@code -Xmx} from starting. */
  public static void applyDefault() {
    VMOption option = getJvm().getVMOption(OPTION);
    if (option.getOrigin() == VMOption.Origin.ERGONOMIC) {
      setOption(computeBytes(0, CEILING_BYTES));
    }
  }

  /** Does nothing before {@link #applyDefault}. */
  static void followLiveHeap(long liveBytes) {
    long targetBytes = computeBytes(liveBytes, CEILING_BYTES);
    if (currentBytes != 0 && currentBytes != targetBytes) {
      setOption(targetBytes);
    }
  }

  /** Returns the soft limit to plan with: the current one, or one that a storm may soon need. */
  static long getPlannedBytes() {
    return currentBytes == 0
        ? CEILING_BYTES
        : Math.clamp(currentBytes, Math.min(MIN_PLANNED_BYTES, CEILING_BYTES), CEILING_BYTES);
  }

  static long computeBytes(long liveBytes, long ceilingBytes) {
    long neededBytes = Math.ceilDiv(2 * liveBytes + GARBAGE_BYTES, STEP_BYTES) * STEP_BYTES;
    return Math.min(Math.max(neededBytes, MIN_BYTES), ceilingBytes);
  }

  private static void setOption(long byteCount) {
    getJvm().setVMOption(OPTION, Long.toString(byteCount));
    currentBytes = byteCount;
  }

  private static HotSpotDiagnosticMXBean getJvm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }

  /** Returns the container's memory limit, or the machine's memory. */
  static long getTotalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
