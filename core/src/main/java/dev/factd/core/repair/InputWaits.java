package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.FailureMessages;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.wire.InputStatus;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes tasks wait for their input facts. An input is <em>required</em> if a run has asked for it,
 * and the task then inherits its failure. Any other input is only a hint, since the next run may
 * not read it, so the task waits for it only while its repair makes progress, and for a limited
 * time.
 */
final class InputWaits {
  /** After this many waits the inputs keep going stale, and only a run shows which are needed. */
  private static final byte MAX_WAIT_COUNT = 3;

  /** A new worker reaches the nodes one by one, so a hint that is blocked is requested twice. */
  private static final long BLOCKED_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The repair of a hint may hang. A run then shows whether the function still reads it. */
  static final long HINT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A timer keeps its task in memory until it is due, and most waits end within this time. */
  private static final long HINT_WATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_MERGED_INPUTS_PER_TICK = 4096;

  private static final long REDEFINITION_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FULL_LOG_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long EVIDENCE_RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Under churn, each run of an input may be superseded before its own input has confirmed the
   * cause. The reader loses its value after this many updates in which only the fact at the origin
   * of the cause has confirmed it.
   */
  private static final int MAX_UNCONFIRMED_CAUSE_COUNT = 16;

  private final LeaderLog log;
  private final TaskTable tasks;
  private final InputSubscriber subscriber;
  private final TaskTimers timers;
  private final EvidenceTable evidence;
  private final InputMerger merger;
  private final OutcomeLog outcomes;
  private final TaskWindow window;
  // The blocked batch reads of which an input has changed. A merge reads all inputs of a batch.
  private final SequencedSet<Task> changedBatches = new ReferenceLinkedOpenHashSet<>();

  InputWaits(
      LeaderTerm term,
      TaskTable tasks,
      InputSubscriber subscriber,
      InputMerger merger,
      OutcomeLog outcomes,
      TaskWindow window) {
    this.log = term.log();
    this.evidence = term.evidence();
    this.timers = new TaskTimers(term.loop());
    this.tasks = tasks;
    this.subscriber = subscriber;
    this.merger = merger;
    this.outcomes = outcomes;
    this.window = window;
  }

  /** See {@link TaskWindow#admitsWait}. */
  boolean admitsWait(Task task) {
    return window.admitsWait(task);
  }

  static boolean mayWait(Task task) {
    return task.waitCount < MAX_WAIT_COUNT;
  }

  /**
   * {@code isCertain} means that the function will read the only missing input. If the window is
   * full, the task waits for only some of them.
   */
  void startWait(Task task, List<InputRef> missingInputs, boolean isCertain) {
    int requestCount = Math.min(missingInputs.size(), window.getMaxRequestCount());
    tasks.setState(task, Task.State.WAITING);
    task.isWaitPartial = requestCount < missingInputs.size();
    if (task.isWaitPartial) {
      LeaseHistory history = task.getOrCreateHistory();
      history.hasFewerMissingInputs = missingInputs.size() < history.missingInputCount;
      history.missingInputCount = missingInputs.size();
    }
    InputWait wait = new InputWait(subscriber, task.isAwaited, () -> advanceWait(task));
    task.inputWait = wait;
    task.waitCount++;
    task.hasRecheckTimer = false;

    boolean isRestored = task.attempt != null && task.attempt.isRestored;
    boolean needsStatus = isRestored || window.isHalfFull();
    if (task.attempt != null) {
      if (!isRestored) {
        task.attempt.cycleFailure = null;
        task.attempt.hasCycleFailureReturned = false;
      }
      missingInputs.sort(Comparator.comparing(input -> !task.requiresInput(input.getHash())));
    }
    missingInputs
        .subList(0, requestCount)
        .forEach(input -> wait.addInput(input, task.readLevel, needsStatus));
    advanceWait(task);
    task.isWaitCertain = isCertain;
    if (!isCertain) {
      startHintTimeout(task);
    }
  }

