package dev.factd.core.repair;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.FailureMessages;
import dev.factd.core.repair.input.InputPublisher;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.wire.InputRequest;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.ReadKeys;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The stale facts that this leader knows, and their state transitions. */
final class TaskTable implements InputPublisher.Repairs {
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  interface Listener {
    int getReadCount(long factHash);

    void onTaskQueued();

    /** The fact has started or stopped failing, or being blocked. */
    void onStatusChange(long factHash);

    /** A lookup has started to wait for a task that is LEASED. */
    void onLeaseAwaited(Task task);

    /** Whether a full outbox or silent workers keep an active task from committing. */
    boolean isStalled(Task task);

    void onWaitEnd(Task task);

    /** Another task waits for this one. */
    void onTaskRequested(Task task);

    /** A reader needs the task's inherited cause for {@code minRevision} or a later one. */
    void onCauseRequested(Task task, long minRevision);

    /** A change has superseded the task's run, or the inputs for which it waited. */
    void onMiss(Task task);

    /** The task has ended or is blocked, after at least one miss. */
    void onMissesCleared(Task task);
  }

  private final LeaderTerm term;
  private final CauseTable causes;
  private final TaskQueue queue;
  private final WorkerPool workers;
  private final DependencyIndex index;
  private final RunHistory runs;
  private final Listener listener;
  private final TaskTimers timers;
  private final HintCache hintCache;
  private final FailureMessages failureMessages;
  // Oldest first.
  private final Long2ObjectLinkedOpenHashMap<Task> tasks = new Long2ObjectLinkedOpenHashMap<>();
  // A waiter outlives the task if the fact is stale again before its commit has applied.
  private final Long2IntOpenHashMap waiterCounts = new Long2IntOpenHashMap();
  private final SetMultimap<FunctionState, Task> tasksWithoutWorker =
      Multimaps.newSetMultimap(new HashMap<>(), ReferenceLinkedOpenHashSet::new);
  // Also holds the FAILED tasks whose retry is queued.
  private final ReferenceLinkedOpenHashSet<Task> inactiveTasks = new ReferenceLinkedOpenHashSet<>();
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  // The number of tasks that have an attempt, by function name.
  private final Multiset<String> attemptCounts = HashMultiset.create();

  TaskTable(
      LeaderTerm term,
      CauseTable causes,
      TaskQueue queue,
      WorkerPool workers,
      DependencyIndex index,
      RunHistory runs,
      MemoryAdmission admission,
      Listener listener) {
    this.term = term;
    this.causes = causes;
    this.queue = queue;
    this.workers = workers;
    this.index = index;
    this.runs = runs;
    this.listener = listener;
    this.timers = new TaskTimers(term.loop());
    this.failureMessages = new FailureMessages(admission.getBudgets());
    this.hintCache = new HintCache(admission.getBudgets()::getMaxHintBytes);
  }

  @Nullable Task get(long hash) {
    return tasks.get(hash);
  }

  Collection<Task> getAll() {
    return tasks.values();
  }

  LongArrayList copyHashes() {
    return new LongArrayList(tasks.keySet());
  }

  /**
   * Returns the task of a fact, after creating it if the fact's latest {@code record} is stale.
   * {@code suspectHash} is the key that has probably changed.
   */
  @Nullable Task ensureTask(FactRecord record, long suspectHash) {
    Task task = tasks.get(record.getHash());
    if (task != null) {
      dropStaleAttempt(task);
      return task;
    }
    return term.store().isCurrent(record, suspectHash) ? null : createTask(record, suspectHash);
  }

  private Task createTask(FactRecord record, long suspectHash) {
    // The reverse index also yields facts that another key made stale.
    boolean isSharedCause =
        suspectHash != StaleFinder.UNKNOWN_KEY && !CauseTable.isKey(suspectHash);
    Cause cause =
        causes.getCause(
            isSharedCause ? suspectHash : record.findCause(suspectHash, term.evidence()));
    FunctionState function = workers.getFunction(record.getFunction());
    Task task = new Task(record, function, cause, term.loop().getNanoTime());
    tasks.put(task.hash, task);
    if (suspectHash != StaleFinder.DEFINITION_KEY) {
      runs.addInheritedFact(record);
    }
    function.addStaleCount(1);
    causes.addTaskCount(cause, 1);
    task.isAwaited = isAwaited(task.hash);
    task.readLevel = getReadLevel(task.hash);
    enqueue(task, false);
    return task;
  }

