package dev.factd.core.memory;

import dev.factd.core.table.MemorySize;
import dev.factd.core.table.SnapshotBudget;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.MemoryReport;
import dev.factd.core.wire.ShardSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What the heartbeats say about the memory of the nodes. Runs on the node loop. */
public final class MemoryReports {
  private static final int SNAPSHOT_HEAP_DIVISOR = 20;

  private final Map<Integer, List<MemoryLimit>> latestLimits = new TreeMap<>();
  // A node that restarts reports little until it has loaded its data, but then is as full as
  // before. Its last report as a ready node therefore counts too.
  private final Map<Integer, List<MemoryLimit>> readyLimits = new HashMap<>();
  private final Map<Integer, MemorySize> shardSizes = new HashMap<>();

  public void recordReport(int nodeId, MemoryReport report, boolean isReady) {
    latestLimits.put(nodeId, report.getLimitsList());
    if (isReady) {
      readyLimits.put(nodeId, report.getLimitsList());
    }
    for (ShardSize size : report.getShardSizesList()) {
      shardSizes.put(size.getShard(), new MemorySize(size.getHeapBytes(), size.getOffHeapBytes()));
    }
  }

  /** Forgets the nodes that {@code isMember} rejects. */
  public void retainNodes(IntPredicate isMember) {
    latestLimits.keySet().removeIf(nodeId -> !isMember.test(nodeId));
    readyLimits.keySet().retainAll(latestLimits.keySet());
  }

  /** Returns the memory that a new replica of the shard needs, or null if it is not reported. */
  public @Nullable MemorySize getShardSize(int shard) {
    return shardSizes.get(shard);
  }

  /** Returns the highest level that the node has reached as a phrase, or an empty string. */
  public String describeShortage(int nodeId) {
    for (MemoryLevel level : List.of(MemoryLevel.GROWTH, MemoryLevel.NEW_DATA)) {
      for (MemoryLimit limit : getLimits(nodeId)) {
        if (level.getHeadroomBytes(limit) == 0) {
          return "needs " + level.describeExcess(limit);
        }
      }
    }
    return "";
  }

  /** Whether the node refuses longer values for lack of off-heap memory. */
  public boolean isShortOffHeap(int nodeId) {
    return getLimits(nodeId).stream()
        .anyMatch(
            limit ->
                limit.getKind() != MemoryLimit.Kind.KIND_HEAP
                    && MemoryLevel.GROWTH.getHeadroomBytes(limit) == 0);
  }

  /** See {@link MemoryLevel#getRowHeadroomBytes}. */
  public long getRowHeadroomBytes(int nodeId) {
    return getLimits(nodeId).stream()
        .mapToLong(MemoryLevel::getRowHeadroomBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Lets the node's snapshots use memory whose use causes no refusal, and always some heap. */
  public void updateSnapshotBudget(int nodeId, SnapshotBudget budget) {
    long heapBytes = Long.MAX_VALUE;
    long offHeapBytes = Long.MAX_VALUE;
    boolean isExhausted = false;
    for (MemoryLimit limit : latestLimits.getOrDefault(nodeId, List.of())) {
      long headroomBytes = MemoryLevel.getSnapshotHeadroomBytes(limit);
      if (limit.getKind() == MemoryLimit.Kind.KIND_HEAP) {
        // A report of the heap lags, and other work in progress needs the same headroom.
        heapBytes = Math.max(limit.getLimitBytes() / SNAPSHOT_HEAP_DIVISOR, headroomBytes / 2);
      } else {
        offHeapBytes = Math.min(offHeapBytes, headroomBytes);
        isExhausted |= MemoryLevel.isOffHeapExhausted(limit);
      }
    }
    budget.update(heapBytes, offHeapBytes, isExhausted);
  }

  int getNodeCount() {
    return latestLimits.size();
  }

  long findSmallestHeapBytes() {
    return latestLimits.values().stream()
        .flatMap(List::stream)
        .filter(limit -> limit.getKind() == MemoryLimit.Kind.KIND_HEAP)
        .mapToLong(MemoryLimit::getLimitBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void forEachLimit(BiConsumer<Integer, MemoryLimit> action) {
    for (int nodeId : latestLimits.keySet()) {
      getLimits(nodeId).forEach(limit -> action.accept(nodeId, limit));
    }
  }

  List<MemoryLimit> getLimits(int nodeId) {
    List<MemoryLimit> limits = new ArrayList<>(latestLimits.getOrDefault(nodeId, List.of()));
    for (MemoryLimit ready : readyLimits.getOrDefault(nodeId, List.of())) {
      // The operator may have raised the limit for the restart.
      limits.replaceAll(
          limit ->
              limit.getKind() == ready.getKind() && ready.getUsedBytes() > limit.getUsedBytes()
                  ? limit.toBuilder().setUsedBytes(ready.getUsedBytes()).build()
                  : limit);
    }
    return limits;
  }
}
