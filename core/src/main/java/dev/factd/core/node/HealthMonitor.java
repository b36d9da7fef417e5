package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.health.DegradationPolicy;
import dev.factd.core.health.LargePacketProbe;
import dev.factd.core.health.MovingAverage;
import dev.factd.core.health.RoundTripMonitor;
import dev.factd.core.health.WorkerReachability;
import dev.factd.core.wire.HealthReport;
import dev.factd.protocol.Degradation;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures this node's health, and hands over its leaderships while it is degraded, passes no
 * barrier or lacks their indexes. Runs on the node loop.
 */
final class HealthMonitor {
  /** After barriers have failed for this long, they would have failed on other nodes too. */
  private static final long BARRIER_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  final RoundTripMonitor roundTrips;
  final LargePacketProbe largePackets;
  final WorkerReachability workers;

  private final Member member;
  private final Environment environment;
  private final MovingAverage syncWait = new MovingAverage();
  private final DegradationPolicy policy = new DegradationPolicy();
  private HealthReport report = HealthReport.getDefaultInstance();
  private volatile boolean isDiskStalled;

  /** When a disk operation had last been running for longer than the demotion timeout. */
  private long lastLongWaitNanos;

  private long lastBarrierNanos;

  HealthMonitor(Member member, Environment environment, MessageRouter router) {
    this.member = member;
    this.environment = environment;
    this.roundTrips =
        new RoundTripMonitor(
            member.getConfig().nodeId(), member.loop::getNanoTime, router::sendMessage);
    this.largePackets =
        new LargePacketProbe(
            member.getConfig().nodeId(), member.loop::getNanoTime, router::sendMessage);
    this.workers = new WorkerReachability(member.loop::getNanoTime);
    this.lastBarrierNanos = member.loop.getNanoTime();
  }

  HealthReport getReport() {
    return report;
  }

  /**
   * Returns whether the disk has hung for so long that the other nodes demote this one, and has not
   * yet finished the operations of that time. Those may cause the next demotion. Thread-safe.
   */
  boolean isDiskStalled() {
    return isDiskStalled;
  }

  private void recordDiskWait(long waitNanos) {
    long nowNanos = member.loop.getNanoTime();
    if (waitNanos > FailureDetector.UNREACHABLE_NANOS) {
      lastLongWaitNanos = nowNanos;
      isDiskStalled = true;
    } else if (waitNanos <= nowNanos - lastLongWaitNanos) {
      isDiskStalled = false;
    }
  }

  /** Call before each periodic heartbeat. */
  void tick() {
    List<Integer> liveNodeIds = member.directory.listLiveNodeIds();
    roundTrips.sendPings(liveNodeIds);
    boolean hasLostEntries = environment.hasLostEntries();
    if (member.getLayout().getFeatureLevel() > 0) {
      largePackets.tick(hasLostEntries, liveNodeIds);
    }
    long diskWaitNanos = environment.getDiskWaitNanos();
    recordDiskWait(diskWaitNanos);
    syncWait.addSample(isDiskStalled() ? diskWaitNanos : environment.getSyncWaitNanos());
    HealthReport.Builder measured =
        HealthReport.newBuilder()
            .setRoundTripMicros(roundTrips.computeObservedMicros())
            .setSyncMicros(syncWait.getMeanMicros())
            .setCpuContentionPercent(environment.getCpuContentionPercent())
            .setDiskWaitMicros(TimeUnit.NANOSECONDS.toMicros(diskWaitNanos))
            .setHasLostEntries(hasLostEntries || largePackets.isLossSuspected())
            .setWorkerCount(workers.countReachableWorkers());
    if (member.getLayout().getFeatureLevel() > 0) {
      measured.setCpu(environment.getCpuReport());
    }
    // A node that is still starting is not compared with the others.
    policy.recordReports(
        measured.build(),
        member.isReady() || isDiskStalled() ? member.directory.listHealthReports() : List.of());
    Degradation previous = report.getDegradation();
    report = measured.setDegradation(policy.getDegradation()).build();
    if (report.getDegradation() != previous) {
      environment.onDegradationChange(report);
    }
    new LeadershipHandover(member).transferUnindexedShards();
    if (member.getBarrier().isHealthy()) {
      lastBarrierNanos = member.loop.getNanoTime();
    }
    if (member.loop.getNanoTime() - lastBarrierNanos > BARRIER_OUTAGE_NANOS) {
      // A leader without barriers commits no repair and changes no layout.
      new LeadershipHandover(member).transferToHealthyNodes(/* canRepair= */ false);
    } else if (report.getDegradation() != Degradation.DEGRADATION_NONE) {
      new LeadershipHandover(member)
          .transferToHealthyNodes(
              !isDiskStalled()
                  && !report.getHasLostEntries()
                  && report.getDegradation() != Degradation.DEGRADATION_UNREACHABLE_BY_WORKERS);
    }
  }
}
