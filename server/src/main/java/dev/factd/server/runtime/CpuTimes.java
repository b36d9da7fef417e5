package dev.factd.server.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** How the cores that this process may use have spent their time, from Linux's /proc. */
record CpuTimes(long busyNanos, long idleNanos, long stolenNanos, BitSet cores) {
  static final CpuTimes UNKNOWN = new CpuTimes(0, 0, 0, new BitSet());

  /** USER_HZ is 100 on every architecture that Java supports. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final String CORE_LIST_PREFIX = "Cpus_allowed_list:";

  /** Returns {@link #UNKNOWN} on another operating system. */
  static CpuTimes read() {
    try {
      return parse(
          Files.readAllLines(Path.of("/proc/stat")),
          Files.readAllLines(Path.of("/proc/self/status")));
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return UNKNOWN;
    }
  }

  static CpuTimes parse(List<String> statLines, List<String> statusLines) {
    BitSet cores = new BitSet();
    for (String line : statusLines) {
      if (line.startsWith(CORE_LIST_PREFIX)) {
        for (String range : Splitter.on(',').split(line.substring(CORE_LIST_PREFIX.length()))) {
          List<String> ends = Splitter.on('-').trimResults().splitToList(range);
          cores.set(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()) + 1);
        }
      }
    }
    // user, nice, system, idle, iowait, irq, softirq and steal.
    long[] nanos = new long[8];
    for (String line : statLines) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        List<String> fields = Splitter.on(' ').splitToList(line.substring("cpu".length()));
        if (cores.get(Integer.parseInt(fields.getFirst()))) {
          for (int index = 0; index < nanos.length; index++) {
            nanos[index] += Long.parseLong(fields.get(index + 1)) * TICK_NANOS;
          }
        }
      }
    }
    return new CpuTimes(
        nanos[0] + nanos[1] + nanos[2] + nanos[5] + nanos[6], nanos[3] + nanos[4], nanos[7], cores);
  }

  /** Returns the increase since {@code earlier}, or no time if the set of cores has changed. */
  CpuTimes subtract(CpuTimes earlier) {
    return cores.equals(earlier.cores)
        ? new CpuTimes(
            busyNanos - earlier.busyNanos,
            idleNanos - earlier.idleNanos,
            stolenNanos - earlier.stolenNanos,
            cores)
        : new CpuTimes(0, 0, 0, cores);
  }
}
