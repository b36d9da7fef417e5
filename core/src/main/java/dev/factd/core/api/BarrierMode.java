package dev.factd.core.api;

import java.util.Locale;

/**
 * How a node learns that its evidence table has every acknowledged write. Every node serves the
 * requests of all modes, so the nodes of a cluster may differ. See journal/barrier.md.
 */
public enum BarrierMode {
  /** One round trip to a majority of the root voters. The default. */
  QUORUM,

  /**
   * Asks the root leader, which confirms its leadership. A follower sends one request per round
   * instead of one to each voter. It is off because it takes two round trips, and lookups stop
   * during an election. Turn it on only to repeat the comparison.
   */
  READ_INDEX,

  /**
   * Lookups need no round trip while the node holds a read lease. It is off because it requires
   * that the nodes' clock rates differ by less than 25%, and a failed holder blocks writes and
   * lookups until its lease expires. Turn it on if the round trip dominates lookup latency.
   */
  READ_LEASE;

  /** Returns the value of the option {@code --barrier}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