  private byte getReadLevel(long hash) {
    int level = Integer.SIZE - Integer.numberOfLeadingZeros(listener.getReadCount(hash));
    return (byte) Math.min(level, Repair.MAX_READ_LEVEL);
  }

  /** Notes that a key that the task depends on has changed, so that its next write is held. */
  void recordChange(Task task, long keyHash) {
    if (CauseTable.isKey(keyHash)) {
      causes.linkCauses(causes.getCause(keyHash), task.cause);
    }
  }

  /** Ends a task that has no lease. */
  void remove(Task task) {
    if (task.state == Task.State.NO_WORKER) {
      tasksWithoutWorker.remove(task.function, task);
    }
    dropAttempt(task);
    setState(task, Task.State.DONE);
    task.function.addStaleCount(-1);
    causes.addTaskCount(task.cause, -1);
    tasks.remove(task.hash);
    runs.removeFact(task.hash);
    hintCache.removeHints(task);
  }

  /** Returns the number of queued tasks that would take as much heap as these tasks. */
  int getWeightedCount() {
    return tasks.size()
        + (HeapBudgets.ATTEMPTED_TASK_WEIGHT - 1) * attemptCounts.size()
        + HeapBudgets.CAUSE_WEIGHT * causes.getUsedCauseCount();
  }

  /** Like {@link #getWeightedCount()}, for one function's tasks without their causes. */
  long getWeightedCount(String function) {
    return workers.getStaleCount(function)
        + (HeapBudgets.ATTEMPTED_TASK_WEIGHT - 1L) * attemptCounts.count(function);
  }

  int getActiveCount() {
    return tasks.size() - inactiveTasks.size();
  }

  /** Returns the tasks that are FAILED or blocked in turn, or null if there is none. */
  @Nullable Task selectInactiveTask() {
    if (inactiveTasks.isEmpty()) {
      return null;
    }
    Task task = inactiveTasks.first();
    inactiveTasks.addAndMoveToLast(task);
    return task;
  }

  /** Ends an inactive task whose fact stays stale. */
  void evictTask(Task task) {
    runs.logEvictedRuns(task, findSettledRevision(task));
    remove(task);
  }

  /** Returns a revision at which the task had failed or was blocked by an input, or 0. */
  private long findSettledRevision(Task task) {
    long revision = term.evidence().getRevision();
    Attempt attempt = task.attempt;
    if (attempt == null || !term.store().getSegments().isCurrent(attempt.closure)) {
      return 0;
    }
    if (attempt.causeInput != null) {
      return attempt.causeRevision;
    }
    boolean isBlocked = task.inputWait != null && task.inputWait.getBlocker().isBlocked();
    return attempt.failure != null || isBlocked ? revision : 0;
  }

  void setHints(Task task, List<InputRef> hints) {
    hintCache.putHints(task, hints);
  }

  void setState(Task task, Task.State next) {
    checkState(task.state.mayPrecede(next), "a task went from %s to %s", task.state, next);
    task.state = next;
    task.generation++;
    if (task.inputWait != null) {
      task.inputWait.close();
      task.inputWait = null;
      listener.onWaitEnd(task);
      if (task.attempt != null) {
        setCause(task, task.attempt, null, 0);
      }
    }
    if (next != Task.State.QUEUED && next != Task.State.LEASED) {
      // Every fact of the shard may have failed or lack a worker, and a record has the whole value.
      task.record = null;
    }
    if (next != Task.State.WAITING) {
      setActive(
          task,
          next == Task.State.QUEUED || next == Task.State.LEASED || next == Task.State.DEFERRED);
    }
  }

