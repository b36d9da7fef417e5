package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.MemorySize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** A leader's {@link ClosureIndex}, and its use of segments. */
public final class DependencyIndex {
  // A posting has 8 bytes, and the last chunk of each bucket is partly empty.
  private static final int POSTING_BYTES = 10;

  private final LeaderTerm term;
  // The segments that this term has logged, or has found in the closure of an input.
  private final LongSet usedSegmentIds = new LongOpenHashSet();
  // The segments whose drop has been logged and may not have applied.
  private final LongSet droppedSegmentIds = new LongOpenHashSet();
  private volatile ClosureIndex closures = new ClosureIndex(0);

  public DependencyIndex(LeaderTerm term) {
    this.term = term;
  }

  /** Returns what the postings of a first commit with {@code closure} add to the index. */
  public static MemorySize estimatePostings(Closure closure) {
    // The fact's own key and its function get none.
    int postingCount = Math.max(0, closure.getEntryCount() - 2) + closure.getSegmentCount();
    return MemorySize.ofOffHeap((long) POSTING_BYTES * postingCount);
  }

  public void indexFact(long hash, @Nullable Closure previous, @Nullable Closure next) {
    closures.indexFact(hash, previous, next);
  }

  public void indexSegment(long segmentId, @Nullable Closure previous, @Nullable Closure next) {
    closures.indexSegment(segmentId, previous, next);
  }

  /** Any thread may call it, and gets a recent value. */
  public long getMemoryBytes() {
    return closures.getMemoryBytes();
  }

  /** Logs and indexes a segment that this shard lacks. */
  public void addSegment(long segmentId, byte[] encoding) {
    term.log().openEntry().addSegment(segmentId, encoding);
    term.store().getSegments().addPending(segmentId, encoding);
    indexSegment(segmentId, null, new Closure(encoding, 0));
    usedSegmentIds.add(segmentId);
    droppedSegmentIds.remove(segmentId);
  }

  /** Returns false if this shard lacks the segment. Otherwise it now stays while it is current. */
  public boolean tryUseSegment(long segmentId) {
    if (droppedSegmentIds.contains(segmentId) || !term.store().getSegments().contains(segmentId)) {
      return false;
    }
    usedSegmentIds.add(segmentId);
    return true;
  }

  /** Whether a lease or a pending commit may be about to refer to the segment. */
  public boolean isSegmentUsed(long segmentId) {
    return usedSegmentIds.contains(segmentId);
  }

  /** Logs the drop of a segment. Call {@link #onDropsApplied} when it has applied. */
  public void dropSegment(long segmentId, Closure segment) {
    term.log().openEntry().dropSegment(segmentId);
    indexSegment(segmentId, segment, null);
    usedSegmentIds.remove(segmentId);
    droppedSegmentIds.add(segmentId);
  }

  public void onDropsApplied() {
    droppedSegmentIds.clear();
  }

  /** Adds the tags of the dependents of {@code keyHash}, and some others, to {@code output}. */
  public void collectDependentTags(long keyHash, IntArrayList output) {
    closures.collectDependentTags(keyHash, output);
  }

  boolean isMostlyObsolete() {
    return closures.isMostlyObsolete();
  }

  void clear() {
    closures = new ClosureIndex(term.store().getTable().getSize());
  }
}