  /** A key of the task's closure has changed, so it may no longer read the input that it awaits. */
  void recordChange(Task task) {
    if (task.state == Task.State.GUARDED) {
      tasks.recordGuardedChange();
    }
    if (task.inputWait != null && task.inputWait.hasBatchListener()) {
      recordBatchChange(task);
    }
    if (task.isWaitCertain) {
      task.isWaitCertain = false;
      startHintTimeout(task);
    }
  }

  private void startHintTimeout(Task task) {
    InputWait wait = task.inputWait;
    if (wait != null) {
      timers.addTimer(task, HINT_WATCH_DELAY_NANOS, () -> watchHint(task, wait.getBlocker()));
    }
  }

  /** Runs the task if it waits for one hint during a whole timeout. */
  private void watchHint(Task task, RequestedInput blocker) {
    timers.addTimer(
        task,
        HINT_TIMEOUT_NANOS,
        () -> {
          RequestedInput present = Objects.requireNonNull(task.inputWait).getBlocker();
          if (present.equals(blocker) && !task.requiresInput(present.getRef().getHash())) {
            skipMissingInputs(task);
          } else {
            watchHint(task, present);
          }
        });
  }

  void tick(long now) {
    timers.runDueActions(now, Integer.MAX_VALUE);
    int budget = MAX_MERGED_INPUTS_PER_TICK;
    for (int count = changedBatches.size();
        count > 0 && budget > 0 && !changedBatches.isEmpty();
        count--) {
      Task task = changedBatches.removeFirst();
      if (task.inputWait != null && task.attempt != null) {
        budget -= task.attempt.requestedInputs.size();
        task.inputWait.removeBatchListener();
        advanceWait(task);
      }
    }
  }

  private void recordBatchChange(Task task) {
    // An earlier listener of the same input may have ended the wait.
    if (task.inputWait != null) {
      changedBatches.add(task);
      tasks.recordUnblockingUnlessStale(task);
      task.needsWaitRecheck = true;
    }
  }

  /** The first missing input is blocked. A batch read is merged again only at a tick. */
  private void mergeInputs(Task task, Attempt attempt, InputWait wait) {
    if (!wait.hasBatchListener()) {
      Closure previousReads = attempt.hasMergedInputs ? task.reads : null;
      if (!merger.mergeInputs(task, attempt, wait)) {
        recordBatchChange(task);
      }
      if (previousReads != null) {
        tasks.recordInheritedReads(task, previousReads);
      }
      if (attempt.requestedInputs.size() > 1) {
        wait.setBatchListener(() -> recordBatchChange(task));
      }
    }
  }

  /** Copies the status of the first input that the WAITING task lacks, or queues the task. */
  void advanceWait(Task task) {
    InputWait wait = Objects.requireNonNull(task.inputWait);
    RequestedInput blocker = wait.advance(input -> isNeeded(task, input));
    Attempt attempt = task.attempt;
    boolean isConfirmed = true;
    if (attempt != null && attempt.isRestored) {
      attempt.isRestored =
          blocker != null && blocker.getStatus() == InputStatus.INPUT_STATUS_UNKNOWN;
    }
    if (blocker != null && mayRunDefine(task, blocker)) {
      task.getOrCreateHistory().retriedInputHash = blocker.getRef().getHash();
      skipMissingInputs(task);
      return;
    }
    if (attempt != null && !attempt.requiredInputs.isEmpty() && !attempt.isRestored) {
      if (blocker != null && blocker.isBlocked()) {
        mergeInputs(task, attempt, wait);
        if (log.isFull()) {
          scheduleRecheck(task, FULL_LOG_RECHECK_NANOS);
        }
      } else if (attempt.hasMergedInputs
          && (blocker == null || blocker.getStatus() == InputStatus.INPUT_STATUS_PENDING)) {
        tasks.recordUnblockingUnlessStale(task);
      }
      isConfirmed = inheritCause(task, attempt, blocker);
      if (attempt.failure != null || attempt.undefinedFactHash != 0) {
        outcomes.tryLogOutcome(task);
      }
    }
    task.needsWaitRecheck = !isConfirmed || task.hasRecheckTimer || changedBatches.contains(task);
    if (blocker != null) {
      if (blocker.isBlocked()) {
        tasks.setWasBlocked(task, isConfirmed && blocker.getFailure() == null);
      }
      tasks.setActive(task, !(blocker.isBlocked() && isConfirmed) && task.getFailure() == null);
    } else if (wait.areAllDelivered()) {
      tasks.setWasBlocked(task, false);
      task.hasReceivedInputs = !task.isWaitPartial;
      task.waitCount -=
          (byte) (task.isWaitPartial && task.getOrCreateHistory().hasFewerMissingInputs ? 1 : 0);
      tasks.enqueue(task, true);
    } else if (task.waitCount == 1
        && task.hints == null
        && Iterables.all(
            wait.getInputs(), input -> input.isDelivered() || input.getFailure() != null)) {
      if (attempt == null && window.admitsQueuedWait()) {
        task.failedWait = wait;
        task.inputWait = null;
      }
      // Unless the task can inherit the failure at once, only a run shows whether it applies.
      skipMissingInputs(task);
    } else if (task.waitCount == 1) {
      tasks.defer(task, BLOCKED_RECHECK_NANOS);
    } else {
      skipMissingInputs(task);
    }
  }

