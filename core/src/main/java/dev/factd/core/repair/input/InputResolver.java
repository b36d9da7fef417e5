package dev.factd.core.repair.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.fact.SegmentTransfer;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.SystemRecordIndex;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.ShardMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads inputs without a message: evidence from the node's table, and facts from a local replica or
 * from the copies that other leaders have sent. A fact is recommitted only after it went stale, so
 * any current copy is the newest.
 */
public final class InputResolver {
  static final long IMPORT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** This shard lacked the memory for the segments of a copy. */
  private record Refusal(ImportRefusedException exception, long endNanos) {}

  private final LeaderTerm term;
  private final ShardRouter router;
  private final DependencyIndex index;
  private final MemoryAdmission admission;
  private final ReadBatch readBatch = new ReadBatch(ReadBatch.CAPACITY);
  private final LongArrayList remoteHashes = new LongArrayList();
  private final InputCursor cursor = new InputCursor();
  private final RecordBuffer localCopy = new RecordBuffer();
  private final ResolvedInput resolved = new ResolvedInput();
  // By the hash of the input, oldest first.
  private final Long2ObjectLinkedOpenHashMap<Refusal> refusals =
      new Long2ObjectLinkedOpenHashMap<>();

  public InputResolver(
      LeaderTerm term, ShardRouter router, DependencyIndex index, MemoryAdmission admission) {
    this.term = term;
    this.router = router;
    this.index = index;
    this.admission = admission;
  }

  /** Starts to load the local copies of the records' first input facts into the CPU cache. */
  public void prefetchInputs(List<FactRecord> records) {
    for (FactRecord record : records) {
      for (cursor.wrap(record); !readBatch.isFull() && cursor.advance(); ) {
        if (cursor.isFact()) {
          FactStore store = findLocalStore(cursor);
          readBatch.add(store, cursor.getHash());
          if (store == null) {
            remoteHashes.add(cursor.getHash());
          }
        }
      }
    }
    readBatch.prefetch();
    prefetchRemoteCopies();
  }

  private void prefetchRemoteCopies() {
    router.getInputCopies().prefetchCopies(remoteHashes);
    remoteHashes.clear();
  }

  /** Lets go of the last input, which may be large. */
  public void releaseInput() {
    resolved.setEvidence(cursor, 0, 0, null);
    localCopy.release();
  }

  private @Nullable FactStore findLocalStore(InputCursor fact) {
    return router.getLocalStore(fact.getShard(router.getShardMap()));
  }

  /** See {@link #resolveInput(InputCursor)}. */
  public @Nullable ResolvedInput resolveInput(InputRef input) {
    return resolveInput(cursor.moveTo(input));
  }

  /**
   * Returns null for a fact of which this node has no current copy. Throws UNAVAILABLE for evidence
   * while the node loads a snapshot of it, {@link GuardedInputException} for guarded evidence, and
   * {@link ImportRefusedException} for a fact. The result is valid until the next call, or until
   * {@code input} advances.
   */
  public @Nullable ResolvedInput resolveInput(InputCursor input) {
    if (!input.isFact()) {
      return readEvidence(input);
    }
    FactStore source = findLocalStore(input);
    if (source != null
        && source.readCurrent(input.getHash(), input.getKeyArray(), input.getKeyLength(), localCopy)
        && (localCopy.getListedClosure().getSegmentCount() == 0
            || importSegments(localCopy.getListedClosure(), source.getSegments()::get, true))) {
      return resolved.setFact(input, localCopy);
    }
    return readRemoteCopy(input);
  }

  private @Nullable ResolvedInput readRemoteCopy(InputCursor input) {
    Refusal refusal = refusals.isEmpty() ? null : refusals.get(input.getHash());
    if (refusal != null && term.loop().getNanoTime() - refusal.endNanos() < 0) {
      throw refusal.exception();
    }
    // Another shard may have received the copy, so this one may lack its segments.
    return readCurrentCopy(input) && importSegments(localCopy.getListedClosure(), _ -> null, false)
        ? resolved.setFact(input, localCopy)
        : null;
  }

  private boolean readCurrentCopy(InputCursor input) {
    long checkedRevision = router.getInputCopies().readCopy(input, localCopy);
    return checkedRevision != InputCopies.ABSENT
        && term.store().isCurrent(localCopy)
        && !term.evidence().hasDroppedTombstonesAfter(checkedRevision);
  }

  /** Removes those of a few {@code facts} of which another node has sent a current copy. */
  public void removeCopiedFacts(List<InputRef> facts) {
    facts.forEach(fact -> remoteHashes.add(fact.getHash()));
    prefetchRemoteCopies();
    facts.removeIf(fact -> readCurrentCopy(cursor.moveTo(fact)));
    localCopy.release();
  }

