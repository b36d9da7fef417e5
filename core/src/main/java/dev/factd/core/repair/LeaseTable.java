package dev.factd.core.repair;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputList;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.InputBuffer;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.Offer;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.Lease;
import dev.factd.protocol.Outcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Grants, expires and revokes the leases of one term. */
final class LeaseTable {
  /** Applies to the runs on the same inputs, and to the number of different inputs. */
  static final int LOSSES_BEFORE_FAILURE = 3;

  private static final long MEMORY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  // As it arrives, as a record, and as a log entry.
  private static final int RESULT_COPY_COUNT = 3;
  // The task, the lease and its computation.
  private static final int LEASE_OVERHEAD_BYTES = 512;
  private static final int MIN_FUNCTION_SHARE_DIVISOR = 16;
  // An entry of endedLeases takes about a quarter of this.
  private static final int CACHE_BYTES_PER_ENDED_LEASE = 128;
  // The retries of such a fact are seconds apart, so it tries all workers without a recent lease.
  private static final int MIN_PROBING_BACKOFF_COUNT = 8;

  private static final int MAX_SMALL_CHANGE_SIZE = 16;
  // The rejection of a faster function's result comes about as soon as a new lease could start.
  private static final long MIN_PREEMPTED_COMPUTE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  // The function may no longer read the input that keeps changing, which only its result can show.
  private static final int MAX_PREEMPTION_COUNT = 8;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final StarvedTasks starvedTasks;
  private final WorkerPool workers;
  private final CrashBackoff crashBackoff;
  private final RunAdmission runAdmission;
  private final HeapBudgets budgets;
  private final LeaseIndex leases;
  // Why recent leases ended without a commit, so that a late result is told the cause.
  private final Long2ObjectLinkedOpenHashMap<Outcome> endedLeases =
      new Long2ObjectLinkedOpenHashMap<>();
  private final RecordBuffer recordBuffer = new RecordBuffer();
  private long heapBytes;
  private long checkedNanos;

  LeaseTable(
      LeaderTerm term,
      TaskTable tasks,
      StarvedTasks starvedTasks,
      WorkerPool workers,
      CrashBackoff crashBackoff,
      RunAdmission runAdmission,
      HeapBudgets budgets) {
    this.term = term;
    this.tasks = tasks;
    this.leases = tasks.getLeases();
    this.starvedTasks = starvedTasks;
    this.workers = workers;
    this.crashBackoff = crashBackoff;
    this.runAdmission = runAdmission;
    this.budgets = budgets;
    this.checkedNanos = term.loop().getNanoTime();
  }

  long takeCounter() {
    return leases.takeCounter();
  }

  int getCount() {
    return leases.getCount();
  }

  List<ActiveLease> copyAll() {
    return leases.copyAll();
  }

  /** Returns the lease with this token unless it has ended. It may have expired. */
  @Nullable ActiveLease find(long tokenTerm, long counter) {
    return tokenTerm == term.number() ? leases.get(counter) : null;
  }

  /** Returns the lease with this token, unless it has ended or now expires. */
  @Nullable ActiveLease findLive(long tokenTerm, long counter, long now) {
    ActiveLease lease = find(tokenTerm, counter);
    if (lease != null && lease.isExpired(now)) {
      revokeLease(lease, Outcome.OUTCOME_LEASE_EXPIRED);
      return null;
    }
    return lease;
  }

  /** Returns why a lease ended without a commit, if that is still known. */
  @Nullable Outcome findEndCause(long tokenTerm, long counter) {
    return tokenTerm == term.number() ? endedLeases.get(counter) : null;
  }

  /** A function keeps a small share of {@code maxHeapBytes} while others have taken all of it. */
  boolean hasCapacity(FunctionState function, long maxHeapBytes) {
    return heapBytes < maxHeapBytes
        || function.getLeaseHeapBytes() <= maxHeapBytes / MIN_FUNCTION_SHARE_DIVISOR;
  }

  /** Adds inputs that the worker has read to the lease's computation. */
  void addInputs(ActiveLease lease, InputList inputs) {
    lease.computation.inputs().addAll(inputs);
    // The list's array doubles as it grows.
    addHeapBytes(lease, 2L * inputs.getByteCount());
  }

  private void addHeapBytes(ActiveLease lease, long delta) {
    lease.heapBytes += delta;
    lease.task.function.addLeaseHeapBytes(delta);
    heapBytes += delta;
  }

