package dev.factd.core.repair;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.inspect.ClosureMatcher;
import dev.factd.core.inspect.Dependence;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.FailureMessages;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RunOutcome;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tasks in the {@link TaskWindow}, and their state transitions. */
final class TaskTable {
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LeaderTerm term;
  private final CauseTable causes;
  private final RepairWatermark watermark;
  private final TaskQueue queue;
  private final ReadTracker tracker;
  private final OutcomeLog outcomes;
  private final RepairHost host;
  private final CoalescedTask publication;
  private final TaskTimers timers;
  private final HintCache hintCache;
  private final LeaseIndex leases = new LeaseIndex();
  private final GuardRecheck guardRecheck = new GuardRecheck();
  private final UnblockedFacts unblockedFacts;
  private final FailureMessages failureMessages;
  // Oldest first.
  private final Long2ObjectLinkedOpenHashMap<Task> tasks = new Long2ObjectLinkedOpenHashMap<>();
  // A waiter outlives the task if the fact is stale again before its commit has applied.
  private final Long2IntOpenHashMap waiterCounts = new Long2IntOpenHashMap();
  // In the order of idleNanos. Also holds the FAILED tasks whose retry is queued.
  private final SequencedSet<Task> idleTasks = new ReferenceLinkedOpenHashSet<>();
  // The WAITING tasks whose inputs are making progress.
  private final SequencedSet<Task> waitingTasks = new ReferenceLinkedOpenHashSet<>();
  // The output to the InputPublisher: the facts that have started or stopped failing or blocking.
  private final LongArrayList statusChanges = new LongArrayList();
  // The output to StarvedTasks: the tasks that have ended or are blocked, after at least one miss.
  private final List<Task> formerlyStarvedTasks = new ArrayList<>();
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private int attemptCount;

  TaskTable(
      LeaderTerm term,
      CauseTable causes,
      RepairWatermark watermark,
      TaskQueue queue,
      ReadTracker tracker,
      OutcomeLog outcomes,
      RepairHost host,
      CoalescedTask publication) {
    this.term = term;
    this.causes = causes;
    this.watermark = watermark;
    this.queue = queue;
    this.tracker = tracker;
    this.outcomes = outcomes;
    this.host = host;
    this.publication = publication;
    HeapBudgets budgets = host.getMemoryAdmission().getBudgets();
    this.unblockedFacts = new UnblockedFacts(term.loop().getNanoTime());
    this.timers = new TaskTimers(term.loop());
    this.failureMessages = new FailureMessages(budgets);
    this.hintCache = new HintCache(budgets::getMaxHintBytes);
  }

  @Nullable Task get(long hash) {
    return tasks.get(hash);
  }

  /** Only the LeaseTable modifies the result. */
  LeaseIndex getLeases() {
    return leases;
  }

  @Nullable ActiveLease findLease(Task task) {
    return task.state == Task.State.LEASED ? leases.get(task.leaseCounter) : null;
  }

  Collection<Task> getAll() {
    return tasks.values();
  }

  LongArrayList copyHashes() {
    return new LongArrayList(tasks.keySet());
  }

  /** The caller must queue the task, or give it another state. */
  void addTask(Task task) {
    tasks.put(task.hash, task);
    watermark.countUnmarkedFact(task.createdNanos, task.isMarked ? 0 : 1);
    task.function.addStaleCount(1);
    causes.addTaskCount(task.cause, 1);
    causes.addActiveCount(task.cause, 1, task.wasBlocked);
    task.isActive = true;
    task.isAwaited = isAwaited(task.hash);
  }

  void restoreReads(Task task, RunOutcome outcome, @Nullable List<InputRef> hints) {
    tracker.setReads(task, RunOutcomes.getReads(outcome));
    task.areReadsIncomplete = outcome.getIsIncomplete();
    if (hints != null) {
      setHints(task, hints);
    }
  }

  void restoreAttempt(Task task, Attempt attempt, @Nullable String failure) {
    task.attempt = attempt;
    attemptCount++;
    attempt.failure = failureMessages.replaceMessage(null, failure);
    task.function.addFailedCount(failure == null ? 0 : 1);
  }

  byte getReadLevel(long hash) {
    int level = Integer.SIZE - Integer.numberOfLeadingZeros(host.getReadCount(hash));
    return (byte) Math.min(level, Repair.MAX_READ_LEVEL);
  }

