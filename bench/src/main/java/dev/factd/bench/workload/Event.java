package dev.factd.bench.workload;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a workload's {@code events}. */
public sealed interface Event {
  /** The start, in seconds from the start of measurement. */
  double atSeconds();

  /** Changes the records once, in one write. */
  record Storm(double atSeconds, String evidence, List<Integer> indexes) implements Event {}

  /** Changes each of the records at a fixed rate. */
  record Churn(
      double atSeconds,
      String evidence,
      List<Integer> indexes,
      double ratePerSecond,
      double durationSeconds)
      implements Event {}

  /** Adds lookups for a limited time. */
  record LookupBurst(double atSeconds, Workload.Lookups lookups, double durationSeconds)
      implements Event {}

  /** Creates facts that read the family {@code from}, and deletes each after its lifetime. */
  record CreateAndDelete(
      double atSeconds,
      String from,
      double ratePerSecond,
      double lifetimeSeconds,
      double durationSeconds)
      implements Event {}

  /** Pauses, kills or breaks a fraction of the worker processes. */
  record WorkerFault(
      double atSeconds, WorkerFault.Kind kind, double fraction, double durationSeconds)
      implements Event {
    public enum Kind {
      PAUSE_WORKERS,
      KILL_WORKERS,
      /** Every function throws at once. */
      BREAK_WORKERS
    }
  }

  /** Pauses or kills a node. */
  record NodeFault(double atSeconds, NodeFault.Kind kind, Target target, double durationSeconds)
      implements Event {
    public enum Kind {
      PAUSE_NODE,
      KILL_NODE,
      /** Kills every node in the target's zone. */
      KILL_ZONE,
      WIPE_NODE,
      ROLLBACK_NODE
    }
  }

  /** Disconnects the targets from the other nodes; if {@code isOneWay}, only what they send. */
  record Partition(double atSeconds, List<Target> targets, boolean isOneWay, double durationSeconds)
      implements Event {}

  /** Drops the messages between the two targets. */
  record CutLink(double atSeconds, List<Target> targets, double durationSeconds) implements Event {}

  /** Drops the traffic between all workers and the target. */
  record IsolateWorkers(double atSeconds, Target target, double durationSeconds) implements Event {}

  /** Slows the network, the disk or the processor of the target. */
  record SlowNode(double atSeconds, Target target, Slowdown slowdown, double durationSeconds)
      implements Event {}

  /** Delays of 0 and a {@code cpuFraction} of 1 have no effect. */
  record Slowdown(int delayMillis, int syncDelayMillis, double cpuFraction) {}

  /** Raises the function version of a fact family and replaces the workers. */
  record UpgradeFunction(double atSeconds, String facts) implements Event {}

  record RolloutFunction(double atSeconds, String facts) implements Event {}

  /**
   * Restarts the nodes one at a time, on {@code build} or else on the build of their first start.
   */
  record RestartNodes(double atSeconds, @Nullable Path build, boolean shouldFinalize)
      implements Event {}

  /** Adds a node to the cluster. */
  record AddNode(double atSeconds) implements Event {}

  /** Removes a node from the cluster. */
  record RemoveNode(double atSeconds, Target target) implements Event {}

  /** Kills a subscriber before it acknowledges, then restarts it. */
  record StopSubscriber(double atSeconds, int index, double durationSeconds) implements Event {}

  /** Selects a node. {@code index} applies to INDEX only. */
  record Target(Target.Kind kind, int index) {
    public enum Kind {
      INDEX,
      LEADER,
      RANDOM
    }
  }
}