  /** Returns false if the task may crash its worker, and another such run was too recent. */
  boolean tryAdmit(Task task, long now) {
    return !task.isCrashSuspect() || crashBackoff.tryStartRun(task.function.getName(), now);
  }

  /** {@code computation} has the inputs that are attached in {@code inputs}. */
  void grantLease(
      Task task,
      FactRecord record,
      Computation computation,
      InputBuffer inputs,
      Offer offer,
      long now) {
    ActiveLease lease = new ActiveLease(takeCounter(), task, offer, now, computation);
    leases.add(lease);
    lease.addAttachedBytes(inputs.getAttachedBytes());
    // The result has no annotations.
    long resultBytes = Math.max(task.function.getResultBytes(), record.getAnnotationsOffset());
    addHeapBytes(
        lease,
        LEASE_OVERHEAD_BYTES
            + computation.inputs().getByteCount()
            + RESULT_COPY_COUNT * resultBytes);
    writeMessage(lease, record, inputs.getMessage());
    lease.slots = workers.addLease(offer, inputs.getMessage(), task.isAwaited, now);
    // The result reads it again, with the other records of its batch.
    task.record = null;
    task.leaseCounter = lease.counter;
    if (task.attempt != null) {
      task.attempt.untriedOffer = null;
    }
    task.waitCount = 0;
    tasks.setState(task, Task.State.LEASED);
  }

  /** Adds the fields of a {@link Lease} other than its inputs. */
  private static void writeMessage(ActiveLease lease, FactRecord record, ByteWriter message) {
    Task task = lease.task;
    boolean isSmallChange = task.cause.taskCount <= MAX_SMALL_CHANGE_SIZE || task.cause.isGroup;
    int priority = isSmallChange ? 1 : 0;
    ProtoFields.writeVarint(message, Lease.COUNTER_FIELD_NUMBER, lease.counter);
    ProtoFields.writeFixed64(message, Lease.FACT_ID_FIELD_NUMBER, task.hash);
    record.writeKeyField(message, Lease.KEY_FIELD_NUMBER);
    ProtoFields.writeVarint(message, Lease.FUNCTION_INDEX_FIELD_NUMBER, lease.offer.getIndex());
    record.writeParametersField(message, Lease.PARAMETERS_FIELD_NUMBER);
    ProtoFields.writeVarint(message, Lease.PRIORITY_FIELD_NUMBER, task.isAwaited ? 2 : priority);
    ProtoFields.writeBoolean(
        message, Lease.NEEDS_START_CONFIRMATION_FIELD_NUMBER, lease.needsStartConfirmation);
  }

  /** Consumes a lease. The caller decides the task's next state. */
  void endLease(ActiveLease lease, @Nullable Outcome cause) {
    if (lease.isCrashSuspect) {
      crashBackoff.resetDelay(lease.task.function.getName());
    }
    remove(lease, cause);
  }

  private void remove(ActiveLease lease, @Nullable Outcome cause) {
    leases.remove(lease.counter);
    workers.removeLease(lease.offer, lease.slots);
    lease.addAttachedBytes(-lease.attachedBytes);
    addHeapBytes(lease, -lease.heapBytes);
    lease.refusePendingRead(cause == null ? Outcome.OUTCOME_TOKEN_SUPERSEDED : cause);
    if (cause != null) {
      recordAbortedRun(lease);
      endedLeases.put(lease.counter, cause);
      while (endedLeases.size() > budgets.getMaxCacheBytes() / CACHE_BYTES_PER_ENDED_LEASE) {
        endedLeases.removeFirst();
      }
    }
  }

  /** Only a fact without a value keeps the closures of such runs. */
  private void recordAbortedRun(ActiveLease lease) {
    Task task = lease.task;
    RecordView record = term.log().readLatest(task.hash, recordBuffer);
    boolean hasValue = record != null && record.hasValue();
    recordBuffer.release();
    if (hasValue) {
      return;
    }
    if (runAdmission.admitRun(task, lease.computation, 0) == null) {
      tasks.recordAbortedRun(task, lease.computation);
    } else {
      task.areReadsIncomplete = true;
    }
  }

  /** Ends a lease and queues its task again, without counting that against the fact. */
  void releaseLease(ActiveLease lease, Outcome cause) {
    endLease(lease, cause);
    tasks.enqueue(lease.task, true);
  }

