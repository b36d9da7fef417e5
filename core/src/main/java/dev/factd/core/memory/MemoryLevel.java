package dev.factd.core.memory;

import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import java.util.Locale;

/** The share of a memory limit up to which a kind of step is admitted, lowest first. */
public enum MemoryLevel {
  /** The parts of staged writes. Those that a client abandons then cause no shortage of heap. */
  STAGE_PART(75, 70),
  /** New facts and keys, much longer evidence values, and moves that only balance the nodes. */
  NEW_DATA(75, 75),
  /** The outcome of a failed run. Unlike new data, it needs no heap unless it is on the heap. */
  OUTCOME(75, 75),
  /** The rebuild of a replica, and a split. */
  REPLICA(85, 80),
  /** Longer values and results. */
  GROWTH(90, 80),
  /** Values and results that are longer by at most {@link #MAX_VARIATION_BYTES}. */
  VARIATION(93, 83),
  /** The withdrawal and the index postings of a failed run, which take no heap. */
  FAILURE(96, 100),
  /**
   * A larger cell for an evidence record whose value is no longer, but whose header is. Such a put
   * starts or ends a storm, so it may use the reserves.
   */
  HEADER(98, 83),
  /**
   * A result that adds no data beyond what was admitted: a first commit within the reservation of
   * its definition, or a commit that only has longer versions. It may use the reserves, since a
   * refusal would keep the fact stale, and its status row allocated.
   */
  REPAIR(94, 83);

  public static final int MAX_VARIATION_BYTES = 64;

  // The rows of 9 million stale facts. A larger storm continues as its repairs free rows.
  public static final long MAX_RESERVE_BYTES = 1L << 30;

  // A step may end this far above its level. A node therefore reaches the level, and reports it.
  private static final int OVERSHOOT_PERCENT = 1;

  // Snapshots stay this far below the overshoot of NEW_DATA, since a table grows in steps of 3%.
  private static final int SNAPSHOT_MARGIN_PERCENT = 6;

  // This part of the heap in each 0.6 s adds 0.2% before unconfirmed bytes are confirmed.
  private static final int MIN_GROWTH_DIVISOR = 16_384;

  private final int offHeapPercent;
  // The heap also needs capacity for garbage, and for the values that are on their way.
  private final int heapPercent;

  MemoryLevel(int offHeapPercent, int heapPercent) {
    this.offHeapPercent = offHeapPercent;
    this.heapPercent = heapPercent;
  }

  private int getPercent(MemoryLimit limit) {
    return limit.getKind() == MemoryLimit.Kind.KIND_HEAP ? heapPercent : offHeapPercent;
  }

  /** Returns the level of a value or result that grows by {@code addedBytes}. */
  public static MemoryLevel ofGrowth(long addedBytes) {
    return addedBytes <= MAX_VARIATION_BYTES ? VARIATION : GROWTH;
  }

  /** Whether a step is delayed, not refused for good. A refused result would add a withdrawal. */
  boolean awaitsCompaction(MemoryLimit limit) {
    return limit.getIsCompacting() && isGrowth();
  }

  private boolean isGrowth() {
    return this == GROWTH || this == VARIATION || this == REPAIR;
  }

  /**
   * Returns the bytes that status rows may add before the next report. That is unlimited while the
   * reserve for a storm fits, and otherwise stays below the level of the repairs that free them.
   */
  static long getRowHeadroomBytes(MemoryLimit limit) {
    return limit.getKind() == MemoryLimit.Kind.KIND_HEAP
            || limit.getUsedBytes() + limit.getReservedBytes()
                < limit.getLimitBytes() * FAILURE.offHeapPercent / 100
        ? Long.MAX_VALUE
        : limit.getLimitBytes() * GROWTH.offHeapPercent / 100 - limit.getUsedBytes();
  }

  /** Returns the bytes that the original records of open snapshots may add. */
  static long getSnapshotHeadroomBytes(MemoryLimit limit) {
    long marginBytes = limit.getLimitBytes() * SNAPSHOT_MARGIN_PERCENT / 100;
    return Math.max(0, NEW_DATA.getHeadroomBytes(limit) - marginBytes);
  }

  /** Whether the memory in use, without any reserve, has reached the highest level. */
  static boolean isOffHeapExhausted(MemoryLimit limit) {
    return limit.getUsedBytes() >= limit.getLimitBytes() * FAILURE.offHeapPercent / 100;
  }

  /** Returns the bytes that steps may add, which is 0 if the limit has reached this level. */
  long getHeadroomBytes(MemoryLimit limit) {
    // Values may use the memory that is expected, which is partly meant for them.
    long usedBytes =
        limit.getUsedBytes()
            + (this == REPAIR || this == HEADER
                ? 0
                : Math.min(limit.getReservedBytes(), MAX_RESERVE_BYTES))
            + (compareTo(GROWTH) < 0 ? limit.getExpectedBytes() : 0);
    int percent = getPercent(limit);
    return usedBytes >= limit.getLimitBytes() * percent / 100
        ? 0
        : limit.getLimitBytes() * (percent + OVERSHOOT_PERCENT) / 100 - usedBytes;
  }

  /**
   * Returns the headroom if the unconfirmed bytes are live. Results keep a small part, because the
   * garbage of their retries would otherwise delay them for ever.
   */
  long getSafeHeadroomBytes(MemoryLimit limit) {
    long headroomBytes = getHeadroomBytes(limit);
    long minBytes = isGrowth() ? limit.getLimitBytes() / MIN_GROWTH_DIVISOR : 0;
    return Math.max(headroomBytes - limit.getUnconfirmedBytes(), Math.min(headroomBytes, minBytes));
  }

  /** Returns a phrase such as "over 75% of its maximum heap (512 MiB)". */
  String describeExcess(MemoryLimit limit) {
    String name =
        switch (limit.getKind()) {
          case KIND_HEAP -> "its maximum heap";
          case KIND_DIRECT -> "MaxDirectMemorySize";
          case KIND_TOTAL, UNRECOGNIZED -> "the off-heap memory of its machine or container";
        };
    return String.format(
        Locale.ROOT,
        "over %d%% of %s (%d MiB)%s",
        getPercent(limit),
        name,
        limit.getLimitBytes() >> 20,
        compareTo(GROWTH) < 0 && limit.getExpectedBytes() > limit.getLimitBytes() / 4
            ? ", much of it expected for facts without a value, until their workers run"
            : "");
  }

  /** Returns the part of {@code size} that counts toward a limit of this {@code kind}. */
  public static long selectBytes(MemorySize size, MemoryLimit.Kind kind) {
    return switch (kind) {
      case KIND_HEAP -> size.heapBytes();
      case KIND_DIRECT -> size.offHeapBytes();
      case KIND_TOTAL, UNRECOGNIZED -> size.getTotalBytes();
    };
  }
}