  /** Call when define on read has a new prefix. */
  void recheckUndefinedInputs() {
    for (Task task : List.copyOf(tasks.getIdleTasks())) {
      if (task.hasUndefinedInput()) {
        advanceWait(task);
      }
    }
  }

  /** Whether {@code input} is undefined, and another run may read it with a definition. */
  private boolean mayRunDefine(Task task, RequestedInput input) {
    long hash = input.getRef().getHash();
    return input.getUndefinedFactHash() == hash
        && (task.history == null || task.history.undefinedInputHash != hash)
        && evidence.getSystemRecords().isDefinableOnRead(input.getRef().getKeyText());
  }

  /**
   * The failure spreads around the cycle. If the input then stops failing, the cycle has changed.
   */
  private static void trackCycleFailure(Attempt attempt, boolean isInputFailed) {
    if (attempt.hasCycleFailureReturned && !isInputFailed) {
      attempt.revokedCycleFailure = attempt.cycleFailure;
      attempt.cycleFailure = null;
    }
    attempt.hasCycleFailureReturned = isInputFailed;
  }

  /**
   * Copies the failure of {@code blocker}, and any undefined fact that the run needs. Returns false
   * if one of them would withdraw the task's value, and is not yet known to apply to its run.
   */
  private boolean inheritCause(Task task, Attempt attempt, @Nullable RequestedInput blocker) {
    boolean isRequired = blocker != null && task.requiresInput(blocker.getRef().getHash());
    String failure = blocker == null ? null : blocker.getFailure();
    if (attempt.cycleFailure != null) {
      trackCycleFailure(attempt, failure != null);
    }
    boolean isBlocked = isRequired && blocker != null && blocker.isBlocked();
    RequestedInput failedInput = failure == null ? null : blocker;
    RequestedInput undefinedInput = isBlocked ? findUndefinedInput(task) : null;
    boolean isConfirmed = true;
    if (undefinedInput != null && !mayInheritCause(task, attempt, undefinedInput)) {
      undefinedInput = null;
      isConfirmed = false;
    }
    tasks.setUndefinedFact(
        task, attempt, undefinedInput == null ? 0 : undefinedInput.getUndefinedFactHash());
    if (failedInput != null && !mayInheritCause(task, attempt, failedInput)) {
      failure = null;
      isConfirmed = false;
    }
    if (attempt.cycleFailure == null
        && failure != null
        && attempt.revokedCycleFailure != null
        && FailureMessages.isCopyOf(failure, attempt.revokedCycleFailure)) {
      // It would otherwise follow its revocation around the cycle for ever.
      failure = null;
      isConfirmed = false;
    }
    RequestedInput causeInput = failure != null ? failedInput : undefinedInput;
    if (isRequired && attempt.cycleFailure != null) {
      failure = attempt.cycleFailure;
      causeInput = null;
    }
    tasks.setFailure(task, failure);
    tasks.setCause(
        task, attempt, causeInput, causeInput == null ? 0 : checkCause(task, attempt, causeInput));
    return isConfirmed;
  }