  /** Ends a lease, and repeats its run when the nodes' next reports may show enough memory. */
  void deferForMemory(ActiveLease lease, Outcome cause) {
    releaseLease(lease, cause);
    tasks.deferAsRetry(lease.task, MEMORY_RETRY_NANOS);
  }

  /**
   * Ends the lease, and makes the fact FAILED until a retry succeeds or an input changes. A run on
   * superseded inputs is only repeated.
   */
  void failLease(ActiveLease lease, Computation computation, String message, Outcome cause) {
    MemoryAdmission.Refusal refusal = runAdmission.admitRun(lease.task, computation, 0);
    if (refusal == null) {
      failLease(lease, computation, message, cause, false);
    } else if (refusal.isTemporary()) {
      deferForMemory(lease, cause);
    } else {
      failForMemory(lease, computation, "the inputs of a failed run", refusal.reason());
    }
  }

  /**
   * Like {@link #failLease}, because a node lacks the memory for {@code subject}. The inputs of a
   * wide run are not kept, since they would take more than that. No change of them ends the
   * shortage.
   */
  void failForMemory(ActiveLease lease, Computation computation, String subject, String reason) {
    boolean isWide = runAdmission.countKeys(computation) > RunAdmission.MAX_UNCOUNTED_KEY_COUNT;
    failLease(
        lease,
        isWide ? computation.withoutAnyInput() : computation,
        "a node lacks the memory for %s: %s. Delete data or add memory".formatted(subject, reason),
        Outcome.OUTCOME_LIMIT_EXCEEDED,
        isWide);
  }

  private void failLease(
      ActiveLease lease,
      Computation computation,
      String message,
      Outcome cause,
      boolean areInputsOmitted) {
    Task task = lease.task;
    tasks.setHints(task, computation.getInputRefs());
    if (lease.isSuperseded || !tasks.isCurrent(computation)) {
      starvedTasks.recordSupersededRun(task, StaleFinder.UNKNOWN_KEY);
      releaseLease(lease, cause);
      return;
    }
    if (!runAdmission.admitFailure(task, term.log().getLatest(task.hash), computation)) {
      deferForMemory(lease, cause);
      return;
    }
    endLease(lease, cause);
    Attempt attempt = tasks.recordAttempt(task, computation, List.of());
    attempt.failedOffer = lease.offer;
    attempt.count++;
    // A limit or a setting of the nodes says nothing about the worker.
    if (cause != Outcome.OUTCOME_LIMIT_EXCEEDED && cause != Outcome.OUTCOME_DEFINITION_REFUSED) {
      lease.offer.recordFailure();
      if (attempt.backoffCount >= MIN_PROBING_BACKOFF_COUNT) {
        attempt.untriedOffer = task.function.takeUntriedOffer(term.loop().getNanoTime());
      }
    }
    tasks.recordFailedRun(task, attempt, message, areInputsOmitted);
    if (!task.function.shouldTryNextWorker(attempt.count)) {
      attempt.backoffCount++;
    }
    tasks.backOff(task, attempt.untriedOffer != null ? 1 : Math.max(1, attempt.backoffCount));
  }

