package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureView;
import dev.factd.core.index.ClosureIndex;
import dev.factd.core.index.DependentSearch;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.MemorySize;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** What a leader adds to its replica's index: its tasks' runs, and its use of segments. */
public final class DependencyIndex {
  private static final int COMPACTED_BLOCKS_PER_TICK = 8;

  private final LeaderTerm term;
  // The segments that this term has logged, or has found in the closure of an input.
  private final LongSet usedSegmentIds = new LongOpenHashSet();
  // The segments whose drop has been logged and may not have applied.
  private final LongSet droppedSegmentIds = new LongOpenHashSet();
  private final ClosureIndex runs = new ClosureIndex();
  private long readsVersion;

  public DependencyIndex(LeaderTerm term) {
    this.term = term;
  }

  /** Returns what the postings of a first commit with {@code closure} add to the index. */
  public static MemorySize estimatePostings(ClosureView closure) {
    // The fact's own key gets none.
    int postingCount = Math.max(0, closure.getEntryCount() - 1) + closure.getSegmentCount();
    return MemorySize.ofOffHeap((long) ClosureIndex.POSTING_BYTES * postingCount);
  }

  /** Replaces the reads that the fact's task was last indexed with. */
  public void indexReads(long hash, Closure previous, Closure next) {
    runs.updateFact(hash, previous, next);
    readsVersion++;
  }

  public long getReadsVersion() {
    return readsVersion;
  }

  /** See {@link ClosureIndex#compact}. */
  public void compact() {
    for (int count = 0; count < COMPACTED_BLOCKS_PER_TICK && runs.compact(); count++) {}
  }

  public long getMemoryBytes() {
    return runs.getMemoryBytes();
  }

  /** Logs a segment that this shard lacks. */
  public void addSegment(long segmentId, byte[] encoding) {
    term.log().openEntry().addSegment(segmentId, encoding);
    term.store().getSegments().addPending(segmentId, encoding);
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
  public void dropSegment(long segmentId) {
    term.log().openEntry().dropSegment(segmentId);
    usedSegmentIds.remove(segmentId);
    droppedSegmentIds.add(segmentId);
  }

  public void onDropsApplied() {
    droppedSegmentIds.clear();
  }

  /** See {@link ClosureIndex#collectCandidateKeys}. */
  void collectCandidateKeys(long[] hashes, LongList output) {
    term.index().collectCandidateKeys(hashes, runs, output);
  }

  public DependentSearch createSearch() {
    return term.index().createSearch(runs);
  }
}