  void setActive(Task task, boolean isActive) {
    if (task.isActive != isActive) {
      task.isActive = isActive;
      causes.addActiveCount(task.cause, isActive ? 1 : -1);
      // No hold helps a task that has failed, or lacks a worker or an input.
      if (!isActive && task.history != null && task.history.missCount > 0) {
        listener.onMissesCleared(task);
      }
      // The write that ends a task has its own notification.
      if (task.state != Task.State.DONE) {
        listener.onStatusChange(task.hash);
      }
    }
    if (task.state != Task.State.DONE && (!isActive || (task.isQueued() && task.isRetry()))) {
      inactiveTasks.add(task);
    } else if (!inactiveTasks.isEmpty()) {
      inactiveTasks.remove(task);
    }
  }

  void enqueue(Task task, boolean isExpedited) {
    setState(task, Task.State.QUEUED);
    task.isExpedited = isExpedited;
    queue.addTask(task);
    listener.onTaskQueued();
  }

  /** Queues the task when its function has a worker. */
  void waitForWorker(Task task) {
    setState(task, Task.State.NO_WORKER);
    task.waitCount = 0;
    tasksWithoutWorker.put(task.function, task);
  }

  void onWorkerAvailable(FunctionState function) {
    tasksWithoutWorker.removeAll(function).forEach(task -> enqueue(task, false));
  }

  boolean isAwaited(long hash) {
    return waiterCounts.containsKey(hash);
  }

  @Override
  public void updateWaiterCount(long hash, int delta) {
    if (waiterCounts.addTo(hash, delta) + delta == 0) {
      waiterCounts.remove(hash);
    }
    Task task = tasks.get(hash);
    if (task != null && task.isAwaited != isAwaited(hash)) {
      task.isAwaited = !task.isAwaited;
      if (task.inputWait != null) {
        task.inputWait.setAwaited(task.isAwaited);
      } else if (task.isQueued()) {
        enqueue(task, task.isExpedited);
        queue.recordDuplicate(tasks.size());
      } else if (task.isAwaited && task.state == Task.State.LEASED) {
        listener.onLeaseAwaited(task);
      }
    }
  }

  /** Applies the fact's present read count to its task. */
  void recordRead(Task task) {
    raisePriority(task, getReadLevel(task.hash), task.isExpedited);
  }

  private void raisePriority(Task task, int readLevel, boolean isExpedited) {
    boolean isRaised = readLevel > task.readLevel || isExpedited != task.isExpedited;
    task.readLevel = (byte) Math.max(task.readLevel, readLevel);
    if (isRaised && task.isQueued()) {
      enqueue(task, isExpedited);
    }
  }

  @Override
  public void requestRepair(FactRecord record, InputRequest request, InputUpdate.Builder update) {
    // Read before ensureTask checks the attempt's closure.
    long revision = term.evidence().getRevision();
    Task task = ensureTask(record, StaleFinder.UNKNOWN_KEY);
    if (task == null) {
      return;
    }
    raisePriority(task, request.getReadLevel(), true);
    listener.onTaskRequested(task);
    Attempt attempt = task.attempt;
    if (attempt != null && attempt.failure != null) {
      // A fact that failed through its own input passes on the original cause.
      String prefix =
          attempt.requiredInputs.isEmpty() ? "input " + record.getKeyText() + " failed: " : "";
      update.setStatus(InputStatus.INPUT_STATUS_FAILED).setFailureMessage(prefix + attempt.failure);
      runs.describeReads(record, update);
    } else if (!task.isActive || task.isTooSlow() || listener.isStalled(task)) {
      if (attempt != null && task.inputWait != null) {
        update.setUndefinedFactHash(attempt.undefinedFactHash);
      }
      runs.describeReads(record, update.setStatus(InputStatus.INPUT_STATUS_BLOCKED));
    }
    if (attempt != null && (attempt.failure != null || update.getUndefinedFactHash() != 0)) {
      update.setCauseRevision(attempt.causeInput == null ? revision : attempt.causeRevision);
      if (attempt.causeInput != null) {
        update.setOriginRevision(Math.min(revision, attempt.causeInput.getOriginRevision()));
      }
      listener.onCauseRequested(task, request.getMinCauseRevision());
    }
  }

  /** The task's result was rejected, because {@code changedHash} had changed. */
  void recordSupersededRun(Task task, long changedHash) {
    task.getOrCreateHistory().preemptionCount = 0;
    recordChange(task, changedHash);
    listener.onMiss(task);
  }

