package dev.factd.core.health;

import dev.factd.core.wire.HealthReport;
import dev.factd.protocol.Degradation;
import java.util.Collection;
import java.util.function.ToLongFunction;

/**
 * Decides whether a node is degraded, and so should lead no group. Each limit is relative to the
 * cluster's median, so fewer than half of the nodes can exceed it. Lost entries have no such limit.
 * Time is counted in calls of {@link #recordReports}. The result affects no guarantee. See
 * journal/degraded-nodes.md.
 */
public final class DegradationPolicy {
  /** An outlier differs from the median by more than this factor, and by a margin. */
  private static final int OUTLIER_FACTOR = 3;

  private static final long ROUND_TRIP_MARGIN_MICROS = 6_000;
  private static final long SYNC_MARGIN_MICROS = 50_000;
  private static final long CPU_MARGIN_PERCENT = 30;

  /** The node is degraded when it has been an outlier for this many more ticks than it has not. */
  static final int DEGRADATION_TICKS = 12;

  /** The time without being an outlier that ends a degradation. It doubles with each relapse. */
  static final int MIN_RECOVERY_TICKS = 30;

  /** Being healthy for this long also resets the doubling. */
  static final int MAX_RECOVERY_TICKS = 64 * MIN_RECOVERY_TICKS;

  private Degradation degradation = Degradation.DEGRADATION_NONE;
  private int outlierScore;
  private int recoveryTicks = MIN_RECOVERY_TICKS;
  // The ticks since the last one at which outlierScore indicated a lasting fault.
  private long healthyTickCount = 2L * MAX_RECOVERY_TICKS;

  public Degradation getDegradation() {
    return degradation;
  }

  /** Call every 100 ms. {@code reports} are those of the ready nodes, this one included. */
  public void recordReports(HealthReport ownReport, Collection<HealthReport> reports) {
    Degradation cause = findOutlierCause(ownReport, reports);
    boolean isOutlier = cause != Degradation.DEGRADATION_NONE;
    outlierScore = Math.clamp(outlierScore + (isOutlier ? 1L : -1L), 0, DEGRADATION_TICKS);
    healthyTickCount++;
    if (degradation == Degradation.DEGRADATION_NONE) {
      if (outlierScore == DEGRADATION_TICKS) {
        boolean isRelapse = healthyTickCount < recoveryTicks + MAX_RECOVERY_TICKS;
        recoveryTicks =
            isRelapse ? Math.min(2 * recoveryTicks, MAX_RECOVERY_TICKS) : MIN_RECOVERY_TICKS;
        healthyTickCount = 0;
        degradation = cause;
      }
    } else if (isOutlier && 2 * outlierScore > DEGRADATION_TICKS) {
      healthyTickCount = 0;
    } else if (healthyTickCount >= recoveryTicks) {
      degradation = Degradation.DEGRADATION_NONE;
    }
  }

  private static Degradation findOutlierCause(HealthReport own, Collection<HealthReport> reports) {
    if (own.getHasLostEntries()) {
      return Degradation.DEGRADATION_LARGE_PACKET_LOSS;
    }
    if (reports.isEmpty()) {
      return Degradation.DEGRADATION_NONE;
    }
    if (isOutlier(own, reports, HealthReport::getRoundTripMicros, ROUND_TRIP_MARGIN_MICROS)
        || isOutlier(own, reports, HealthReport::getCpuContentionPercent, CPU_MARGIN_PERCENT)) {
      return Degradation.DEGRADATION_SLOW_RESPONSES;
    }
    if (isOutlier(own, reports, HealthReport::getSyncMicros, SYNC_MARGIN_MICROS)) {
      return Degradation.DEGRADATION_SLOW_DISK;
    }
    long medianWorkerCount = -findUpperMedian(reports, report -> -report.getWorkerCount());
    return (long) OUTLIER_FACTOR * own.getWorkerCount() < medianWorkerCount
        ? Degradation.DEGRADATION_UNREACHABLE_BY_WORKERS
        : Degradation.DEGRADATION_NONE;
  }

  private static boolean isOutlier(
      HealthReport own,
      Collection<HealthReport> reports,
      ToLongFunction<HealthReport> field,
      long margin) {
    return field.applyAsLong(own) > OUTLIER_FACTOR * findUpperMedian(reports, field) + margin;
  }

  private static long findUpperMedian(
      Collection<HealthReport> reports, ToLongFunction<HealthReport> field) {
    return reports.stream().mapToLong(field).sorted().toArray()[reports.size() / 2];
  }
}
