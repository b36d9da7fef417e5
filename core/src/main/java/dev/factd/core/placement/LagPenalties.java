package dev.factd.core.placement;

import dev.factd.core.placement.LeaderPlanner.ShardLeadership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers which nodes fell behind in recent storms, so that the next one starts balanced. That
 * covers the causes that no CPU counter shows, such as a slow processor. See
 * journal/leader-balance.md.
 */
public final class LagPenalties {
  /** The backlogs of equal nodes differ by this many facts. */
  private static final int TOLERATED_LAG_COUNT = 4_000;

  /** A node that is this many further facts behind gets the whole {@link #PENALTY_PER_SECOND}. */
  private static final double FULL_LAG_COUNT = 16_000;

  private static final double PENALTY_PER_SECOND = 0.25;
  private static final double MAX_PENALTY = 1;
  private static final double TIME_CONSTANT_SECONDS = 60;

  // By node id, the negated logarithm of the capacity factor.
  private final Map<Integer, Double> penalties = new TreeMap<>();

  /** {@code leaderships} omits those that have just moved, whose lag is that of the transfer. */
  public void recordBacklogs(List<ShardLeadership> leaderships, double elapsedSeconds) {
    penalties.replaceAll(
        (_, penalty) -> penalty * Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS));
    int medianCount = LeaderPlanner.computeMedianBacklog(leaderships);
    // Outside a storm, a backlog belongs to its shard, and would follow it from node to node.
    if (medianCount == 0) {
      return;
    }
    Map<Integer, Integer> minCounts = new TreeMap<>();
    leaderships.forEach(led -> minCounts.merge(led.leaderId(), led.backlogCount(), Math::min));
    minCounts.forEach(
        (nodeId, count) -> {
          double lag =
              Math.clamp((count - medianCount - TOLERATED_LAG_COUNT) / FULL_LAG_COUNT, 0, 1);
          double penalty =
              penalties.getOrDefault(nodeId, 0.0) + lag * PENALTY_PER_SECOND * elapsedSeconds;
          penalties.put(nodeId, Math.min(MAX_PENALTY, penalty));
        });
  }

  /** Returns a factor of at most 1. */
  public double getCapacityFactor(int nodeId) {
    return Math.exp(-penalties.getOrDefault(nodeId, 0.0));
  }
}
