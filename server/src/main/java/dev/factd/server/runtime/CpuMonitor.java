package dev.factd.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Measures how much CPU time other processes take from this node. Pings do not show that, because
 * the scheduler prefers a thread that has slept. Thread-safe. See journal/bugs/r18-busy-node.md.
 */
final class CpuMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 250;

  /** Below this load, the machine has idle cores for the node. */
  private static final double SATURATED_LOAD = 0.9;

  /** Nodes on one machine sample at different times, and must not differ because of that. */
  private static final int AVERAGED_SAMPLE_COUNT = 8;

  private double contentionPercent;

  /** Samples on a thread of its own, because a sample reads files. */
  CpuMonitor() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("cpu-monitor").factory())
            .scheduleWithFixedDelay(
                () ->
                    addSample(
                        computeContentionPercent(system.getCpuLoad(), system.getProcessCpuLoad())),
                SAMPLE_INTERVAL_MILLIS,
                SAMPLE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private synchronized void addSample(int percent) {
    contentionPercent += (percent - contentionPercent) / AVERAGED_SAMPLE_COUNT;
  }

  synchronized int getContentionPercent() {
    return (int) contentionPercent;
  }

  /** Each load is from 0 to 1, or negative if it is unknown. */
  static int computeContentionPercent(double machineLoad, double processLoad) {
    return machineLoad < SATURATED_LOAD || processLoad < 0
        ? 0
        : (int) Math.round(100 * Math.max(0, machineLoad - processLoad));
  }
}