  /** Ends a task that has no lease. */
  void remove(Task task) {
    dropAttempt(task);
    setState(task, Task.State.DONE);
    task.function.addStaleCount(-1);
    causes.addTaskCount(task.cause, -1);
    tasks.remove(task.hash);
    watermark.countUnmarkedFact(task.createdNanos, task.isMarked ? 0 : -1);
    tracker.clearReads(task);
    hintCache.removeHints(task);
  }

  /** Ends a task that a status row has replaced. */
  void releaseTask(Task task) {
    tracker.releaseReads(task);
    remove(task);
  }

  /** Returns the number of queued tasks that would take as much heap as these tasks. */
  int getWeightedCount() {
    return tasks.size() + (HeapBudgets.ATTEMPTED_TASK_WEIGHT - 1) * attemptCount;
  }

  int getAwaitedCount() {
    return waiterCounts.size();
  }

  SequencedSet<Task> getIdleTasks() {
    return idleTasks;
  }

  SequencedSet<Task> getWaitingTasks() {
    return waitingTasks;
  }

  /** Has the fact's readers told of a change of its task or its status row. */
  void publishStatus(long factHash) {
    statusChanges.add(factHash);
    publication.queueRun();
  }

  void drainStatusChanges(LongConsumer consumer) {
    statusChanges.forEach(consumer);
    statusChanges.clear();
  }

  void drainFormerlyStarvedTasks(Consumer<Task> consumer) {
    formerlyStarvedTasks.forEach(consumer);
    formerlyStarvedTasks.clear();
  }

  /** Whether a full outbox or silent workers keep an active task from committing. */
  boolean isStalled(Task task) {
    ActiveLease lease = findLease(task);
    return lease != null ? lease.offer.getWorker().isStalled() : isStalled(task.function);
  }

