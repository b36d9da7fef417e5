package dev.factd.bench.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.control.Role;
import dev.factd.bench.report.Figures;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.ThreadUsage;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The resources that the local processes of a run have used since this object's creation. */
final class PhaseUsage {
  private final Run run;
  private final Map<String, ThreadUsage> startUsagesByKind;
  private final double startServerCpuSeconds;
  private final double startClientCpuSeconds;

  PhaseUsage(Run run) {
    this.run = run;
    startUsagesByKind = readThreadUsages(run);
    startServerCpuSeconds = run.sumServerCpuSeconds();
    startClientCpuSeconds = sumClientCpuSeconds(run);
  }

  /** Returns the heap bytes that the nodes have allocated, or NaN without a local cluster. */
  static double sumAllocatedBytes(Run run) throws IOException {
    if (!run.hasLocalCluster()) {
      return Double.NaN;
    }
    long byteCount = 0;
    for (LocalNode node : run.getCluster().getNodes()) {
      byteCount += node.getProcess().getCounters().readAllocatedBytes();
    }
    return (double) byteCount;
  }

  double getServerCpuSeconds() {
    return run.sumServerCpuSeconds() - startServerCpuSeconds;
  }

  /** Returns the CPU time of workers and subscribers, or NaN unless they are local. */
  double getClientCpuSeconds() {
    return sumClientCpuSeconds(run) - startClientCpuSeconds;
  }

  /** Puts the nodes' {@code context_switch_count}, and their {@code threads} by kind. */
  void putThreadFigures(ObjectNode figures) {
    ObjectNode threads = figures.putObject("threads");
    long switchCount = 0;
    for (Map.Entry<String, ThreadUsage> entry : readThreadUsages(run).entrySet()) {
      ThreadUsage usage =
          entry.getValue().minus(startUsagesByKind.getOrDefault(entry.getKey(), ThreadUsage.ZERO));
      if (usage.cpuNanos() > 0) {
        switchCount += usage.contextSwitchCount();
        threads
            .putObject(entry.getKey())
            .put("cpu_s", Figures.divideCount(usage.cpuNanos(), 1e9))
            .put("context_switch_count", usage.contextSwitchCount());
      }
    }
    figures.put("context_switch_count", threads.isEmpty() ? null : Long.valueOf(switchCount));
  }

  private static double sumClientCpuSeconds(Run run) {
    Participants participants = run.getParticipants();
    return participants.isLocal()
        ? participants.sumCpuSeconds(Role.WORKER) + participants.sumCpuSeconds(Role.SUBSCRIBER)
        : Double.NaN;
  }

  private static Map<String, ThreadUsage> readThreadUsages(Run run) {
    Map<String, ThreadUsage> usagesByKind = new TreeMap<>();
    if (run.hasLocalCluster()) {
      run.getCluster().getNodes().forEach(node -> node.addThreadUsages(usagesByKind));
    }
    return usagesByKind;
  }
}
