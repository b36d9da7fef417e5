package dev.factd.core.memory;

import dev.factd.core.fact.FirstCommitSizes;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests and results of one node by the bytes that they add. A replica must apply
 * whatever is logged, so a step is admitted only if it fits on every node, together with the steps
 * that no report reflects yet. Thread-safe.
 */
public final class MemoryAdmission {
  /** Every definition has reserved at least this for its first commit. */
  public static final int RESERVED_COMMIT_BYTES = FirstCommitSizes.MIN_COMMIT_BYTES;

  /** A status row, and a slot in the leader's and in the replica's table of stale facts. */
  public static final int STALE_FACT_BYTES = 120;

  // Covers the application on a follower, its next heartbeat, and the gossip of that heartbeat.
  private static final int UNREPORTED_UPDATE_COUNT = 5;
  private static final long MIN_LOG_BYTES = 2 << 20;
  private static final long MAX_LOG_BYTES = 32 << 20;
  // A node has about three copies of an unapplied entry, which then take a tenth of its heap.
  private static final int LOG_HEAP_DIVISOR = 32;
  // The headroom for new data and this part of it again stay below a limit.
  private static final int CONCURRENT_STEP_DIVISOR = 4;

  /**
   * {@code isTemporary} if the step fits unless unreported steps or unconfirmed bytes take the
   * memory, or if a compaction may make it fit.
   */
  public record Refusal(String reason, boolean isTemporary) {}

  /** {@code safeByteCount} is the lowest {@link MemoryLevel#getSafeHeadroomBytes} of any node. */
  private record Headroom(long byteCount, long safeByteCount, int nodeId, MemoryLimit limit) {
    Headroom selectSmaller(Headroom other) {
      Headroom smaller = byteCount <= other.byteCount ? this : other;
      return new Headroom(
          smaller.byteCount,
          Math.min(safeByteCount, other.safeByteCount),
          smaller.nodeId,
          smaller.limit);
    }
  }

  // The node that has the least headroom, for each level and kind of limit.
  private final Map<MemoryLevel, Map<MemoryLimit.Kind, Headroom>> headrooms =
      new EnumMap<>(MemoryLevel.class);
  // The steps that have ended in each of the last intervals between updates.
  private final ArrayDeque<MemorySize> endedSizes = new ArrayDeque<>();
  private MemorySize endedSize = MemorySize.ZERO;
  private MemorySize unreportedSize = MemorySize.ZERO;
  private int nodeCount;
  private volatile long maxLogBytes = MAX_LOG_BYTES;
  private final HeapBudgets budgets = new HeapBudgets();
  private final AtomicLong freeRowCount = new AtomicLong(Long.MAX_VALUE);

  /** Call once in each heartbeat interval. {@code replicaCount} is that of this node. */
  public synchronized void update(MemoryReports reports, int replicaCount) {
    nodeCount = reports.getNodeCount();
    headrooms.clear();
    reports.forEachLimit(
        (nodeId, limit) -> {
          for (MemoryLevel level : MemoryLevel.values()) {
            long byteCount = level.getHeadroomBytes(limit);
            headrooms
                .computeIfAbsent(level, _ -> new EnumMap<>(MemoryLimit.Kind.class))
                .merge(
                    limit.getKind(),
                    new Headroom(byteCount, level.getSafeHeadroomBytes(limit), nodeId, limit),
                    Headroom::selectSmaller);
          }
        });
    long heapBytes = reports.findSmallestHeapBytes();
    maxLogBytes =
        Math.clamp(
            heapBytes / LOG_HEAP_DIVISOR / Math.max(1, replicaCount), MIN_LOG_BYTES, MAX_LOG_BYTES);
    budgets.update(heapBytes, replicaCount);
    endedSizes.add(endedSize);
    endedSize = MemorySize.ZERO;
    if (endedSizes.size() > UNREPORTED_UPDATE_COUNT) {
      unreportedSize = unreportedSize.minus(endedSizes.remove());
    }
  }

  /** Call with each {@link #update}. See {@link MemoryReports#getRowHeadroomBytes}. */
  public void setRowHeadroom(long byteCount) {
    freeRowCount.set(byteCount / STALE_FACT_BYTES / UNREPORTED_UPDATE_COUNT);
  }

  /** Whether this node has the memory for further status rows. */
  public boolean hasCapacityForRows() {
    return freeRowCount.get() > 0;
  }

  public void recordAddedRows(int rowCount) {
    freeRowCount.addAndGet(-rowCount);
  }

  /** Returns the bytes that one shard may have logged and not yet applied. */
  public long getMaxLogBytes() {
    return maxLogBytes;
  }

  public HeapBudgets getBudgets() {
    return budgets;
  }

  /** Whether any node refuses new data. */
  public synchronized boolean hasShortage() {
    return headrooms.getOrDefault(MemoryLevel.NEW_DATA, Map.of()).values().stream()
        .anyMatch(headroom -> headroom.byteCount() == 0);
  }

  /**
   * Whether a step still fits if every other node admits as much at the same time, beside one step
   * that takes all of the headroom.
   */
  public synchronized boolean fitsBesideOtherNodes(MemorySize size) {
    return nodeCount <= 1
        || headrooms.getOrDefault(MemoryLevel.NEW_DATA, Map.of()).values().stream()
            .allMatch(
                headroom ->
                    nodeCount * MemoryLevel.selectBytes(size, headroom.limit().getKind())
                        <= headroom.byteCount() / CONCURRENT_STEP_DIVISOR);
  }

  /** Returns null if the step is admitted. The caller must then call {@link #endStep}. */
  public synchronized @Nullable Refusal tryReserve(MemorySize size, MemoryLevel level) {
    Refusal refusal = null;
    for (Headroom headroom : headrooms.getOrDefault(level, Map.of()).values()) {
      MemoryLimit.Kind kind = headroom.limit().getKind();
      long byteCount = MemoryLevel.selectBytes(size, kind);
      if (byteCount == 0 && level.compareTo(MemoryLevel.NEW_DATA) > 0) {
        continue;
      }
      // Every other node may have admitted as much as this one.
      long unreportedBytes = nodeCount * MemoryLevel.selectBytes(unreportedSize, kind);
      if (headroom.byteCount() == 0 || byteCount > headroom.byteCount()) {
        if (!level.awaitsCompaction(headroom.limit())) {
          return refuse(headroom, level, false);
        }
        refusal = refuse(headroom, level, true);
      } else if (byteCount > 0 && byteCount + unreportedBytes > headroom.safeByteCount()) {
        refusal = refuse(headroom, level, true);
      }
    }
    if (refusal == null) {
      unreportedSize = unreportedSize.plus(size);
    }
    return refusal;
  }

  /** The admitted step has applied on this node, or has failed. */
  public synchronized void endStep(MemorySize size) {
    endedSize = endedSize.plus(size);
  }

  private static Refusal refuse(Headroom headroom, MemoryLevel level, boolean isTemporary) {
    String verb = headroom.byteCount() == 0 ? "needs" : isTemporary ? "may need" : "would need";
    return new Refusal(
        "node %s is short of memory: it %s %s"
            .formatted(headroom.nodeId(), verb, level.describeExcess(headroom.limit())),
        isTemporary);
  }
}
