package dev.factd.core.fact;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;

/**
 * Lists the segments of one commit in parts of bounded size. A segment follows all that it refers
 * to, so the receiver holds only complete segments after each part, and its sweeper keeps them.
 * Runs on the shard loop.
 */
public final class SegmentTransfer {
  /** The result of {@link #visitPart} for the last part. */
  public static final int END = 0;

  /** A part ends with the segment that reaches this size. */
  public static final int PART_BYTES = 4 << 20;

  private final SegmentStore segments;
  private final long factVersion;
  private final LongList segmentIds = new LongArrayList();

  /** {@code record} must be current, so that {@code segments} has all of its segments. */
  public SegmentTransfer(SegmentStore segments, FactRecord record) {
    this.segments = segments;
    this.factVersion = record.getVersion();
    // A depth-first search. An id is pushed to enter its segment, and again to list it.
    LongArrayList stack = new LongArrayList();
    LongOpenHashSet entered = new LongOpenHashSet();
    LongOpenHashSet listed = new LongOpenHashSet();
    SegmentStore.pushSegments(record.getListedClosure(), stack);
    while (!stack.isEmpty()) {
      long segmentId = stack.popLong();
      if (entered.add(segmentId)) {
        stack.push(segmentId);
        SegmentStore.pushSegments(new Closure(getEncoding(segmentId), 0), stack);
      } else if (listed.add(segmentId)) {
        segmentIds.add(segmentId);
      }
    }
  }

  public long getFactVersion() {
    return factVersion;
  }

  /** Visits the part that begins at {@code startIndex}, and returns where the next one begins. */
  public int visitPart(int startIndex, SegmentStore.Visitor visitor) {
    int index = startIndex;
    for (long byteCount = 0; index < segmentIds.size() && byteCount < PART_BYTES; index++) {
      byte[] encoding = getEncoding(segmentIds.getLong(index));
      visitor.visitSegment(segmentIds.getLong(index), encoding);
      byteCount += encoding.length;
    }
    return index < segmentIds.size() ? index : END;
  }

  private byte[] getEncoding(long segmentId) {
    return Objects.requireNonNull(segments.get(segmentId), "a current commit lacks a segment");
  }
}
