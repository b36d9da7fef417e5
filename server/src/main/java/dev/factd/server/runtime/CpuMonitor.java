package dev.factd.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.factd.core.wire.CpuReport;
import dev.factd.server.runtime.SpeedEstimator.Sample;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much CPU time its host and other processes take from this node. Pings do not show
 * that, because the scheduler prefers a thread that has slept. Thread-safe. See
 * journal/bugs/r18-busy-node.md.
 */
final class CpuMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 250;

  /** Below this load, the machine has idle cores for the node. */
  private static final double SATURATED_LOAD = 0.9;

  /** Nodes on one machine sample at different times, and must not differ because of that. */
  private static final int AVERAGED_SAMPLE_COUNT = 8;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final EventLoops loops;
  private final SpeedEstimator estimator = new SpeedEstimator();
  private @Nullable Sample lastTotals;
  private volatile CpuReport report = CpuReport.getDefaultInstance();
  private double contentionPercent;

  /** Samples on a thread of its own, because a sample reads files. */
  CpuMonitor(EventLoops loops) {
    this.loops = loops;
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("cpu-monitor").factory())
            .scheduleWithFixedDelay(
                this::takeSample,
                SAMPLE_INTERVAL_MILLIS,
                SAMPLE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private void takeSample() {
    Sample totals = readTotals();
    if (lastTotals != null) {
      Sample sample = totals.subtract(lastTotals);
      report = estimator.addSample(sample);
      addSample(
          totals.machine().equals(CpuTimes.UNKNOWN)
              ? computeContentionPercent(system.getCpuLoad(), system.getProcessCpuLoad())
              : computeContentionPercent(sample.machine(), sample.processCpuNanos()));
    }
    lastTotals = totals;
  }

  private Sample readTotals() {
    long shardCpuNanos = 0;
    long shardBusyNanos = 0;
    long nodeBusyNanos = 0;
    for (var started : loops.getShardThreads().listStartedThreads()) {
      LoopThread thread = (LoopThread) started;
      long busyNanos = thread.getBusyNanos();
      if (thread.equals(loops.getNodeIoLoop())) {
        nodeBusyNanos = busyNanos;
      } else if (busyNanos > 0 && !thread.isShuttingDown()) {
        shardBusyNanos += busyNanos;
        shardCpuNanos +=
            ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadProperties().id());
      }
    }
    return new Sample(
        System.nanoTime(),
        CpuTimes.read(),
        system.getProcessCpuTime(),
        shardCpuNanos,
        shardBusyNanos,
        nodeBusyNanos);
  }

  CpuReport getReport() {
    return report;
  }

  private synchronized void addSample(int percent) {
    contentionPercent += (percent - contentionPercent) / AVERAGED_SAMPLE_COUNT;
  }

  synchronized int getContentionPercent() {
    return (int) contentionPercent;
  }

  /** Under a container's CPU limit, the JVM's loads cover only the container. These do not. */
  static int computeContentionPercent(CpuTimes machine, long processCpuNanos) {
    double totalNanos = Math.max(1, machine.busyNanos() + machine.idleNanos());
    return computeContentionPercent(machine.busyNanos() / totalNanos, processCpuNanos / totalNanos);
  }

  /** Each load is from 0 to 1, or negative if it is unknown. */
  static int computeContentionPercent(double machineLoad, double processLoad) {
    return machineLoad < SATURATED_LOAD || processLoad < 0
        ? 0
        : (int) Math.round(100 * Math.max(0, machineLoad - processLoad));
  }
}
