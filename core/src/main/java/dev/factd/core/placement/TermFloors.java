package dev.factd.core.placement;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.wire.ClusterLayout;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/**
 * Records a bound on the public term of each shard that a split created, as a pure function. Format
 * 2 could put that term ahead of the clock, so an epoch would not exceed it if the shard is lost.
 */
public final class TermFloors {
  /** Elections then need no new layout. */
  private static final long TERM_MARGIN = 100_000;

  private TermFloors() {}

  /**
   * Returns the layout of the next generation, or empty if no term exceeds its bound.
   *
   * @param leaderTerms returns a shard's public term, or 0 if it has no leader
   */
  public static Optional<ClusterLayout> planNextLayout(
      ClusterLayout layout, IntToLongFunction leaderTerms) {
    ClusterLayout.Builder next = null;
    int firstChild = Layouts.getShardMap(layout).foundingCount();
    for (int shard = firstChild; shard < layout.getShardsCount(); shard++) {
      long term = leaderTerms.applyAsLong(shard);
      if (RecoveryEpoch.isBetween(0, term) && term > layout.getTermFloorsOrDefault(shard, 0)) {
        if (next == null) {
          next = layout.toBuilder().setGeneration(layout.getGeneration() + 1);
        }
        next.putTermFloors(shard, term + TERM_MARGIN);
      }
    }
    return Optional.ofNullable(next).map(ClusterLayout.Builder::build);
  }
}
