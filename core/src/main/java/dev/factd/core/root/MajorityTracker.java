package dev.factd.core.root;

import dev.factd.consensus.Quorum;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The highest value that each node has reported, initially 0. Runs on the node loop. */
final class MajorityTracker {
  private final Int2LongOpenHashMap values = new Int2LongOpenHashMap();

  // By node, the number of reports before the one with its highest value.
  private final Int2LongOpenHashMap arrivalOrders = new Int2LongOpenHashMap();
  private final IntOpenHashSet refusingIds = new IntOpenHashSet();
  private long reportCount;

  void recordValue(int nodeId, long value) {
    refusingIds.remove(nodeId);
    if (value > values.get(nodeId)) {
      values.put(nodeId, value);
      arrivalOrders.put(nodeId, reportCount++);
    }
  }

  /** Records a reply that does not count, as from a replica that is recovering. */
  void recordRefusal(int nodeId) {
    refusingIds.add(nodeId);
  }

  /**
   * Returns the majority of {@code voters} to ask next. It prefers {@code recipientIds}, which get
   * a message anyway, and then the nodes that reported the highest value first.
   */
  List<Integer> selectMajority(List<Integer> voters, Set<Integer> recipientIds) {
    List<Integer> sorted = new ArrayList<>(voters);
    sorted.sort(
        Comparator.<Integer, Boolean>comparing(id -> refusingIds.contains((int) id))
            .thenComparing(id -> !recipientIds.contains(id))
            .thenComparingLong(id -> -getValue(id))
            .thenComparingLong(id -> arrivalOrders.get((int) id)));
    return sorted.subList(0, Math.min(sorted.size(), sorted.size() / 2 + 1));
  }

  long getValue(int nodeId) {
    return values.get(nodeId);
  }

  /** Returns the highest value that {@code quorum} has reached. */
  long findMajorityValue(Quorum quorum) {
    long value = quorum.equals(Quorum.UNKNOWN) ? 0 : Long.MAX_VALUE;
    for (List<Integer> voters : quorum.voterSets()) {
      long[] sorted = new long[voters.size()];
      Arrays.setAll(sorted, index -> getValue(voters.get(index)));
      Arrays.sort(sorted);
      value = Math.min(value, sorted[(sorted.length - 1) / 2]);
    }
    return value;
  }
}
