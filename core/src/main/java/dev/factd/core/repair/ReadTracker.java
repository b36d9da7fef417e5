package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Limits;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Writes {@link Task#reads}, indexes their keys, and keeps their segments from being dropped. */
final class ReadTracker {
  private static final int MAX_INLINE_SIZE = 128;
  private static final int MAX_UNSETTLED_SIZE = 2 * Limits.MAX_DIRECT_INPUT_COUNT;
  // Under churn, each superseded run adds new versions of the same segments.
  private static final int MAX_SUPERSEDED_SEGMENT_COUNT = 256;

  private final LeaderTerm term;
  private final DependencyIndex index;
  private final RunAdmission admission;
  private final Long2IntOpenHashMap segmentCounts = new Long2IntOpenHashMap();
  private final ClosureBuilder builder = new ClosureBuilder();

  ReadTracker(LeaderTerm term, DependencyIndex index, RunAdmission admission) {
    this.term = term;
    this.index = index;
    this.admission = admission;
  }

  boolean refersToSegment(long segmentId) {
    return segmentCounts.containsKey(segmentId);
  }

  /** Adds the closure of a run that has no outcome, such as a superseded one. */
  void addReads(Task task, Closure closure) {
    builder.addClosure(shareClosure(closure, false));
    builder.addClosure(task.reads);
    Closure union = builder.takeClosure();
    if (union.getEntryCount() > closure.getEntryCount() + MAX_UNSETTLED_SIZE
        || union.getSegmentCount() > closure.getSegmentCount() + MAX_SUPERSEDED_SEGMENT_COUNT) {
      task.areReadsIncomplete = true;
      union = closure;
    }
    setReads(task, union);
  }

  /** Replaces the reads by those of a run that failed, or whose inputs are blocked. */
  void replaceReads(Task task, Closure closure, boolean isIncomplete) {
    setReads(task, shareClosure(closure, true));
    task.areReadsIncomplete = isIncomplete;
    task.mayHaveUnloggedRuns = false;
  }

  /** The task has ended with a commit or a change of its definition. */
  void clearReads(Task task) {
    if (!task.reads.isEmpty()) {
      setReads(task, Closure.EMPTY);
    }
  }

  /** A status row replaces the task. Its postings stay until those of its logged outcome exist. */
  void releaseReads(Task task) {
    Closure reads = task.reads;
    if (!reads.isEmpty()) {
      countSegments(reads, -1);
      task.reads = Closure.EMPTY;
      long hash = task.hash;
      term.log().addCallback(() -> index.indexReads(hash, reads, Closure.EMPTY), () -> {});
    }
  }

  void setReads(Task task, Closure reads) {
    index.indexReads(task.hash, task.reads, reads);
    countSegments(reads, 1);
    countSegments(task.reads, -1);
    task.reads = reads;
  }

  /**
   * Replaces a wide closure by a reference to a segment, which {@code mayLog} permits to be new.
   * Its id is a hash of its content, so a repeated failure finds it and logs nothing.
   */
  Closure shareClosure(Closure closure, boolean mayLog) {
    int size = closure.getEntryCount() + closure.getSegmentCount();
    if (size <= MAX_INLINE_SIZE) {
      return closure;
    }
    byte[] encoding = closure.toByteString().toByteArray();
    long segmentId = KeyHash.of(KeyHash.SEGMENT, encoding);
    if (!index.tryUseSegment(segmentId)) {
      if (!mayLog || !admission.admitKeys(size)) {
        return closure;
      }
      index.addSegment(segmentId, encoding);
    }
    builder.addSegment(segmentId);
    return builder.takeClosure();
  }

  private void countSegments(Closure closure, int delta) {
    for (int position = 0; position < closure.getSegmentCount(); position++) {
      long segmentId = closure.getSegmentId(position);
      if (segmentCounts.addTo(segmentId, delta) + delta == 0) {
        segmentCounts.remove(segmentId);
      }
    }
  }
}
