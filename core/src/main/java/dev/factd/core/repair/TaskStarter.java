package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.FailureMessages;
import dev.factd.core.repair.input.GuardedInputException;
import dev.factd.core.repair.input.ImportRefusedException;
import dev.factd.core.repair.input.InputBuffer;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.input.ResolvedInput;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.Offer;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.protocol.Lease;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the task that the queue has selected. A task whose known inputs are VALID is leased, or
 * recommitted without a worker if their values are unchanged. Any other task waits for them.
 */
final class TaskStarter {
  private static final int LOAD_BATCH_SIZE = 16;

  // A task with more FAILED inputs runs, since the closure of a skipped run has no admission.
  private static final int MAX_FAILED_INPUT_COUNT = 16;
  // About 300 ms.
  private static final int SUSPECT_BACKOFF_COUNT = 5;

  /** Charged for a task that needs no slot, so that a flow of such tasks also takes turns. */
  private static final long LEADER_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  /** Lets a publication reach this node before a run that waits for it starts. */
  private static final long PUBLICATION_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LeaderTerm term;
  private final TaskQueue queue;
  private final TaskTable tasks;
  private final TaskWindow window;
  private final Definitions definitions;
  private final InputResolver resolver;
  private final InputWaits waits;
  private final CycleDetector cycles;
  private final StarvedTasks starvedTasks;
  private final WorkerPool workers;
  private final LeaseTable leases;
  private final CommitWriter commits;

  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final InputCursor hintCursor = new InputCursor();
  private final InputBuffer inputs = new InputBuffer(Lease.INPUTS_FIELD_NUMBER);
  private final List<InputRef> missingInputs = new ArrayList<>();
  private LongSet guardedInputHashes = new LongOpenHashSet(0);
  // Whether the function would read the values of the stored commit, apart from the missing and
  // the guarded inputs.
  private boolean areValuesUnchanged;
  // The failedWait of the present task.
  private @Nullable InputWait failedWait;
  // If the run would fail through its first missing input: what the other missing ones have read.
  private @Nullable Closure otherFailedReads;
  private long cutoffCount;

  TaskStarter(
      LeaderTerm term,
      TaskQueue queue,
      TaskTable tasks,
      TaskWindow window,
      Definitions definitions,
      InputResolver resolver,
      InputWaits waits,
      CycleDetector cycles,
      StarvedTasks starvedTasks,
      WorkerPool workers,
      LeaseTable leases,
      CommitWriter commits) {
    this.term = term;
    this.queue = queue;
    this.tasks = tasks;
    this.window = window;
    this.definitions = definitions;
    this.resolver = resolver;
    this.waits = waits;
    this.cycles = cycles;
    this.starvedTasks = starvedTasks;
    this.workers = workers;
    this.leases = leases;
    this.commits = commits;
  }

  long getCutoffCount() {
    return cutoffCount;
  }

  /**
   * Gives the task the version that its bucket now has, and returns whether that is another. No
   * search does so for a fact that has never run.
   */
  boolean updateFunction(Task task) {
    FunctionState required = workers.getFunctions().selectFunction(task.function, task.hash);
    if (required.equals(task.function)) {
      return false;
    }
    tasks.setFunction(task, required);
    return true;
  }

  /** {@code offer} is null if the task's function has no worker. */
  void startTask(Task task, @Nullable Offer offer, long now) {
    InputWait wait = task.failedWait;
    task.failedWait = null;
    failedWait = wait;
    advanceTask(task, offer, now);
    if (wait != null) {
      wait.close();
    }
    // Each shard has these buffers, which must not all keep a large input.
    inputs.reset(0);
    if (!guardedInputHashes.isEmpty()) {
      guardedInputHashes = new LongOpenHashSet(0);
    }
    resolver.releaseInput();
  }

  private void advanceTask(Task task, @Nullable Offer offer, long now) {
    EvidenceTable evidence = term.evidence();
    FunctionState function = task.function;
    long changeCount = evidence.getChangeCount();
    // Read before the definition, so that a redefinition in between makes the result stale.
    long absentVersion = evidence.getAbsentVersion();
    long rowVersion = evidence.getVersion(task.hash);
    long keyRevision = Math.max(absentVersion, rowVersion);
    // A row that precedes a recovery is below absentVersion, and the shard may not have logged it.
    if (rowVersion != 0) {
      definitions.applyDefinitionChange(
          task.hash, term.log().reserveWithin(LogReservation.OtherLimit.STEP));
    }
    long functionEntry = FunctionBuckets.getFactEntry(function.getHash(), task.hash);
    // Read before the version, so that a change in between makes the result stale.
    long functionRevision = evidence.getVersion(functionEntry);
    if (task.isQueued() && updateFunction(task)) {
      return;
    }
    FactRecord record = task.isQueued() ? findStaleRecord(task) : null;
    if (record == null || !resolveHints(task, record, offer != null)) {
      return;
    }
    boolean isUnchanged = missingInputs.isEmpty() && wouldRepeatRun(task, record);
    Computation computation =
        new Computation(
            task.hash,
            keyRevision,
            functionEntry,
            functionRevision,
            function.getVersion(),
            changeCount,
            isUnchanged ? inputs.getInputs() : inputs.copyAttachedInputs(),
            Closure.EMPTY);
    if (isUnchanged) {
      queue.recordStart(LEADER_COST_NANOS);
      recommit(task, record, computation, now);
    } else if (offer == null) {
      queue.recordStart(LEADER_COST_NANOS);
      tasks.waitForWorker(task);
    } else if (otherFailedReads != null) {
      queue.recordStart(LEADER_COST_NANOS);
      skipParkedRun(task, record, computation, otherFailedReads);
    } else if (wouldOutlastHold(task, now)) {
      queue.recordStart(LEADER_COST_NANOS);
      task.getOrCreateHistory().supersededRunNanos = 0;
      tasks.defer(task, starvedTasks.getRemainingHoldNanos(now) + PUBLICATION_MARGIN_NANOS);
    } else if (!leases.tryAdmit(task, now)) {
      queue.recordStart(LEADER_COST_NANOS);
      tasks.backOff(task, SUSPECT_BACKOFF_COUNT);
    } else {
      queue.recordStart(function.getMeanComputeNanos());
      leases.grantLease(task, record, computation, inputs, offer, now);
    }
  }