  /** Ends the task of a fact whose definition has changed, and its lease if it has one. */
  void cancelTask(Task task) {
    ActiveLease lease = tasks.findLease(task);
    if (lease != null) {
      endLease(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
    }
    tasks.remove(task);
  }

  /**
   * Ends the lease of a slow function if one of its inputs is superseded, so that the next run need
   * not wait for this one's rejection. The function keeps its slot, so this requires a free worker,
   * and a task has at most one such run. See journal/dynamic-graphs.md.
   */
  void preemptIfSuperseded(Task task) {
    ActiveLease lease = tasks.findLease(task);
    if (lease == null
        || task.function.getMeanComputeNanos() < MIN_PREEMPTED_COMPUTE_NANOS
        || !task.function.hasReturned()) {
      return;
    }
    LeaseHistory history = task.getOrCreateHistory();
    if (history.preemptedCounter == 0
        && history.preemptionCount < MAX_PREEMPTION_COUNT
        && workers.findOffer(task.function, term.loop().getNanoTime()) != null
        && !tasks.isCurrent(lease.computation)) {
      history.preemptionCount++;
      history.preemptedCounter = lease.counter;
      releaseLease(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
    }
  }

  void revokeLeases(WorkerSession session, boolean mayHaveCrashed) {
    for (ActiveLease lease : copyAll()) {
      if (!lease.offer.getSession().equals(session)) {
        continue;
      }
      if (mayHaveCrashed) {
        revokeLease(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      } else {
        releaseLease(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
    }
  }

  /**
   * Ends the lease of a worker that died or hung. The fact may be the cause, so from the second
   * loss on it backs off. The random delays separate it from the facts that shared its worker. Only
   * runs that are known to have started can make it FAILED.
   */
  void revokeLease(ActiveLease lease, Outcome cause) {
    Task task = lease.task;
    lease.offer.recordFailure();
    if (!lease.mayHaveRun()) {
      if (task.attempt != null) {
        task.attempt.failedOffer = lease.offer;
      }
      releaseLease(lease, cause);
      return;
    }
    remove(lease, cause);
    // The previous loss may have been recorded after its inputs had changed.
    tasks.dropStaleAttempt(task);
    boolean isAdmitted = runAdmission.admitRun(task, lease.computation, 0) == null;
    Attempt attempt =
        tasks.recordAttempt(
            task, isAdmitted ? lease.computation : lease.computation.withoutAnyInput(), List.of());
    task.areReadsIncomplete |= !isAdmitted;
    attempt.count++;
    attempt.failedOffer = lease.offer;
    attempt.lostLeaseCount++;
    task.getOrCreateHistory().hasLostLease = true;
    if (lease.hasStarted() && ++attempt.lostRunCount == 1) {
      task.setCrashedAttemptCount(task.getCrashedAttemptCount() + 1);
    }
    int lostRunCount = Math.max(attempt.lostRunCount, task.getCrashedAttemptCount());
    boolean isFailed = lostRunCount >= LOSSES_BEFORE_FAILURE;
    if ((attempt.lostLeaseCount == 1 && !isFailed) || lease.isSuperseded) {
      tasks.enqueue(task, true);
      return;
    }
    if (task.getCrashedAttemptCount() >= LOSSES_BEFORE_FAILURE) {
      // Under churn, the inputs of every such run may be superseded before its loss is known.
      tasks.withdrawValue(task);
    }
    if (isFailed) {
      tasks.recordFailedRun(
          task,
          attempt,
          "the worker stopped or timed out in " + lostRunCount + " attempts",
          !isAdmitted);
    }
    tasks.backOff(task, attempt.lostLeaseCount + 2);
  }

  /**
   * Ends the leases that have expired, and the overdue ones of silent workers, which it suspends.
   */
  void checkLeases(long now) {
    // After a pause of this node, messages from the workers are still queued.
    boolean wasPaused = now - checkedNanos >= HEARTBEAT_TIMEOUT_NANOS / 2;
    checkedNanos = now;
    for (ActiveLease lease : copyAll()) {
      long silenceNanos = now - lease.offer.getSession().getLastMessageNanos();
      boolean isSilent = silenceNanos > HEARTBEAT_TIMEOUT_NANOS;
      boolean isExpired = lease.isExpired(now);
      boolean isOverdue = isSilent && !wasPaused && isOverdue(lease, now);
      if (isOverdue || (isSilent && isExpired)) {
        lease.offer.getWorker().suspend(now, isExpired);
      }
      if (isExpired) {
        revokeLease(lease, Outcome.OUTCOME_LEASE_EXPIRED);
      } else if (isOverdue
          && lease.task.function.getWorkerCount() > 1
          && !lease.offer.getSession().mayBlockHeartbeats()) {
        lease.task.getOrCreateHistory().takeoverCount++;
        releaseLease(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
    }
  }

  /**
   * Whether another worker would probably have finished by now. A function may pause its whole
   * process, as through garbage collection, so each takeover quadruples the time that the next
   * lease gets.
   */
  private static boolean isOverdue(ActiveLease lease, long now) {
    FunctionState function = lease.task.function;
    int takeoverCount = lease.task.history == null ? 0 : lease.task.history.takeoverCount;
    long graceNanos = HEARTBEAT_TIMEOUT_NANOS << (2 * Math.min(takeoverCount, 12));
    return now - lease.grantedNanos > graceNanos + 2 * function.getMeanComputeNanos();
  }
}
