package dev.factd.core.repair;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.CommitHeader;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputList;
import dev.factd.core.inspect.RepairStatistics;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.MemorySize;
import dev.factd.protocol.LeaderStatus;

/** Validates the closure of a result, and logs it as the fact's next version. */
final class CommitWriter {
  /** The result of {@link #writeCommit} if the commit was written. No key has this hash. */
  static final long COMMITTED = 0;

  /** The result of {@link #writeCommit} if a node lacks the memory. No key has this hash. */
  static final long LACKS_MEMORY = 15;

  /** Like {@link #LACKS_MEMORY}, but the next reports of the nodes may show enough. */
  static final long AWAITS_MEMORY_REPORT = 19;

  // A larger closure becomes a segment, which dependents refer to instead of copying it. Facts and
  // functions have a higher limit, since a check skips them unless a definition has changed.
  private static final int MAX_INLINE_CHECKED_COUNT = 40;
  private static final int MAX_INLINE_CLOSURE_SIZE = 128;

  private final LeaderTerm term;
  private final DependencyIndex index;
  private final MemoryAdmission admission;
  private final RepairStatistics statistics;
  private final ClosureBuilder builder = new ClosureBuilder();
  private final ByteWriter writer = new ByteWriter();
  private long commitCount;

  CommitWriter(LeaderTerm term, DependencyIndex index, MemoryAdmission admission) {
    this.term = term;
    this.index = index;
    this.admission = admission;
    this.statistics = new RepairStatistics(term.loop().getNanoTime());
  }

  /**
   * Validates the closure and, in the same step, marks the fact pending. Returns {@link
   * #COMMITTED}, {@link #LACKS_MEMORY}, {@link #AWAITS_MEMORY_REPORT}, or else the hash of a
   * changed key, which is {@link StaleFinder#UNKNOWN_KEY} within a segment.
   */
  long writeCommit(
      Task task, FactRecord stored, Computation computation, ByteString value, long counter) {
    long revision = term.evidence().getRevision();
    computation.addTo(builder);
    boolean isWide =
        builder.getSize() > MAX_INLINE_CLOSURE_SIZE
            || builder.countEvidenceAndSegments() > MAX_INLINE_CHECKED_COUNT;
    byte[] encoding = builder.takeBytes();
    Closure closure = new Closure(encoding, 0);
    if (!term.store().getSegments().isCurrent(closure, computation.changeCount())) {
      long changedHash = closure.findChangedEntry(term.evidence());
      return changedHash == 0 ? StaleFinder.UNKNOWN_KEY : changedHash;
    }
    long segmentId = 0;
    if (isWide) {
      writer.writeLong(term.shard()).writeLong(term.number()).writeLong(counter);
      segmentId = KeyHash.of(KeyHash.SEGMENT, writer.takeBytes());
      builder.addSegment(segmentId);
      computation.addOwnEntries(builder);
      closure = builder.takeClosure();
    }
    long version = term.log().getNextVersion();
    // A subscriber may hold the value of a commit that a recovery has lost.
    boolean isUnchanged =
        stored.hasPublishedValue(value)
            && stored.getValidatedRevision() >= term.evidence().getRecoveryEpoch();
    CommitHeader header =
        new CommitHeader(
            version,
            isUnchanged ? stored.getValueVersion() : version,
            computation.getDepth(),
            revision,
            term.number(),
            counter,
            term.loop().getWallClockMillis(),
            task.function.getVersion());
    builder.addClosure(closure);
    InputList inputs = InputList.of(computation.getInputRefs());
    FactRecord record =
        term.encoder().encodeCommit(stored, header, value, builder, inputs).toRecord();
    MemorySize addedSize = computeGrowth(stored, record, encoding, isWide);
    if (addedSize.getTotalBytes() > 0) {
      MemoryAdmission.Refusal refusal =
          admission.tryReserve(addedSize, MemoryLevel.ofGrowth(addedSize.getTotalBytes()));
      if (refusal != null) {
        return refusal.isTemporary() ? AWAITS_MEMORY_REPORT : LACKS_MEMORY;
      }
    }
    if (isWide) {
      index.addSegment(segmentId, encoding);
    }
    term.log().writeCommit(stored, record);
    if (addedSize.getTotalBytes() > 0) {
      Runnable endStep = () -> admission.endStep(addedSize);
      term.log().addCallback(endStep, endStep);
    }
    commitCount++;
    statistics.recordCommit(task.createdNanos, term.loop().getNanoTime());
    return COMMITTED;
  }

  /** Returns what {@code next} adds to a node. If {@code isWide}, its closure is a new segment. */
  private MemorySize computeGrowth(
      FactRecord stored, FactRecord next, byte[] closureEncoding, boolean isWide) {
    MemorySize growth = MemorySize.ofRecordChange(stored.getBytes().length, next.getBytes().length);
    if (isWide) {
      // A wide commit refers to its own segment only.
      Closure previous = stored.getListedClosure();
      byte[] replaced =
          previous.getSegmentCount() == 1 && previous.getEntryCount() == 0
              ? term.store().getSegments().get(previous.getSegmentId(0))
              : null;
      growth =
          growth
              .plus(MemorySize.ofRecord(closureEncoding.length))
              .minus(MemorySize.ofRecord(replaced == null ? 0 : replaced.length));
    }
    if (stored.isCommitted()) {
      return growth.getIncrease();
    }
    growth =
        growth
            .getIncrease()
            .plus(DependencyIndex.estimatePostings(new Closure(closureEncoding, 0)));
    return growth.getTotalBytes() <= MemoryAdmission.RESERVED_COMMIT_BYTES
        ? MemorySize.ZERO
        : growth;
  }

  void fillStatus(LeaderStatus.Builder status) {
    statistics.fillStatus(status.setCommitCount(commitCount), term.loop().getNanoTime());
  }
}