  /**
   * Whether the task keeps missing, and a run like its last would end after the long hold. That run
   * would still have its slot when the next hold begins.
   */
  private boolean wouldOutlastHold(Task task, long now) {
    if (task.history == null || task.history.missCount < 2) {
      return false;
    }
    long remainingNanos = starvedTasks.getRemainingHoldNanos(now);
    return remainingNanos > 0 && remainingNanos < task.history.supersededRunNanos;
  }

  /** Returns the task's record, or null after taking the task out of the queue. */
  private @Nullable FactRecord findStaleRecord(Task task) {
    if (term.log().isPending(task.hash)) {
      term.log().expedite(task.hash);
      if (window.isHalfFull() && !task.isAwaited) {
        // One entry may hold a write of every row in the flow.
        queue.getPolicy().pauseFlow();
      } else {
        queue.recordStart(LEADER_COST_NANOS);
        tasks.setState(task, Task.State.DEFERRED);
      }
      return null;
    }
    if (task.record == null) {
      loadUpcomingRecords();
    }
    if (task.record == null || term.store().isCurrent(task.record, task.cause.keyHash)) {
      queue.recordStart(LEADER_COST_NANOS);
      tasks.remove(task);
    }
    return task.record;
  }

  /** Loads the records of the next tasks together, so that their cache misses overlap. */
  private void loadUpcomingRecords() {
    List<Task> batch = new ArrayList<>(LOAD_BATCH_SIZE);
    LongArrayList hashes = new LongArrayList(LOAD_BATCH_SIZE);
    for (Repair repair : Iterables.limit(queue.getPolicy().getUpcomingRepairs(), LOAD_BATCH_SIZE)) {
      if (repair instanceof Task task && task.isQueued() && task.record == null) {
        batch.add(task);
        hashes.add(task.hash);
      }
    }
    List<FactRecord> records = term.log().getAllLatest(hashes);
    int next = 0;
    for (Task task : batch) {
      if (next < records.size() && records.get(next).getHash() == task.hash) {
        task.record = records.get(next++);
      }
    }
    // The closures of the inputs have the same keys.
    term.store().prefetchVersions(records);
    resolver.prefetchInputs(records);
  }

  /**
   * Puts the hints that are VALID in {@link #inputs}, and the others in {@link #missingInputs}.
   * Returns false if the task now waits.
   */
  private boolean resolveHints(Task task, FactRecord record, boolean hasWorker) {
    inputs.reset(record.getParametersLength());
    missingInputs.clear();
    otherFailedReads = null;
    areValuesUnchanged = task.hints == null && record.isCommitted() && !record.hasStaleMark();
    boolean isRestored = task.attempt != null && task.attempt.isRestored;
    if (!hasWorker && !record.isCommitted() && !isRestored) {
      return true;
    }
    try {
      resolveInputs(task.hints != null ? hintCursor.wrap(task.hints) : hintCursor.wrap(record));
    } catch (RequestException _) {
      tasks.defer(task, 0);
      return false;
    } catch (ImportRefusedException e) {
      if (e.isTemporary()) {
        tasks.defer(task, 0);
        return false;
      }
      // The run may not need the hint. Otherwise its read fails it.
      areValuesUnchanged = false;
      return true;
    }
    if (!guardedInputHashes.isEmpty()) {
      if (requiresGuardedInput(task, record)) {
        queue.recordStart(LEADER_COST_NANOS);
        task.hasReceivedInputs = false;
        tasks.setState(task, Task.State.GUARDED);
        return false;
      }
      areValuesUnchanged = false;
    } else if (missingInputs.isEmpty()) {
      tasks.setWasBlocked(task, false);
    }
    if (task.hasReceivedInputs && !missingInputs.isEmpty()) {
      starvedTasks.recordMiss(task);
    }
    task.hasReceivedInputs = false;
    if (failedWait != null
        && hasWorker
        && !missingInputs.isEmpty()
        && missingInputs.size() <= MAX_FAILED_INPUT_COUNT
        && record.getListedClosure().getSegmentCount() == 0
        && !inputs.isFull()
        && wouldRepeatRun(task, record)) {
      otherFailedReads = collectOtherFailedReads(failedWait);
    }
    if (missingInputs.isEmpty() || otherFailedReads != null || !InputWaits.mayWait(task)) {
      if (task.attempt != null && isRestored) {
        tasks.endRestoredWait(task, task.attempt);
      }
      return true;
    }
    if (!waits.admitsWait(task)) {
      queue.getPolicy().pauseFlow();
      return false;
    }
    queue.getPolicy().recordWait();
    waits.startWait(task, missingInputs, missingInputs.size() == 1 && wouldRepeatRun(task, record));
    cycles.watchTask(task);
    return false;
  }

