package dev.factd.consensus.rejoin;

import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The other nodes that a recovering replica waits for, if it has nothing to load or copy.
 *
 * @param queriedIds the nodes whose log positions it lacks
 * @param electorIds the voters among which it waits for a leader, once it has all positions
 */
public record PeerWait(Set<Integer> queriedIds, Set<Integer> electorIds) {
  public static final PeerWait NONE = new PeerWait(Set.of(), Set.of());

  /** Returns whether nothing but the nodes that pass {@code isSilent} delays the replica. */
  public boolean isCausedBy(IntPredicate isSilent) {
    return queriedIds.isEmpty()
        ? electorIds.stream().anyMatch(isSilent::test)
        : queriedIds.stream().allMatch(isSilent::test);
  }
}
