package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event.Slowdown;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.launcher.CpuThrottle;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.time.Duration;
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

  public void cutLink(List<Integer> nodeIds, Duration duration)
      throws IOException, InterruptedException {
    run.printProgress("cut_link %s for %s s", nodeIds, duration.toMillis() / 1e3);
    long startNanos = System.nanoTime();
    partitions.cutLink(nodeIds);
    try {
      Thread.sleep(duration);
    } finally {
      partitions.restoreLink(nodeIds);
    }
    recordFault("cut_link", nodeIds, startNanos);
  }

  public void isolateWorkers(LocalNode node, Duration duration) throws InterruptedException {
    run.printProgress("isolate_workers %d for %s s", node.getId(), duration.toMillis() / 1e3);
    WorkerProxy proxy = run.getParticipants().getWorkerProxy();
    long startNanos = System.nanoTime();
    proxy.beginIsolation(node.getEndpoint());
    try {
      Thread.sleep(duration);
    } finally {
      proxy.endIsolation(node.getEndpoint());
    }
    recordFault("isolate_workers", List.of(node.getId()), startNanos);
  }

  public void slowNode(LocalNode node, Slowdown slowdown, Duration duration)
      throws IOException, InterruptedException {
    run.printProgress(
        "slow_node %d for %s s: %s", node.getId(), duration.toMillis() / 1e3, slowdown);
    long startNanos = System.nanoTime();
    updateDelays(node, slowdowns -> slowdowns.add(slowdown));
    try {
      if (slowdown.cpuFraction() < 1) {
        CpuThrottle.throttleProcess(node.getProcess(), slowdown.cpuFraction(), duration);
      } else {
        Thread.sleep(duration);
      }
    } finally {
      updateDelays(node, slowdowns -> slowdowns.remove(slowdown));
      if (slowdown.cpuFraction() < 1) {
        run.getFaults().recordFault(FaultKind.NODE_PAUSE, node.getId(), startNanos);
      }
    }
    recordFault("slow_node", List.of(node.getId()), startNanos);
  }

  public void breakWorker(int index, Duration duration) throws IOException, InterruptedException {
    run.printProgress("break worker %d for %s s", index, duration.toMillis() / 1e3);
    run.getParticipants().sendToOne(Role.WORKER, index, new Message.BreakFunctions(true));
    try {
      Thread.sleep(duration);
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
