package dev.factd.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** The heap size below which the collector tries to stay. See journal/jvm-options.md. */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long DEFAULT_BYTES = 3L << 30;

  private HeapTarget() {}

  /** As a JVM option, the default would keep a node with a smaller {@code -Xmx} from starting. */
  public static void applyDefault() {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption option = jvm.getVMOption(OPTION);
    if (option.getOrigin() == VMOption.Origin.ERGONOMIC
        && Long.parseLong(option.getValue()) > DEFAULT_BYTES) {
      jvm.setVMOption(OPTION, Long.toString(DEFAULT_BYTES));
    }
  }
}
