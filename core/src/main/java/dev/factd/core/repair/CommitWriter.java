package dev.factd.core.repair;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.inspect.RepairStatistics;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Notice;
import java.util.List;

/** Validates the closure of a result, and logs it as the fact's next version. */
final class CommitWriter {
  /** The result of {@link #writeCommit} if the commit was written. No key has this hash. */
  static final long COMMITTED = 0;

  // A larger closure becomes a segment, which dependents refer to instead of copying it. Facts and
  // functions have a higher limit, since a check skips them unless a definition has changed.
  private static final int MAX_INLINE_CHECKED_COUNT = 40;
  private static final int MAX_INLINE_CLOSURE_SIZE = 128;

  private final LeaderTerm term;
  private final DependencyIndex index;
  private final RepairStatistics statistics;
  private final ClosureBuilder builder = new ClosureBuilder();
  private final ByteWriter writer = new ByteWriter();
  private long commitCount;

  CommitWriter(LeaderTerm term, DependencyIndex index) {
    this.term = term;
    this.index = index;
    this.statistics = new RepairStatistics(term.loop().getNanoTime());
  }

  /**
   * Validates the closure and, in the same step, marks the fact pending. Returns {@link
   * #COMMITTED}, or else the hash of a changed key, which is {@link StaleFinder#UNKNOWN_KEY} within
   * a segment.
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
    if (isWide) {
      writer.writeLong(term.shard()).writeLong(term.number()).writeLong(counter);
      long segmentId = KeyHash.of(KeyHash.SEGMENT, writer.takeBytes());
      index.addSegment(segmentId, encoding);
      builder.addSegment(segmentId);
      computation.addOwnEntries(builder);
      closure = builder.takeClosure();
    }
    long version = term.log().getNextVersion();
    // A subscriber may hold the value of a commit that a recovery has lost.
    boolean isUnchanged =
        stored.hasPublishedValue(value)
            && stored.getValidatedRevision() >= term.evidence().getRecoveryEpoch();
    RecordEncoder.Commit commit =
        new RecordEncoder.Commit(
            version,
            isUnchanged ? stored.getValueVersion() : version,
            computation.getDepth(),
            revision,
            term.number(),
            counter,
            value,
            closure,
            computation.getInputRefs());
    FactRecord record = term.encoder().commit(stored, commit);
    Notice.Builder notice =
        Notice.newBuilder()
            .setKeyBytes(record.getKey())
            .setRevision(revision)
            .setIsUnchanged(isUnchanged);
    term.log().writeFact(task.hash, record, notice);
    if (!hasSameDependencies(stored, record, commit.inputs())) {
      index.indexFact(task.hash, builder.expandClosure(stored), closure);
    }
    commitCount++;
    statistics.recordCommit(task.createdNanos, term.loop().getNanoTime());
    return COMMITTED;
  }

  /** Whether both commits need the same postings in the reverse index. */
  private static boolean hasSameDependencies(
      FactRecord stored, FactRecord next, List<InputRef> nextInputs) {
    List<InputRef> storedInputs = stored.getInputs();
    if (!stored.isCommitted() || storedInputs.size() != nextInputs.size()) {
      return false;
    }
    for (int position = 0; position < nextInputs.size(); position++) {
      if (storedInputs.get(position).getHash() != nextInputs.get(position).getHash()) {
        return false;
      }
    }
    return stored.getListedClosure().hasSameHashes(next.getListedClosure());
  }

  void fillStatus(LeaderStatus.Builder status) {
    statistics.fillStatus(status.setCommitCount(commitCount), term.loop().getNanoTime());
  }
}