  /** The inputs for which the task waited were stale again when it started. */
  void recordSupersededWait(Task task) {
    listener.onMiss(task);
  }

  /** Makes the task's dependents treat it as blocked, so that none waits for it as a hint. */
  void markTooSlow(Task task) {
    if (!task.isTooSlow()) {
      task.getOrCreateHistory().isTooSlow = true;
      listener.onStatusChange(task.hash);
    }
  }

  boolean isCurrent(Computation computation) {
    computation.addTo(closureBuilder);
    return term.store()
        .getSegments()
        .isCurrent(closureBuilder.takeClosure(), computation.changeCount());
  }

  /** Records what an unsuccessful run read, keeping the counts of earlier runs. */
  Attempt recordAttempt(Task task, Computation computation, LongSet requiredInputs) {
    computation.addTo(closureBuilder);
    Closure closure = closureBuilder.takeClosure();
    FactRecord record = task.record != null ? task.record : term.log().getLatest(task.hash);
    Attempt attempt = task.attempt == null ? new Attempt(closure) : task.attempt;
    Closure indexedClosure = omitCommittedKeys(closure, record);
    index.indexFact(task.hash, attempt.indexedClosure, indexedClosure);
    attempt.indexedClosure = indexedClosure;
    attempt.closure = closure;
    attempt.requiredInputs = requiredInputs;
    attempt.firstRevision = computeFirstRevision(record, computation);
    attempt.undefinedFactHash = 0;
    attempt.isBatchRead = false;
    attempt.batchKeys = null;
    attempt.blockedBatchKeys = ReadKeys.getDefaultInstance();
    attempt.areInputsOmitted = false;
    if (task.attempt == null) {
      attemptCounts.add(task.function.getName());
    }
    task.attempt = attempt;
    runs.recordRequiredInputs(task, requiredInputs);
    setFailure(task, null);
    return attempt;
  }

  /** Returns {@code closure} without the entries that the commit of {@code record} has too. */
  private Closure omitCommittedKeys(Closure closure, @Nullable FactRecord record) {
    if (record == null || !record.isCommitted()) {
      return closure;
    }
    Closure committed = closureBuilder.expandClosure(record);
    for (int position = 0; position < closure.getEntryCount(); position++) {
      if (committed.findEntry(closure.getHash(position)) < 0) {
        closureBuilder.addEntry(closure.getHash(position), 0);
      }
    }
    for (int position = 0; position < closure.getSegmentCount(); position++) {
      closureBuilder.addSegment(closure.getSegmentId(position));
    }
    return closureBuilder.getSize() == 0 ? Closure.EMPTY : closureBuilder.takeClosure();
  }

  private long computeFirstRevision(@Nullable FactRecord record, Computation computation) {
    long revision =
        Longs.max(
            computation.getNewestRevision(),
            computation.keyRevision(),
            computation.functionRevision(),
            record != null && record.isCommitted() ? record.getValidatedRevision() + 1 : 0);
    return Math.min(revision, term.evidence().getRevision());
  }

  /** Sets the input from which the task inherits a cause, and {@link Attempt#causeRevision}. */
  void setCause(Task task, Attempt attempt, @Nullable RequestedInput input, long revision) {
    if (attempt.causeRevision != revision || !Objects.equals(attempt.causeInput, input)) {
      attempt.causeInput = input;
      attempt.causeRevision = revision;
      listener.onStatusChange(task.hash);
    }
  }

  /** The task's lease has ended without a commit. */
  void recordUnsettledRun(Task task, Computation computation) {
    runs.recordUnsettledRun(task, computation);
  }

  /** Like {@link #recordUnsettledRun}, for a run whose closure does not fit in memory. */
  void recordOmittedRun(Task task) {
    runs.recordOmittedRun(task);
  }

  /** The task's last run asked for {@code blocker}, which is FAILED, undefined or blocked. */
  void recordBlockedRun(Task task, Attempt attempt, RequestedInput blocker) {
    if (runs.recordBlockedRun(task, attempt, blocker)) {
      listener.onStatusChange(task.hash);
    }
  }

