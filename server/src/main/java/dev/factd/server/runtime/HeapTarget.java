package dev.factd.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** The heap size below which the collector tries to stay. See journal/jvm-options.md. */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long MAX_DEFAULT_BYTES = 3L << 30;

  private HeapTarget() {}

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
