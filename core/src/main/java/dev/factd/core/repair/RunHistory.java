package dev.factd.core.repair;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.inspect.Dependence;
import dev.factd.core.inspect.RunReads;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.ReadKeys;
import dev.factd.protocol.Limits;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;

/**
 * Remembers what the runs of each fact without a value have read, for waits and listings. Unlike an
 * {@link Attempt}, an entry outlasts a change of those keys. It ends with the fact's task.
 */
final class RunHistory {
  static final int MAX_LOGGED_KEY_COUNT = 1 << 16;

  private static final int MAX_INHERITED_KEY_COUNT = ReadKeysBuilder.MAX_KEY_COUNT;
  private static final int MAX_LATER_CLOSURE_SIZE = 2 * Limits.MAX_DIRECT_INPUT_COUNT;
  // Under churn, each superseded run adds new versions of the same segments.
  private static final int MAX_LATER_SEGMENT_COUNT = 16;

  private final LeaderTerm term;
  private final DependencyIndex dependencyIndex;
  private final MemoryAdmission admission;
  private final Long2ObjectOpenHashMap<RunReads> readsByHash = new Long2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap segmentCounts = new Long2IntOpenHashMap();
  // All readers of one failed input share its list.
  private final Interner<ReadKeys> keyLists = Interners.newWeakInterner();
  private final ClosureBuilder builder = new ClosureBuilder();
  // 0 until the first eviction. A term's number would not be unique after a split or a recovery.
  private long leaderId;

  RunHistory(LeaderTerm term, DependencyIndex dependencyIndex, MemoryAdmission admission) {
    this.term = term;
    this.dependencyIndex = dependencyIndex;
    this.admission = admission;
    readsByHash.defaultReturnValue(RunReads.NONE);
  }

  RunReads getReads(long hash) {
    return readsByHash.get(hash);
  }

  /** Returns the reads of {@code lease}'s fact, with what the lease has received so far. */
  RunReads getReads(ActiveLease lease) {
    lease.computation.addTo(builder);
    return mergeLaterRun(lease.task.hash);
  }

  LongArrayList copyHashes() {
    return new LongArrayList(readsByHash.keySet());
  }

  /** Call for the task of a definition that this leader did not write. */
  void addInheritedFact(FactRecord record) {
    if (!record.hasValue()) {
      putReads(record.getHash(), readFromRecord(record));
    }
  }

  /** Returns what is known of a fact without a value that has had no task until now. */
  RunReads readFromRecord(FactRecord record) {
    FactAnnotations annotations = record.getAnnotations();
    if (!annotations.hasRunKeys()) {
      return record.hasStaleMark() ? RunReads.LOST : RunReads.UNLOGGED;
    }
    return leaderId != 0 && annotations.getEvictingLeaderId() == leaderId
        ? RunReads.NONE
        : RunReads.UNLOGGED;
  }

  void removeFact(long hash) {
    countSegments(readsByHash.remove(hash), -1);
  }

  /** Whether a run's closure lists the segment, whose keys a wait or a listing may need. */
  boolean refersToSegment(long segmentId) {
    return segmentCounts.containsKey(segmentId);
  }

  private void putReads(long hash, RunReads reads) {
    countSegments(reads, 1);
    countSegments(readsByHash.put(hash, reads), -1);
  }

  private void countSegments(RunReads reads, int delta) {
    countSegments(reads.settledClosure(), delta);
    if (reads.laterClosure().getSegmentCount() <= MAX_LATER_SEGMENT_COUNT) {
      countSegments(reads.laterClosure(), delta);
    }
  }

