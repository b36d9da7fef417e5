package dev.factd.core.root;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** The highest value that each node has reported, initially 0. Runs on the node loop. */
final class MajorityTracker {
  private final Int2LongOpenHashMap values = new Int2LongOpenHashMap();

  void recordValue(int nodeId, long value) {
    values.mergeLong(nodeId, value, Math::max);
  }

  long getValue(int nodeId) {
    return values.get(nodeId);
  }

  /** Returns the highest value that a majority of {@code voters} has reached. */
  long findMajorityValue(List<Integer> voters) {
    long[] sorted = new long[voters.size()];
    Arrays.setAll(sorted, index -> getValue(voters.get(index)));
    Arrays.sort(sorted);
    // A node that has not been added to its cluster yet knows no voter.
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
