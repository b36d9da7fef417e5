package dev.factd.server.runtime;

import dev.factd.core.wire.CpuReport;

/**
 * Estimates the share of its CPU time that a node loses to its host and to other processes. The
 * node's own load must not lower it, or each leadership that moves would change the plan. It has no
 * thread or clock. See journal/leader-balance.md.
 */
final class SpeedEstimator {
  /** The time constant of the loads, and of the loss while a shard thread is always busy. */
  private static final double TIME_CONSTANT_NANOS = 3e9;

  /** An idle node cannot see a loss, so it forgets the last one this much more slowly. */
  private static final double IDLE_WEIGHT = 0.05;

  private static final double MIN_BUSY_LOAD = 0.3;
  private static final double MIN_SATURATED_LOAD = 0.8;

  /**
   * The times of one interval. A thread is busy from the start of a task to its end, also while it
   * has no core.
   */
  record Sample(
      long elapsedNanos,
      CpuTimes machine,
      long processCpuNanos,
      long shardCpuNanos,
      long shardBusyNanos,
      long nodeBusyNanos) {
    Sample subtract(Sample earlier) {
      return new Sample(
          elapsedNanos - earlier.elapsedNanos,
          machine.subtract(earlier.machine),
          processCpuNanos - earlier.processCpuNanos,
          shardCpuNanos - earlier.shardCpuNanos,
          shardBusyNanos - earlier.shardBusyNanos,
          nodeBusyNanos - earlier.nodeBusyNanos);
    }
  }

  private double lostShare;
  private double shardLoad;
  private double nodeLoad;

  CpuReport addSample(Sample sample) {
    double elapsedNanos = (double) sample.elapsedNanos();
    // A pause of the whole process is one sample among others.
    double weight = Math.min(0.1, elapsedNanos / TIME_CONSTANT_NANOS);
    double sampleLoad = sample.shardBusyNanos() / elapsedNanos;
    shardLoad += weight * (sampleLoad - shardLoad);
    nodeLoad += weight * (sample.nodeBusyNanos() / elapsedNanos - nodeLoad);
    lostShare +=
        weight * Math.clamp(sampleLoad, IDLE_WEIGHT, 1) * (computeLostShare(sample) - lostShare);
    return CpuReport.newBuilder()
        .setLostPercent((int) Math.round(100 * lostShare))
        .setAreShardThreadsBusy(shardLoad > MIN_BUSY_LOAD)
        .setIsNodeThreadSaturated(nodeLoad > MIN_SATURATED_LOAD)
        .setCpuSetHash(sample.machine().cores().hashCode())
        .build();
  }

  /**
   * The shard threads' delay includes waits for the node's own threads, and the share of other
   * processes includes cores that the node does not need. Their minimum has neither.
   */
  private static double computeLostShare(Sample sample) {
    CpuTimes machine = sample.machine();
    long requestedNanos = machine.busyNanos() + machine.stolenNanos();
    double stolenShare = computeShare(machine.stolenNanos(), requestedNanos);
    double unavailableShare =
        computeShare(
            requestedNanos - sample.processCpuNanos(), requestedNanos + machine.idleNanos());
    double delayedShare =
        computeShare(sample.shardBusyNanos() - sample.shardCpuNanos(), sample.shardBusyNanos());
    return Math.max(stolenShare, Math.min(unavailableShare, delayedShare));
  }

  private static double computeShare(long partNanos, long totalNanos) {
    return totalNanos <= 0 ? 0 : Math.clamp((double) partNanos / totalNanos, 0, 1);
  }
}