  private void countSegments(Closure closure, int delta) {
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      long segmentId = closure.getSegmentId(index);
      if (segmentCounts.addTo(segmentId, delta) + delta == 0) {
        segmentCounts.remove(segmentId);
      }
    }
  }

  void recordUnsettledRun(Task task, Computation computation) {
    if (lacksValue(task)) {
      computation.addTo(builder);
      putReads(task.hash, mergeLaterRun(task.hash));
    }
  }

  void recordOmittedRun(Task task) {
    if (lacksValue(task)) {
      putReads(task.hash, readsByHash.get(task.hash).withLaterClosure(Closure.EMPTY, true));
    }
  }

  /** The last run asked for these input facts while they were not VALID. */
  void recordRequiredInputs(Task task, LongSet requiredInputs) {
    if (!requiredInputs.isEmpty() && lacksValue(task)) {
      requiredInputs.forEach(hash -> builder.addEntry(hash, 0));
      putReads(task.hash, mergeLaterRun(task.hash));
    }
  }

  private boolean lacksValue(Task task) {
    FactRecord record = task.record != null ? task.record : term.log().getLatest(task.hash);
    return record != null && !record.hasValue();
  }

  private RunReads mergeLaterRun(long hash) {
    RunReads reads = readsByHash.get(hash);
    builder.addClosure(reads.laterClosure());
    boolean isTooLarge = builder.getSize() > MAX_LATER_CLOSURE_SIZE;
    Closure closure = builder.takeClosure();
    return reads.withLaterClosure(isTooLarge ? Closure.EMPTY : closure, isTooLarge);
  }

  /** Call after the withdrawal. If the failure is an input's, {@link #recordBlockedRun} follows. */
  void recordFailure(Task task, Attempt attempt) {
    RunReads previous = readsByHash.get(task.hash);
    boolean hasInput = !attempt.requiredInputs.isEmpty();
    recordSettledRun(
        task,
        attempt,
        hasInput ? previous.blockerKeys() : ReadKeys.getDefaultInstance(),
        hasInput && previous.isTruncated());
    if (!hasInput || attempt.cycleFailure != null) {
      logSettledRun(task, true);
    }
  }

  /**
   * Returns whether the keys that the fact passes on to its own readers may have changed. If the
   * log is full, they are not logged, and the caller must repeat the call.
   */
  boolean recordBlockedRun(Task task, Attempt attempt, RequestedInput blocker) {
    RunReads previous = readsByHash.get(task.hash);
    recordSettledRun(task, attempt, blocker.getReadKeys(), false);
    if (!term.log().isFull()) {
      logSettledRun(task, blocker.getStatus() != InputStatus.INPUT_STATUS_BLOCKED);
    }
    return !previous.equals(readsByHash.get(task.hash));
  }

  private void recordSettledRun(
      Task task, Attempt attempt, ReadKeys blockerKeys, boolean isTruncated) {
    putReads(
        task.hash,
        new RunReads(
            Objects.requireNonNullElse(attempt.batchKeys, attempt.closure),
            attempt.requiredInputs,
            keyLists.intern(blockerKeys),
            attempt.blockedBatchKeys,
            isTruncated
                || (attempt.isBatchRead && attempt.batchKeys == null)
                || attempt.areInputsOmitted,
            Closure.EMPTY,
            Dependence.INDEPENDENT));
  }

  /**
   * Logs the run's keys for later leaders, if they have changed. A fact that has only ever waited
   * for blocked inputs is not logged, because every fact does so in a load without workers.
   */
  private void logSettledRun(Task task, boolean hasFailedOrLacksInput) {
    FactRecord record = term.log().getLatest(task.hash);
    if (record == null || record.hasValue() || !(hasFailedOrLacksInput || record.hasStaleMark())) {
      return;
    }
    logKeys(task, record, record.getAnnotations().getEvictingLeaderId(), 0, false);
  }

  /**
   * Logs the keys of all runs and any {@code settledRevision}, since only the record will have them
   * once the task has ended.
   */
  void logEvictedRuns(Task task, long settledRevision) {
    FactRecord record = term.log().getLatest(task.hash);
    RunReads reads = readsByHash.get(task.hash);
    boolean hasRun =
        reads.settledClosure().getEntryCount() > 0
            || reads.laterClosure().getEntryCount() > 0
            || reads.unlistedDependence() == Dependence.UNKNOWN;
    if (record != null && !record.hasValue() && (hasRun || record.hasStaleMark())) {
      leaderId = leaderId != 0 ? leaderId : term.random().nextLong() | 1;
      boolean mayInheritKeys =
          mayInheritKeys(task, reads)
              || (reads.settledClosure().getEntryCount() == 0
                  && record.getAnnotations().getMayInheritKeys());
      boolean areRunsCovered =
          reads.computeRunCoverage() == Dependence.INDEPENDENT && !mayInheritKeys;
      logKeys(task, record, areRunsCovered ? leaderId : 0, settledRevision, mayInheritKeys);
    }
  }

  /** Whether a required input has not failed, so that its next run may read further keys. */
  private static boolean mayInheritKeys(Task task, RunReads reads) {
    boolean isParked = task.attempt != null && !task.attempt.requiredInputs.isEmpty();
    return (isParked || !reads.requiredInputs().isEmpty())
        && (task.getFailure() == null
            || task.inputWait == null
            || task.inputWait.getInputs().stream()
                .anyMatch(
                    input ->
                        input.isBlocked()
                            && input.getFailure() == null
                            && task.requiresInput(input.getRef().getHash())));
  }

  private static long findBlockerHash(Task task, Attempt attempt) {
    if (attempt.failure != null) {
      return 0;
    }
    return attempt.undefinedFactHash != 0 ? attempt.undefinedFactHash : getAwaitedInputHash(task);
  }

  private static long getAwaitedInputHash(Task task) {
    return Objects.requireNonNull(task.inputWait).getBlocker().getRef().getHash();
  }

  private void logKeys(
      Task task,
      FactRecord record,
      long evictingLeaderId,
      long settledRevision,
      boolean mayInheritKeys) {
    RunReads reads = readsByHash.get(task.hash);
    FactAnnotations logged = record.getAnnotations();
    FactAnnotations.Builder next =
        logged.toBuilder()
            .clearRunKeys()
            .setEvictingLeaderId(evictingLeaderId)
            .setMayInheritKeys(mayInheritKeys);
    // A commit would store the listed keys too, but it shares those of segments with other facts.
    int listedCount =
        reads.settledClosure().getEntryCount()
            + reads.laterClosure().getEntryCount()
            + reads.requiredInputs().size()
            + reads.blockedBatchKeys().getHashesCount()
            + reads.getLoggedKeyHashes(record).size();
    int maxCount = Math.min(MAX_LOGGED_KEY_COUNT, listedCount + MAX_INHERITED_KEY_COUNT);
    LongSet keyHashes = new LongOpenHashSet();
    reads.streamInheritedKeyHashes().mapToLong(Long::longValue).forEach(keyHashes::add);
    if (reads.computeUnlistedDependence() != Dependence.UNKNOWN
        && addSettledRun(record, reads, maxCount, keyHashes)
        && addClosure(reads.laterClosure(), maxCount, keyHashes)
        && keyHashes.size() <= maxCount
        && tryReserveKeys(keyHashes.size() - logged.getRunKeys().getHashesCount())) {
      next.getRunKeysBuilder().addAllHashes(keyHashes.longStream().sorted().boxed().toList());
    }
    if (next.hasRunKeys() != logged.hasRunKeys()
        || !next.getRunKeys().equals(logged.getRunKeys())) {
      next.clearSettledRevision().clearBlockerHash().clearBlockedInputHash();
    }
    if (task.attempt != null
        && settledRevision > 0
        && settledRevision >= next.getSettledRevision()) {
      next.setSettledRevision(settledRevision).setBlockerHash(findBlockerHash(task, task.attempt));
      boolean hasOwnFailure = next.getBlockerHash() == 0 && task.attempt.causeInput == null;
      next.setBlockedInputHash(
          hasOwnFailure || task.hasUndefinedInput() ? 0 : getAwaitedInputHash(task));
    }
    if (!record.hasStaleMark() || !next.build().equals(logged)) {
      term.log().writeAnnotations(record, next.build());
      dependencyIndex.indexEvictedRuns(record, logged, next.build());
      task.record = null;
    }
  }

  private boolean tryReserveKeys(int addedKeyCount) {
    if (addedKeyCount <= 0) {
      return true;
    }
    MemorySize size = MemorySize.ofRecord((long) addedKeyCount * Long.BYTES);
    if (admission.tryReserve(size, MemoryLevel.RUN_KEYS) != null) {
      return false;
    }
    admission.endStep(size);
    return true;
  }

  /**
   * Adds the keys that the fact depends on, up to a limit, to the update. A failure depends only on
   * its run. A blocked fact will probably read what its last commit read.
   */
  void describeReads(FactRecord record, InputUpdate.Builder update) {
    RunReads reads = readsByHash.get(record.getHash());
    LongSet keyHashes = new LongOpenHashSet();
    boolean hasAllSegments = addSettledRun(record, reads, MAX_INHERITED_KEY_COUNT, keyHashes);
    if (update.getStatus() == InputStatus.INPUT_STATUS_BLOCKED) {
      hasAllSegments &= addClosure(reads.laterClosure(), MAX_INHERITED_KEY_COUNT, keyHashes);
      hasAllSegments &=
          !record.isCommitted()
              || addClosure(builder.expandClosure(record), MAX_INHERITED_KEY_COUNT, keyHashes);
    }
    ReadKeysBuilder keys = new ReadKeysBuilder();
    keys.addOwnKeys(
        keyHashes,
        reads.isTruncated() || reads.unlistedDependence() == Dependence.UNKNOWN || !hasAllSegments,
        reads.unlistedDependence() == Dependence.UNLOGGED);
    keys.addKeys(reads.blockerKeys(), 1);
    keys.addKeys(reads.blockedBatchKeys(), 1);
    update.setReadKeys(keys.buildForReaders());
  }

  /** Omits the inherited keys. See {@link #addClosure}. */
  private boolean addSettledRun(
      FactRecord record, RunReads reads, int maxCount, LongSet keyHashes) {
    keyHashes.addAll(reads.getLoggedKeyHashes(record));
    keyHashes.addAll(reads.requiredInputs());
    return addClosure(reads.settledClosure(), maxCount, keyHashes);
  }

  /**
   * Stops above {@code maxCount} keys. Returns false if the shard has dropped one of the closure's
   * segments.
   */
  private boolean addClosure(Closure closure, int maxCount, LongSet keyHashes) {
    addEntries(closure, maxCount, keyHashes);
    LongSet visitedIds = new LongOpenHashSet();
    return term.store()
        .getSegments()
        .visitSegments(
            closure,
            id -> keyHashes.size() <= maxCount && visitedIds.add(id),
            (_, encoding) -> addEntries(new Closure(encoding, 0), maxCount, keyHashes));
  }

  private static void addEntries(Closure closure, int maxCount, LongSet keyHashes) {
    int count = Math.min(closure.getEntryCount(), maxCount + 1);
    for (int index = 0; index < count; index++) {
      keyHashes.add(closure.getHash(index));
    }
  }
}