  private void resolveInputs(InputCursor hint) {
    while (hint.advance()) {
      ResolvedInput input;
      try {
        input = resolver.resolveInput(hint);
      } catch (GuardedInputException _) {
        guardedInputHashes.add(hint.getHash());
        continue;
      }
      if (input == null) {
        missingInputs.add(hint.toRef());
      } else {
        inputs.addInput(input);
        areValuesUnchanged &= !input.hasValueChangedSince(hint.getVersion());
      }
    }
  }

  /** If not, the guarded inputs are only predictions, and the function runs without them. */
  private boolean requiresGuardedInput(Task task, FactRecord record) {
    Attempt attempt = task.attempt;
    if (attempt != null && term.store().getSegments().isCurrent(attempt.closure)) {
      return attempt.requestedInputs.stream()
          .anyMatch(input -> guardedInputHashes.contains(input.getHash()));
    }
    return missingInputs.isEmpty() && wouldRepeatRun(task, record);
  }

  /** Whether the function would repeat the stored commit's run, until it reads a missing input. */
  private boolean wouldRepeatRun(Task task, FactRecord record) {
    if (!areValuesUnchanged) {
      return false;
    }
    Closure closure = closureBuilder.expandClosure(record);
    long functionHash = task.function.getHash();
    return !closure.hasChangedEntry(task.hash, term.evidence())
        && !closure.hasChangedEntry(
            FunctionBuckets.getFactEntry(functionHash, task.hash), term.evidence())
        && !closure.hasChangedEntry(functionHash, term.evidence());
  }

  /**
   * Early cutoff for a failure: records the run that would stop at a missing input, so that the
   * task inherits its failure without a worker. It assumes no order of reads. See
   * journal/logged-outcomes.md.
   */
  private void skipParkedRun(
      Task task, FactRecord record, Computation computation, Closure otherReads) {
    tasks.recordAttempt(task, computation, otherReads, List.of(missingInputs.getFirst()));
    tasks.setHints(task, record.getInputs());
    task.waitCount = 0;
    if (!tasks.dropStaleAttempt(task)) {
      waits.startWait(task, missingInputs.subList(0, 1), true);
      cycles.watchTask(task);
    }
  }

  /**
   * Returns null unless the missing inputs all have the failure of one fact. The run then fails
   * whichever it reads first, for as long as the first one fails and the returned reads are
   * current.
   */
  private @Nullable Closure collectOtherFailedReads(InputWait wait) {
    if (missingInputs.size() == 1) {
      return Closure.EMPTY;
    }
    List<RequestedInput> failed =
        wait.getInputs().stream().filter(input -> !input.isDelivered()).toList();
    String failure = failed.size() == missingInputs.size() ? failed.getFirst().getFailure() : null;
    for (int index = 0; index < missingInputs.size(); index++) {
      if (failure == null
          || FailureMessages.mayBeTruncated(failure)
          || !failure.equals(failed.get(index).getFailure())
          || failed.get(index).getRef().getHash() != missingInputs.get(index).getHash()
          || failed.get(index).areReadsIncomplete()
          || failed.get(index).getReads().getSegmentCount() > 0) {
        return null;
      }
    }
    failed.forEach(input -> closureBuilder.addClosure(input.getReads()));
    return closureBuilder.takeClosure();
  }

  /** Early cutoff: commits the stored value with new input versions, and no worker runs. */
  private void recommit(Task task, FactRecord stored, Computation computation, long now) {
    // No barrier has followed these reads, so another leader's commit may be ahead of the table.
    // The commit would then claim a revision at which it was not current.
    if (computation.getNewestRevision() > term.evidence().getRevision()) {
      tasks.defer(task, 0);
      return;
    }
    CommitWriter.Status result =
        commits.writeCommit(
            task, stored, computation, stored.getValue(), leases.takeCounter(), false, now);
    if (result == CommitWriter.Status.LACKS_MEMORY
        || result == CommitWriter.Status.AWAITS_MEMORY_REPORT) {
      // The hints cause a run, whose result then waits or fails.
      tasks.setHints(task, computation.getInputRefs());
    }
    if (result == CommitWriter.Status.COMMITTED) {
      cutoffCount++;
      tasks.remove(task);
    } else {
      starvedTasks.recordMiss(task);
      tasks.enqueue(task, true);
    }
  }
}
