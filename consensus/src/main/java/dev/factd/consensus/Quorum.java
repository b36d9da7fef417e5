package dev.factd.consensus;

import java.util.List;
import java.util.function.IntPredicate;

/** The nodes that a decision needs: a majority of each of {@code voterSets}. */
public record Quorum(List<List<Integer>> voterSets) {
  /** No set of nodes reaches this quorum. */
  public static final Quorum UNKNOWN = new Quorum(List.of());

  /** Returns the quorum of {@code voterSets}, which may have duplicates. */
  public static Quorum createDistinct(List<List<Integer>> voterSets) {
    return new Quorum(voterSets.stream().distinct().toList());
  }

  public boolean isReachedBy(IntPredicate nodeFilter) {
    for (List<Integer> voters : voterSets) {
      if (!hasMajority(voters, nodeFilter)) {
        return false;
      }
    }
    return !voterSets.isEmpty();
  }

  public boolean isVoter(int nodeId) {
    for (List<Integer> voters : voterSets) {
      if (voters.contains(nodeId)) {
        return true;
      }
    }
    return false;
  }

  public static boolean hasMajority(List<Integer> voters, IntPredicate nodeFilter) {
    int matchCount = 0;
    for (int voter : voters) {
      if (nodeFilter.test(voter)) {
        matchCount++;
      }
    }
    return 2 * matchCount > voters.size();
  }
}
