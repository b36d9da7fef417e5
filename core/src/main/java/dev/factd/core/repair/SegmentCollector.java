package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.DependencyIndex;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;

/**
 * Drops the segments that no record or {@link ReadTracker task} refers to, and then those that only
 * they referred to. A current segment stays if this term has used it. Any other may only look
 * current, because an earlier leader has swept the tombstone that made it stale.
 */
final class SegmentCollector {
  private static final int MAX_DROP_COUNT = 4096;
  private static final int MAX_KEPT_COUNT = 128;

  private final LeaderTerm term;
  private final SegmentStore segments;
  private final DependencyIndex index;
  private final ReadTracker tracker;
  // The reference counts reflect a step's drops only when they have applied.
  private boolean isAwaitingLog;

  SegmentCollector(LeaderTerm term, DependencyIndex index, ReadTracker tracker) {
    this.tracker = tracker;
    this.term = term;
    this.segments = term.store().getSegments();
    this.index = index;
  }

  /** Logs a bounded number of drops, and repeats that when they have applied. */
  void dropSegments() {
    if (isAwaitingLog || segments.getUnreferencedCount() == 0) {
      return;
    }
    Long2IntOpenHashMap releasedCounts = new Long2IntOpenHashMap();
    LongArrayList candidates = new LongArrayList();
    int remainingCount = segments.getUnreferencedCount();
    int dropCount = 0;
    int keptCount = 0;
    while (dropCount < MAX_DROP_COUNT && keptCount < MAX_KEPT_COUNT) {
      if (candidates.isEmpty() && remainingCount-- == 0) {
        break;
      }
      long segmentId =
          candidates.isEmpty() ? segments.selectUnreferencedSegment() : candidates.popLong();
      if (tracker.refersToSegment(segmentId)
          || (index.isSegmentUsed(segmentId) && segments.isSegmentCurrent(segmentId))) {
        keptCount++;
        continue;
      }
      Closure segment = new Closure(Objects.requireNonNull(segments.get(segmentId)), 0);
      index.dropSegment(segmentId);
      dropCount++;
      for (int position = 0; position < segment.getSegmentCount(); position++) {
        long childId = segment.getSegmentId(position);
        if (releasedCounts.addTo(childId, 1) + 1 == segments.getReferenceCount(childId)
            && segments.getTable().contains(childId)) {
          candidates.push(childId);
        }
      }
    }
    if (dropCount > 0) {
      isAwaitingLog = true;
      term.log().addCallback(this::onDropsApplied, () -> {});
    }
  }

  private void onDropsApplied() {
    isAwaitingLog = false;
    index.onDropsApplied();
    term.loop().execute(this::dropSegments);
  }
}