  /**
   * Passes the commits of an input fact that this node has, current or not, with their segments.
   */
  public void forEachKnownCommit(InputRef input, BiConsumer<FactRecord, SegmentStore> action) {
    FactStore source = router.getLocalStore(router.getShard(input));
    FactRecord record = source == null ? null : source.getCopy(input.getHash());
    if (source != null && record != null) {
      action.accept(record, source.getSegments());
    }
    RecordBuffer copy = new RecordBuffer();
    if (router.getInputCopies().readCopy(new InputCursor().moveTo(input), copy)
        != InputCopies.ABSENT) {
      action.accept(copy.toRecord(), term.store().getSegments());
    }
  }

  private ResolvedInput readEvidence(InputCursor input) {
    long absentVersion = term.evidence().getAbsentVersion();
    // Read before the owners, so that a claim in between makes the result stale.
    long claimRevision = term.evidence().getClaimRevision();
    RootRecord row = term.evidence().getRecord(input.getHash());
    long version = row == null ? absentVersion : row.version();
    if (row == null || row.isDeleted()) {
      version = Math.max(version, claimRevision);
    }
    // The row of another key with the same hash still has the version that closures compare.
    ByteString key = UnsafeByteOperations.unsafeWrap(input.getKeyArray(), 0, input.getKeyLength());
    ByteString value =
        row == null || row.isDeleted() || !row.key().equals(key) ? null : row.value();
    SystemRecordIndex guards = term.evidence().getSystemRecords();
    SourceAbsence absence =
        value == null && guards.hasOwner()
            ? SourceAbsence.readGuards(term.evidence(), input.toRef().withVersion(version, true))
            : null;
    // After the reads: a guard is visible before any row that a later revision writes under it.
    if (guards.hasGuard() && guards.findGuardedPrefix(input.toRef().getKeyText()) != null) {
      throw new GuardedInputException();
    }
    return resolved
        .setEvidence(input, version, row == null ? 0 : row.valueVersion(), value)
        .setAbsence(absence);
  }

  /** Caches a commit from {@code message}. A missing segment makes the copy not current. */
  void addCopy(InputRef input, FactRecord record, ShardMessage message) {
    long now = term.loop().getNanoTime();
    refusals.remove(input.getHash());
    while (!refusals.isEmpty() && now - refusals.get(refusals.firstLongKey()).endNanos() >= 0) {
      refusals.removeFirst();
    }
    try {
      importSegments(record.getListedClosure(), message);
    } catch (ImportRefusedException e) {
      refusals.put(input.getHash(), new Refusal(e, now + IMPORT_RETRY_NANOS));
    }
    router
        .getInputCopies()
        .addCopy(input.getHash(), input.getKey(), record.getBytes(), message.getRevision());
  }

  /** Logs a segment unless this shard has it. */
  void importSegment(long segmentId, ByteString encoding) {
    if (!index.tryUseSegment(segmentId)) {
      index.addSegment(segmentId, encoding.toByteArray());
    }
  }

  /** Whether the nodes have the memory for one more part of a large closure. */
  boolean admitPart() {
    MemorySize size = new MemorySize(SegmentTransfer.PART_BYTES, SegmentTransfer.PART_BYTES);
    boolean isAdmitted = admission.tryReserve(size, MemoryLevel.VARIATION) == null;
    if (isAdmitted) {
      admission.endStep(size);
    }
    return isAdmitted;
  }

  /** Logs the segments of a FAILED or blocked input. Returns false if the shard lacks one. */
  boolean importReads(Closure reads, ShardMessage message) {
    try {
      return importSegments(reads, message);
    } catch (ImportRefusedException _) {
      return false;
    }
  }

  private boolean importSegments(Closure closure, ShardMessage message) {
    return importSegments(
        closure,
        segmentId ->
            message.containsSegments(segmentId)
                ? message.getSegmentsOrThrow(segmentId).toByteArray()
                : null,
        false);
  }

  /**
   * Logs the closure's segments that this shard lacks. Returns false if {@code source} does too.
   * {@code waitsForLog} if the source is still there once a full log has capacity.
   */
  private boolean importSegments(Closure closure, SegmentStore.Source source, boolean waitsForLog) {
    if (closure.getSegmentCount() == 0) {
      return true;
    }
    Map<Long, byte[]> missing = new LinkedHashMap<>();
    boolean isComplete =
        SegmentStore.visitSegments(
            closure,
            source,
            id -> !index.tryUseSegment(id) && !missing.containsKey(id),
            missing::put);
    if (missing.isEmpty()) {
      return isComplete;
    }
    if (waitsForLog && term.log().isFull()) {
      throw new ImportRefusedException(new MemoryAdmission.Refusal("the log is full", true));
    }
    // The postings of a segment take about as much as its encoding.
    MemorySize size =
        missing.values().stream()
            .map(
                bytes -> MemorySize.ofRecord(bytes.length).plus(MemorySize.ofOffHeap(bytes.length)))
            .reduce(MemorySize.ZERO, MemorySize::plus);
    MemoryAdmission.Refusal refusal = admission.tryReserve(size, MemoryLevel.VARIATION);
    if (refusal != null) {
      throw new ImportRefusedException(refusal);
    }
    missing.forEach(index::addSegment);
    Runnable endStep = () -> admission.endStep(size);
    term.log().addCallback(endStep, endStep);
    return isComplete;
  }
}