  boolean isStalled(FunctionState function) {
    return host.isOutboxFull() || function.areAllWorkersStalled();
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
      if (task.attempt != null) {
        setCause(task, task.attempt, null, 0);
      }
    }
    if (task.failedWait != null && next != Task.State.QUEUED) {
      task.failedWait.close();
      task.failedWait = null;
    }
    if (next != Task.State.QUEUED && next != Task.State.LEASED) {
      // Every fact of the shard may have failed or lack a worker, and a record has the whole value.
      task.record = null;
    }
    if (next == Task.State.GUARDED) {
      setWasBlocked(task, true);
    }
    if (next != Task.State.WAITING) {
      setActive(
          task,
          next == Task.State.QUEUED || next == Task.State.LEASED || next == Task.State.DEFERRED);
    }
  }

  void setWasBlocked(Task task, boolean wasBlocked) {
    if (task.wasBlocked != wasBlocked) {
      task.wasBlocked = wasBlocked;
      if (task.isActive) {
        task.cause.blockedCount += wasBlocked ? 1 : -1;
      }
    }
  }

  void setActive(Task task, boolean isActive) {
    if (task.isActive != isActive) {
      task.isActive = isActive;
      causes.addActiveCount(task.cause, isActive ? 1 : -1, task.wasBlocked);
      // No hold helps a task that has failed, or lacks a worker or an input.
      if (!isActive && task.history != null && task.history.missCount > 0) {
        task.history.clearMisses();
        formerlyStarvedTasks.add(task);
      }
      // The write that ends a task has its own notification.
      if (task.state != Task.State.DONE) {
        publishStatus(task.hash);
      }
    }
    if (task.isReleasable) {
      idleTasks.remove(task);
      waitingTasks.remove(task);
    }
    boolean isIdle =
        task.state != Task.State.DONE && (!isActive || (task.isQueued() && task.isRetry()));
    task.isReleasable = isIdle || task.state == Task.State.WAITING;
    if (task.isReleasable) {
      task.idleNanos = term.loop().getNanoTime();
      (isIdle ? idleTasks : waitingTasks).add(task);
    }
  }

  void enqueue(Task task, boolean isExpedited) {
    setState(task, Task.State.QUEUED);
    task.isExpedited = isExpedited;
    queue.addTask(task);
  }

  /** Queues the task when its function has a worker. */
  void waitForWorker(Task task) {
    setState(task, Task.State.NO_WORKER);
    task.waitCount = 0;
  }

  /** Gives a task that has no lease another version of its function. */
  void setFunction(Task task, FunctionState function) {
    int failedCount = task.getFailure() == null ? 0 : 1;
    task.function.addStaleCount(-1);
    task.function.addFailedCount(-failedCount);
    task.function = function;
    function.addStaleCount(1);
    function.addFailedCount(failedCount);
    task.clearCrashedAttempts();
    if (task.state == Task.State.NO_WORKER) {
      enqueue(task, false);
    }
  }

  void onWorkerAvailable(FunctionState function) {
    queueIdleTasks(task -> task.state == Task.State.NO_WORKER && task.function.equals(function));
  }

  /** The closure of a guarded fact has changed, so it may no longer read the guarded record. */
  void recordGuardedChange() {
    guardRecheck.recordChange(term.loop().getNanoTime());
  }

  /** See {@link GuardRecheck#recordKeyChange}. */
  void recordKeyChange(long keyHash, long factHash) {
    if (term.evidence().getSystemRecords().hasGuard()) {
      guardRecheck.recordKeyChange(keyHash, factHash, term.loop().getNanoTime());
    }
  }

  GuardRecheck getGuardRecheck() {
    return guardRecheck;
  }

  void queueGuardedTasks() {
    queueIdleTasks(task -> task.state == Task.State.GUARDED);
  }

  private void queueIdleTasks(Predicate<Task> filter) {
    idleTasks.stream().filter(filter).toList().forEach(task -> enqueue(task, false));
  }

  boolean isAwaited(long hash) {
    return waiterCounts.containsKey(hash);
  }

  void updateWaiterCount(long hash, int delta) {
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
        Objects.requireNonNull(findLease(task)).sendPromotion(term);
      }
    }
  }

  void raisePriority(Task task, int readLevel, boolean isRequested) {
    boolean isRaised =
        readLevel > task.readLevel || (isRequested && !(task.isExpedited && task.isRequested));
    task.readLevel = (byte) Math.max(task.readLevel, readLevel);
    task.isRequested |= isRequested;
    if (isRaised && task.isQueued()) {
      enqueue(task, isRequested || task.isExpedited);
    }
  }

  /** Makes the task's dependents treat it as blocked, so that none waits for it as a hint. */
  void markTooSlow(Task task) {
    if (!task.isTooSlow()) {
      task.getOrCreateHistory().isTooSlow = true;
      publishStatus(task.hash);
    }
  }

  boolean isCurrent(Computation computation) {
    computation.addTo(closureBuilder);
    return term.store()
        .getSegments()
        .isCurrent(closureBuilder.takeClosure(), computation.changeCount());
  }

  /** Records what an unsuccessful run read, keeping the counts of earlier runs. */
  Attempt recordAttempt(Task task, Computation computation, List<InputRef> requestedInputs) {
    return recordAttempt(task, computation, Closure.EMPTY, requestedInputs);
  }

  /** A change of {@code otherReads} ends the attempt too. */
  Attempt recordAttempt(
      Task task, Computation computation, Closure otherReads, List<InputRef> requestedInputs) {
    closureBuilder.addClosure(otherReads);
    computation.addTo(closureBuilder);
    Closure closure = closureBuilder.takeClosure();
    FactRecord record = task.record != null ? task.record : term.log().getLatest(task.hash);
    Attempt attempt = task.attempt == null ? new Attempt(closure) : task.attempt;
    attempt.closure = closure;
    attempt.setRequestedInputs(requestedInputs);
    attempt.firstRevision = computeFirstRevision(record, computation);
    attempt.undefinedFactHash = 0;
    attemptCount += task.attempt == null ? 1 : 0;
    task.attempt = attempt;
    tracker.addReads(task, closure);
    setFailure(task, null);
    return attempt;
  }

  /**
   * The task's own run has failed. {@code areInputsOmitted} from its closure for lack of memory.
   */
  void recordFailedRun(Task task, Attempt attempt, String message, boolean areInputsOmitted) {
    attempt.closure = tracker.shareClosure(attempt.closure, true);
    tracker.replaceReads(task, attempt.closure, areInputsOmitted);
    setFailure(task, message);
    outcomes.tryLogOutcome(task);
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
      publishStatus(task.hash);
    }
  }

  /** The lease of a fact without a value has ended without a commit. */
  void recordAbortedRun(Task task, Computation computation) {
    computation.addTo(closureBuilder);
    tracker.addReads(task, closureBuilder.takeClosure());
  }

  /**
   * Forgets a failure whose inputs have changed, and ends the task's backoff or wait. Returns
   * whether it has queued the task.
   */
  boolean dropStaleAttempt(Task task) {
    if (task.attempt != null && !term.store().getSegments().isCurrent(task.attempt.closure)) {
      dropAttempt(task);
      if (task.state == Task.State.GUARDED) {
        recordGuardedChange();
      } else if (task.state != Task.State.LEASED && task.state != Task.State.NO_WORKER) {
        enqueue(task, false);
        return true;
      }
    }
    return false;
  }

  private void dropAttempt(Task task) {
    if (task.attempt != null) {
      setFailure(task, null);
      task.attempt = null;
      attemptCount--;
    }
  }

  /** The required inputs of the task are VALID, so it no longer has what it inherited from them. */
  void endRestoredWait(Task task, Attempt attempt) {
    attempt.isRestored = false;
    attempt.cycleFailure = null;
    recordUnblockingUnlessStale(task);
    setUndefinedFact(task, attempt, 0);
    setFailure(task, null);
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
      }
      publishStatus(task.hash);
    }
  }

  /**
   * A fact that needs an undefined input may never commit, so it loses its value like a failed one.
   */
  void setUndefinedFact(Task task, Attempt attempt, long undefinedFactHash) {
    if (attempt.undefinedFactHash != undefinedFactHash) {
      if (undefinedFactHash == 0) {
        // A first definition has no revision, so a change of the reads does not explain it.
        recordUnblocking(task);
      }
      attempt.undefinedFactHash = undefinedFactHash;
      if (undefinedFactHash != 0) {
        withdrawValue(task, attempt);
      }
      publishStatus(task.hash);
    }
  }

  /** A blocked input of the task has continued, and may read any key. */
  void recordUnblocking(Task task) {
    task.mayHaveUnloggedRuns = true;
    unblockedFacts.recordReader(task.createdNanos);
  }

  /** After a change of evidence alone, the task is like any other stale fact. */
  void recordUnblockingUnlessStale(Task task) {
    if (term.store().getSegments().isCurrent(task.reads) || hasChangedDefinition(task.reads)) {
      recordUnblocking(task);
    }
  }

  /** Whether a fact or a function that {@code reads} names has changed. */
  boolean hasChangedDefinition(Closure reads) {
    return new ClosureMatcher(
                term.store().getSegments(),
                (hash, version) ->
                    KeyHash.getKind(hash) != KeyHash.EVIDENCE
                        && term.evidence().getVersion(hash) > Closure.decodeVersion(version))
            .matchClosure(reads)
        != Dependence.INDEPENDENT;
  }

  /** A retry of a blocked input may read further keys, although no write has made it stale. */
  void recordInheritedReads(Task task, Closure previousReads) {
    if (!task.reads.toByteString().equals(previousReads.toByteString())
        && term.store().getSegments().isCurrent(previousReads)) {
      unblockedFacts.recordReader(task.createdNanos);
    }
  }

  UnblockedFacts getUnblockedFacts() {
    return unblockedFacts;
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
    // A failure that a task inherits waits for capacity in InputWaits.
    if (term.log()
        .reserveWithin(LogReservation.OtherLimit.LEASE)
        .withdrawFact(task.hash, revision, host.getFeatureLevel())) {
      task.record = null;
    }
  }

  /** Retries the task after a delay that doubles with {@code count}, or when its inputs change. */
  void backOff(Task task, int count) {
    long delay = Math.min(MAX_BACKOFF_NANOS, FIRST_BACKOFF_NANOS << Math.min(count - 1, 20));
    backOffUntil(task, term.loop().getNanoTime() + delay / 2 + term.random().nextLong(delay));
  }

  void backOffUntil(Task task, long retryNanos) {
    setState(task, Task.State.BACKOFF);
    task.retryNanos = retryNanos;
    timers.addTimer(task, retryNanos - term.loop().getNanoTime(), () -> enqueue(task, false));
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
    guardRecheck.tick(now);
  }
}