  /** Adds the task's attempt, if it has one, to an index that has been cleared. */
  void indexAttempt(Task task) {
    if (task.attempt != null) {
      index.indexFact(task.hash, null, task.attempt.indexedClosure);
    }
  }

  /** Forgets a failure whose inputs have changed, and ends the task's backoff or wait. */
  void dropStaleAttempt(Task task) {
    if (task.attempt != null && !term.store().getSegments().isCurrent(task.attempt.closure)) {
      dropAttempt(task);
      if (task.state != Task.State.LEASED && task.state != Task.State.NO_WORKER) {
        enqueue(task, false);
      }
    }
  }

  private void dropAttempt(Task task) {
    if (task.attempt != null) {
      index.indexFact(task.hash, task.attempt.indexedClosure, null);
      setFailure(task, null);
      task.attempt = null;
      attemptCounts.remove(task.function.getName());
    }
  }

  /** Only a task with an attempt can have a failure. */
  void setFailure(Task task, @Nullable String failure) {
    Attempt attempt = task.attempt;
    if (attempt == null) {
      return;
    }
    String previous = attempt.failure;
    attempt.failure = failureMessages.replaceMessage(previous, failure);
    if (!Objects.equals(previous, attempt.failure)) {
      task.function.addFailedCount((failure == null ? 0 : 1) - (previous == null ? 0 : 1));
      if (failure != null) {
        withdrawValue(task, attempt);
        runs.recordFailure(task, attempt);
      }
      listener.onStatusChange(task.hash);
    }
  }

  /**
   * A fact that needs an undefined input may never commit, so it loses its value like a failed one.
   */
  void setUndefinedFact(Task task, Attempt attempt, long undefinedFactHash) {
    if (attempt.undefinedFactHash != undefinedFactHash) {
      attempt.undefinedFactHash = undefinedFactHash;
      if (undefinedFactHash != 0) {
        withdrawValue(task, attempt);
      }
      listener.onStatusChange(task.hash);
    }
  }

  private void withdrawValue(Task task, Attempt attempt) {
    long revision = term.evidence().getRevision();
    // An attempt on superseded inputs is about to be dropped, and says nothing about this revision.
    if (term.store().getSegments().isCurrent(attempt.closure)) {
      withdrawValue(task, revision);
    }
  }

  /** Withdraws the fact's value, whatever its last run read. */
  void withdrawValue(Task task) {
    withdrawValue(task, term.evidence().getRevision());
  }

  private void withdrawValue(Task task, long revision) {
    if (term.log().withdrawFact(task.hash, revision)) {
      task.record = null;
    }
  }

  /** Retries the task after a delay that doubles with {@code count}, or when its inputs change. */
  void backOff(Task task, int count) {
    long delay = Math.min(MAX_BACKOFF_NANOS, FIRST_BACKOFF_NANOS << Math.min(count - 1, 20));
    setState(task, Task.State.BACKOFF);
    timers.addTimer(task, delay / 2 + term.random().nextLong(delay), () -> enqueue(task, false));
    dropStaleAttempt(task);
  }

  /** Queues the task again at the first tick after {@code delayNanos}. */
  void defer(Task task, long delayNanos) {
    setState(task, Task.State.DEFERRED);
    timers.addTimer(task, delayNanos, () -> enqueue(task, true));
  }

  /** Like {@link #defer}, but the task then shares the slot time of the failed facts' retries. */
  void deferAsRetry(Task task, long delayNanos) {
    setState(task, Task.State.DEFERRED);
    timers.addTimer(task, delayNanos, () -> enqueueRetry(task));
  }

  private void enqueueRetry(Task task) {
    setState(task, Task.State.QUEUED);
    task.isExpedited = false;
    queue.addRetry(task);
    listener.onTaskQueued();
  }

  /** Returns the time until the long hold of the starved facts ends. It is negative afterwards. */
  long getRemainingHoldNanos(long now) {
    return causes.getLongHoldEndNanos() - now;
  }

  /** A write of the fact has applied. */
  void onFactApplied(long hash) {
    Task task = tasks.get(hash);
    if (task != null && task.state == Task.State.DEFERRED) {
      enqueue(task, false);
    }
  }

  void tick(long now) {
    timers.runDueActions(now, Integer.MAX_VALUE);
  }
}
