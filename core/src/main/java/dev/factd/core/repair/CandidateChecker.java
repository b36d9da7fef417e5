package dev.factd.core.repair;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.index.DependentSearch;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.index.CandidateBatch;
import dev.factd.core.repair.index.StaleFinder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Predicate;

/**
 * Takes the batches of the {@link StaleFinder} in bounded steps. A fact that has become stale goes
 * on to {@link StaleFacts}, and a running repair learns of the change.
 */
final class CandidateChecker {
  // Well above the leases of one step, so that few dependents start before their inputs are found.
  private static final int STEP_SIZE = 256;
  // A waiting lookup's repairs queue behind some 25 steps. See journal/waiting-lookups.md.
  private static final int STORM_STEP_SIZE = 64;
  // A step that has waited for a busy loop grows, so that a search keeps its share of the time.
  private static final int MAX_STEP_SIZE = 1024;
  private static final long WAIT_NANOS_PER_CANDIDATE = 2_000;
  // A shard may have this many stale facts, however short of memory its node is.
  private static final int MIN_STALE_COUNT = 1024;

  private final LeaderTerm term;
  private final StaleFinder finder;
  private final Definitions definitions;
  private final StaleFacts staleFacts;
  private final TaskTable tasks;
  private final CauseTable causes;
  private final InputWaits waits;
  private final LeaseTable leases;
  private final StarvedTasks starvedTasks;
  private final MemoryAdmission admission;
  private final CoalescedTask step;
  private final CandidateBatch batch = new CandidateBatch();
  private final RecordBuffer buffer = new RecordBuffer();
  private boolean isFindingStorm;
  private long queuedNanos;

  CandidateChecker(
      LeaderTerm term,
      StaleFinder finder,
      Definitions definitions,
      StaleFacts staleFacts,
      TaskTable tasks,
      CauseTable causes,
      InputWaits waits,
      LeaseTable leases,
      StarvedTasks starvedTasks,
      MemoryAdmission admission) {
    this.term = term;
    this.finder = finder;
    this.definitions = definitions;
    this.staleFacts = staleFacts;
    this.tasks = tasks;
    this.causes = causes;
    this.waits = waits;
    this.leases = leases;
    this.starvedTasks = starvedTasks;
    this.admission = admission;
    this.step =
        new CoalescedTask(term.loop(), () -> runStep(term.loop().getNanoTime() - queuedNanos));
  }

  /** Whether the last step found many stale facts, and the search goes on. */
  boolean isFindingStorm() {
    return isFindingStorm;
  }

  void queueStep() {
    // A step may log deletes and redefinitions.
    if (!step.isPending() && finder.hasWork() && !term.log().isFull()) {
      queuedNanos = term.loop().getNanoTime();
      step.queueRun();
    }
  }

  void runStep() {
    runStep(0);
  }

  private void runStep(long waitNanos) {
    int staleCount = staleFacts.getCount();
    // The search waits until repairs have freed rows. Deletes go on, since they end a shortage.
    boolean isPaused = staleCount >= MIN_STALE_COUNT && !admission.hasCapacityForRows();
    int minStepSize = isFindingStorm ? STORM_STEP_SIZE : STEP_SIZE;
    int stepSize = Math.clamp(waitNanos / WAIT_NANOS_PER_CANDIDATE, minStepSize, MAX_STEP_SIZE);
    boolean isDrained =
        checkBatches(isPaused ? finder::findDefinition : finder::findBatch, stepSize);
    if (!isPaused && !term.log().isFull()) {
      checkBatches(finder::findLargeBatch, stepSize);
    }
    int addedCount = Math.max(0, staleFacts.getCount() - staleCount);
    admission.recordAddedRows(addedCount);
    isFindingStorm = finder.hasWork() && addedCount >= minStepSize / (isFindingStorm ? 8 : 4);
    finder.endTurn();
    if (!isPaused || !isDrained) {
      queueStep();
    }
  }

  /** Checks about {@code count} candidates. Returns whether {@code source} had fewer. */
  private boolean checkBatches(Predicate<CandidateBatch> source, int count) {
    int budget = count;
    while (budget > 0 && source.test(batch)) {
      LongArrayList hashes = batch.getFactHashes();
      budget -= 1 + hashes.size();
      switch (batch.getKind()) {
        case DEFINITIONS -> {
          long previousBytes = term.log().getUnappliedBytes();
          LogReservation reservation = term.log().reserveWithin(LogReservation.OtherLimit.STEP);
          hashes.forEach(hash -> definitions.applyDefinitionChange(hash, reservation));
          if (term.log().getUnappliedBytes() > previousBytes && term.log().isFull()) {
            budget = 0;
          }
        }
        case DEPENDENTS -> {
          hashes.forEach(staleFacts::prefetchRow);
          hashes.removeIf((long hash) -> recordChange(hash, batch.getCauseHash()));
          checkRecords(hashes);
        }
        case SUSPECTS -> checkRecords(hashes);
        case FUNCTION_VERSION -> staleFacts.queueFactsOfReplacedVersions();
      }
    }
    return budget > 0;
  }

  /** Applies a change to a fact that is already stale. Returns false if its record must be read. */
  private boolean recordChange(long factHash, long changedHash) {
    if (!staleFacts.containsFact(factHash)) {
      return false;
    }
    Task task = tasks.get(factHash);
    task = task != null ? task : staleFacts.loadOverdueFact(factHash);
    if (task == null) {
      return staleFacts.recordChange(factHash, changedHash);
    }
    starvedTasks.recordChange(
        task, !CauseTable.isKey(changedHash) || causes.getCause(changedHash).isChurning);
    tasks.dropStaleAttempt(task);
    causes.recordChange(changedHash, task.cause);
    waits.recordChange(task);
    // The running function may yet request a guarded record.
    if (task.state == Task.State.GUARDED || task.state == Task.State.LEASED) {
      tasks.recordKeyChange(changedHash, factHash);
    }
    // Writes to the task's own cause are held instead.
    if (changedHash != task.cause.keyHash) {
      leases.preemptIfSuperseded(task);
    }
    return true;
  }

  private boolean isUnaffected(RecordView record) {
    return DependentSearch.isUnaffected(record, batch.getCauseHash(), term.evidence())
        && !staleFacts.containsFact(record.getHash())
        && !batch.isVisited(record.getHash());
  }

  private void checkRecords(LongArrayList hashes) {
    term.store().getTable().prefetchAll(hashes);
    for (int index = 0; index < hashes.size(); index++) {
      RecordView record = term.log().readLatest(hashes.getLong(index), buffer);
      if (record != null && !isUnaffected(record)) {
        Task task = tasks.get(record.getHash());
        if (task != null) {
          waits.recordChange(task);
        }
        staleFacts.checkDependent(record, batch.getCauseHash());
      }
    }
    buffer.release();
  }
}