  /** Returns the input's cause revision if the attempt's closure was current at it, or else 0. */
  private long checkCause(Task task, Attempt attempt, RequestedInput input) {
    long revision = input.getCauseRevision();
    if (revision > evidence.getRevision()) {
      scheduleRecheck(task, EVIDENCE_RECHECK_NANOS);
      return 0;
    }
    return revision >= attempt.firstRevision ? revision : 0;
  }

  /** Tasks share an input's status, which may be older than this task's run. */
  private boolean mayInheritCause(Task task, Attempt attempt, RequestedInput input) {
    // All readers of an input hear of it in one step, and a withdrawal logs the whole record.
    if (log.isFull() && attempt.failure == null && attempt.undefinedFactHash == 0) {
      return false;
    }
    if (checkCause(task, attempt, input) >= attempt.firstRevision) {
      return true;
    }
    FactRecord record = log.getLatest(task.hash);
    if (record == null || !record.hasValue()) {
      return true;
    }
    subscriber.requestCauseRevision(input, attempt.firstRevision);
    LeaseHistory history = task.getOrCreateHistory();
    if (history.minOriginRevision == 0) {
      history.minOriginRevision = attempt.firstRevision;
    }
    if (input.getUpdateNumber() > history.unconfirmedUpdateNumber
        && input.getOriginRevision() >= history.minOriginRevision) {
      history.minOriginRevision = attempt.firstRevision;
      history.unconfirmedUpdateNumber = input.getUpdateNumber();
      history.unconfirmedCauseCount++;
    }
    return history.unconfirmedCauseCount > MAX_UNCONFIRMED_CAUSE_COUNT;
  }

  /** Passes a reader's request for a cause at {@code minRevision} on to the task's input. */
  void confirmCause(Task task, long minRevision) {
    Attempt attempt = task.attempt;
    if (attempt != null && attempt.causeInput != null && attempt.causeRevision < minRevision) {
      subscriber.requestCauseRevision(
          attempt.causeInput, Math.max(minRevision, attempt.firstRevision));
    }
  }

  /** Returns a required input that is undefined or needs an undefined fact, if there is one. */
  private @Nullable RequestedInput findUndefinedInput(Task task) {
    for (RequestedInput input : Objects.requireNonNull(task.inputWait).getInputs()) {
      long hash = input.getUndefinedFactHash();
      long inputHash = input.getRef().getHash();
      if (hash == 0 || !task.requiresInput(inputHash)) {
        continue;
      }
      if (!awaitsRedefinition(input, hash)) {
        return input;
      }
      // If a delete follows the redefinition, the input's status may never change.
      scheduleRecheck(task, REDEFINITION_RECHECK_NANOS);
    }
    return null;
  }

  private void scheduleRecheck(Task task, long delayNanos) {
    if (!task.hasRecheckTimer) {
      task.hasRecheckTimer = true;
      timers.addTimer(
          task,
          delayNanos,
          () -> {
            task.hasRecheckTimer = false;
            advanceWait(task);
          });
    }
  }

  /** Whether the root log has defined a fact that {@code input} has reported as undefined. */
  private boolean awaitsRedefinition(RequestedInput input, long undefinedHash) {
    RootRecord row = evidence.getRecord(undefinedHash);
    return row != null
        && !row.isDeleted()
        && row.valueVersion() > 0
        && (undefinedHash != input.getRef().getHash()
            || row.key().equals(input.getRef().copyKey()));
  }

  static boolean isNeeded(Task task, RequestedInput input) {
    return !input.isBlocked() || task.requiresInput(input.getRef().getHash());
  }

  /** Lets a WAITING task run with the inputs that are VALID. */
  void skipMissingInputs(Task task) {
    task.waitCount = MAX_WAIT_COUNT;
    tasks.enqueue(task, true);
  }
}
