package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event.Slowdown;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.launcher.CpuThrottle;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Injects faults under which every process keeps running and a majority stays connected. Each
 * method blocks for the fault's duration, and ends the fault. Thread-safe; faults may overlap.
 */
public final class GrayFaults {
  private final Run run;
  private final Partitions partitions;
  private final Map<Integer, List<Slowdown>> slowdownsByNode = new HashMap<>();

  GrayFaults(Run run, Partitions partitions) {
    this.run = run;
    this.partitions = partitions;
  }

  public void cutLink(List<Integer> nodeIds, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("cut_link %s %s", nodeIds, duration);
    long startNanos = System.nanoTime();
    partitions.cutLink(nodeIds);
    try {
      duration.waitUntilEnd();
    } finally {
      partitions.restoreLink(nodeIds);
    }
    recordFault("cut_link", nodeIds, startNanos);
  }

  public void isolateWorkers(LocalNode node, FaultDuration duration) throws InterruptedException {
    run.printProgress("isolate_workers %d %s", node.getId(), duration);
    WorkerProxy proxy = run.getParticipants().getWorkerProxy();
    long startNanos = System.nanoTime();
    proxy.beginIsolation(node.getEndpoint());
    try {
      duration.waitUntilEnd();
    } finally {
      proxy.endIsolation(node.getEndpoint());
      run.getFaults().recordFault(FaultKind.NODE_SLOW, node.getId(), startNanos);
    }
    recordFault("isolate_workers", List.of(node.getId()), startNanos);
  }

  public void slowNode(LocalNode node, Slowdown slowdown, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("slow_node %d %s: %s", node.getId(), duration, slowdown);
    long startNanos = System.nanoTime();
    updateDelays(node, slowdowns -> slowdowns.add(slowdown));
    try (CpuThrottle _ =
        slowdown.cpuFraction() < 1
            ? new CpuThrottle(node.getProcess(), slowdown.cpuFraction())
            : null) {
      duration.waitUntilEnd();
    } finally {
      updateDelays(node, slowdowns -> slowdowns.remove(slowdown));
      run.getFaults().recordFault(FaultKind.NODE_SLOW, node.getId(), startNanos);
    }
    recordFault("slow_node", List.of(node.getId()), startNanos);
  }

  public void breakWorker(int index, FaultDuration duration)
      throws IOException, InterruptedException {
    run.printProgress("break worker %d %s", index, duration);
    run.getParticipants().sendToOne(Role.WORKER, index, new Message.BreakFunctions(true));
    try {
      duration.waitUntilEnd();
    } finally {
      run.getParticipants().sendToOne(Role.WORKER, index, new Message.BreakFunctions(false));
    }
  }

  /** The delays of overlapping slowdowns add up. */
  private synchronized void updateDelays(LocalNode node, Consumer<List<Slowdown>> update)
      throws IOException {
    List<Slowdown> slowdowns =
        slowdownsByNode.computeIfAbsent(node.getId(), _ -> new ArrayList<>());
    update.accept(slowdowns);
    int delayMillis = slowdowns.stream().mapToInt(Slowdown::delayMillis).sum();
    node.setDelayMillis(run.getOptions().peerDelayMillis + delayMillis);
    node.setClientDelayMillis(delayMillis);
    node.setSyncDelayMillis(slowdowns.stream().mapToInt(Slowdown::syncDelayMillis).sum());
  }

  private void recordFault(String type, List<Integer> nodeIds, long startNanos)
      throws InterruptedException {
    run.getFaults().recordRejoin(type, nodeIds, new Interval(startNanos, System.nanoTime()));
  }
}
