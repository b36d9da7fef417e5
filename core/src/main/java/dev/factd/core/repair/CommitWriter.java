package dev.factd.core.repair;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.CommitHeader;
import dev.factd.core.fact.FirstCommitSizes;
import dev.factd.core.fact.RecordView;
import dev.factd.core.inspect.RepairStatistics;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.MemorySize;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** Applies the {@link CommitRule} to a value, and logs it as the fact's next version. */
final class CommitWriter {
  /** What has become of a commit. */
  enum Status {
    COMMITTED,
    FACT_CURRENT,
    EVIDENCE_SUPERSEDED,
    LACKS_MEMORY,
    /** Like {@link #LACKS_MEMORY}, but the next reports of the nodes may show enough. */
    AWAITS_MEMORY_REPORT
  }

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
  private String refusalReason = "";
  // The commits of one batch share a reading of the wall clock.
  private long clockNanos;
  private long clockMillis;

  CommitWriter(LeaderTerm term, DependencyIndex index, MemoryAdmission admission) {
    this.term = term;
    this.index = index;
    this.admission = admission;
    this.statistics = new RepairStatistics(term.loop().getNanoTime());
  }

  /**
   * Validates a commit and, in the same step, marks the fact pending. See {@link
   * CommitRule#validateCommit} for {@code latest} and {@code isSwept}.
   */
  Status writeCommit(
      Task task,
      RecordView latest,
      Computation computation,
      ByteString value,
      long counter,
      boolean isSwept,
      long now) {
    // A write may supersede the value during the barrier, and a stale age may count from this time.
    if (now != clockNanos || clockMillis == 0) {
      clockNanos = now;
      clockMillis = term.evidence().getTimes().getConfirmedMillis(term.loop().getWallClockMillis());
    }
    long revision = term.evidence().getRevision();
    computation.addTo(builder);
    Outcome outcome =
        CommitRule.validateCommit(
            latest, task.cause.keyHash, builder, computation.changeCount(), isSwept, term.store());
    if (outcome != Outcome.OUTCOME_ACCEPTED) {
      builder.clear();
      return outcome == Outcome.OUTCOME_FACT_CURRENT
          ? Status.FACT_CURRENT
          : Status.EVIDENCE_SUPERSEDED;
    }
    MemorySize postings =
        latest.isCommitted() ? MemorySize.ZERO : DependencyIndex.estimatePostings(builder);
    byte[] segment = isClosureWide() ? replaceClosureBySegment(computation, counter) : null;
    CommitHeader header = createHeader(latest, computation, value, revision, counter);
    RecordView commit =
        term.encoder().encodeCommit(latest, header, value, builder, computation.inputs());

    MemorySize addedSize = computeGrowth(latest, commit, segment, postings);
    if (addedSize.getTotalBytes() > 0) {
      MemoryAdmission.Refusal refusal =
          admission.tryReserve(addedSize, selectLevel(latest, commit, addedSize.getTotalBytes()));
      if (refusal != null) {
        refusalReason = refusal.reason();
        term.encoder().release();
        return refusal.isTemporary() ? Status.AWAITS_MEMORY_REPORT : Status.LACKS_MEMORY;
      }
    }
    if (segment != null) {
      index.addSegment(computeSegmentId(counter), segment);
    }
    term.log().reserveWithin(LogReservation.OtherLimit.LEASE).writeCommit(latest, commit);
    term.encoder().release();
    if (addedSize.getTotalBytes() > 0) {
      Runnable endStep = () -> admission.endStep(addedSize);
      term.log().addCallback(endStep, endStep);
    }
    commitCount++;
    statistics.recordCommit(task.createdNanos, now);
    return Status.COMMITTED;
  }

  private static MemoryLevel selectLevel(RecordView latest, RecordView commit, long addedBytes) {
    boolean isAdmittedData =
        latest.isCommitted()
            ? addedBytes <= MemoryLevel.MAX_VARIATION_BYTES
                && commit.getValueLength() <= latest.getValueLength()
                && commit.hasSameDependencies(latest)
            : addedBytes <= FirstCommitSizes.getAssumedBytes(latest);
    return isAdmittedData ? MemoryLevel.REPAIR : MemoryLevel.ofGrowth(addedBytes);
  }

  /** Names the node and the limit that caused the last {@link Status#LACKS_MEMORY}. */
  String getRefusalReason() {
    return refusalReason;
  }

  /** Returns the hash of a changed key, which is {@link StaleFinder#UNKNOWN_KEY} in a segment. */
  long findChangedKey(Computation computation) {
    computation.addTo(builder);
    long changedHash = builder.findChangedEntry(term.evidence());
    builder.clear();
    return changedHash == 0 ? StaleFinder.UNKNOWN_KEY : changedHash;
  }

  private boolean isClosureWide() {
    return builder.getSize() > MAX_INLINE_CHECKED_COUNT
        && (builder.getSize() > MAX_INLINE_CLOSURE_SIZE
            || builder.countEvidenceAndSegments() > MAX_INLINE_CHECKED_COUNT);
  }

  /** Returns the encoding of the segment, to which the builder then refers. */
  private byte[] replaceClosureBySegment(Computation computation, long counter) {
    byte[] encoding = builder.takeBytes();
    builder.addSegment(computeSegmentId(counter));
    computation.addOwnEntries(builder);
    return encoding;
  }

  private long computeSegmentId(long counter) {
    writer.writeLong(term.shard()).writeLong(term.number()).writeLong(counter);
    return KeyHash.of(KeyHash.SEGMENT, writer.takeBytes());
  }

  private CommitHeader createHeader(
      RecordView latest, Computation computation, ByteString value, long revision, long counter) {
    long version = term.log().getNextVersion();
    // A subscriber may hold the value of a commit that a recovery has lost.
    boolean isUnchanged =
        latest.hasPublishedValue(value)
            && latest.getValidatedRevision() >= term.evidence().getRecoveryEpoch();
    return new CommitHeader(
        version,
        isUnchanged ? latest.getValueVersion() : version,
        computation.getDepth(),
        revision,
        term.number(),
        counter,
        clockMillis,
        computation.functionVersion());
  }

  /** Returns what {@code commit} adds to a node, with its new {@code segment} if it has one. */
  private MemorySize computeGrowth(
      RecordView latest, RecordView commit, byte @Nullable [] segment, MemorySize postings) {
    MemorySize growth = MemorySize.ofRecordChange(latest.getLength(), commit.getLength());
    if (segment != null) {
      // A wide commit refers to its own segment only.
      Closure previous = latest.getListedClosure();
      byte[] replaced =
          previous.getSegmentCount() == 1 && previous.getEntryCount() == 0
              ? term.store().getSegments().get(previous.getSegmentId(0))
              : null;
      growth =
          growth
              .plus(MemorySize.ofRecord(segment.length))
              .minus(MemorySize.ofRecord(replaced == null ? 0 : replaced.length));
    }
    if (latest.isCommitted()) {
      return growth.getIncrease();
    }
    growth = growth.getIncrease().plus(postings);
    return growth.getTotalBytes() <= MemoryAdmission.RESERVED_COMMIT_BYTES
        ? MemorySize.ZERO
        : growth;
  }

  void fillStatus(LeaderStatus.Builder status) {
    statistics.fillStatus(status.setCommitCount(commitCount), term.loop().getNanoTime());
  }
}
