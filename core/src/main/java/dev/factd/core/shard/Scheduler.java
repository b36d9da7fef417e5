package dev.factd.core.shard;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts queued tasks while workers have capacity. A task whose known inputs are VALID is leased,
 * or recommitted without a worker if their values are unchanged. Any other task waits for them.
 */
final class Scheduler {
  private static final int STEP_SIZE = 32;
  private static final int LOAD_BATCH_SIZE = 16;
  private static final int MIN_WAITS_PER_TICK = 64;
  private static final int MIN_WAITING_LIMIT = 2048;

  private final ShardLeader leader;
  private final CoalescedTask continuation;

  // Bounds the tasks that start to wait, so that a storm does not watch all its inputs at once.
  private long waitBudget = MIN_WAITS_PER_TICK;
  private boolean mayRequest = true;
  private boolean isRequested;

  // The last step ended for lack of time or of free workers.
  private boolean isSaturated;

  Scheduler(ShardLeader leader) {
    this.leader = leader;
    this.continuation = leader.createCoalescedTask(this::continueGrants);
  }

  void tick() {
    long limit = Math.max(MIN_WAITING_LIMIT, 4 * leader.workers.getTotalCapacity());
    waitBudget = Math.max(MIN_WAITS_PER_TICK, limit - leader.hintWaits.getCount());
    mayRequest = true;
    leader.queue.requeuePostponedTasks();
    requestGrants();
  }

  /**
   * Whether more tasks could start than the workers or this leader can take. A delay of messages
   * and log entries then leaves no worker idle. See journal/batching.md.
   */
  boolean hasBacklog() {
    return isSaturated && !leader.queue.isEmpty();
  }

  /** Starts tasks after a barrier and a leadership check. */
  void requestGrants() {
    // Without a waiting lookup, the next tick or the next results are soon enough.
    if (!isRequested
        && (leader.queue.hasAwaitedTasks() || (mayRequest && !leader.queue.isEmpty()))) {
      isRequested = true;
      mayRequest = false;
      leader.replica.runAsConfirmedLeader(
          _ -> {
            isRequested = false;
            grantLeases();
          },
          _ -> leader.execute(() -> isRequested = false));
    }
  }

  /** Call only after a barrier and a leadership check. */
  void grantLeases() {
    long now = leader.loop.getNanoTime();
    int count = 0;
    for (; count < STEP_SIZE && !leader.log.isFull() && !leader.delivery.isOutboxFull(); count++) {
      int priority = leader.queue.getTurnPriority();
      Task task =
          leader.queue.pollTask(waitBudget > 0 && leader.workers.canStartAny(priority), now);
      if (task == null) {
        break;
      }
      startTask(task, priority, now);
    }
    isSaturated = count == STEP_SIZE || !leader.workers.canStartAny(Task.NORMAL);
    leader.leases.sendGrants();
    if (count == STEP_SIZE) {
      continuation.queueRun();
    }
  }

  private void continueGrants() {
    if (leader.replica.host.getBarrier().isHealthy()) {
      grantLeases();
    }
  }

  private void startTask(Task task, int turnPriority, long now) {
    long changeCount = leader.evidence.getChangeCount();
    // Read before the definition, so that a redefinition in between makes the result stale.
    long absentVersion = leader.evidence.getAbsentVersion();
    long keyRevision = Math.max(absentVersion, leader.evidence.getVersion(task.hash));
    if (keyRevision != absentVersion) {
      leader.definitions.absorbRootRow(task.hash);
    }
    if (task.state != Task.State.QUEUED) {
      return;
    }
    if (leader.log.isPending(task.hash)) {
      leader.tasks.setState(task, Task.State.WAITING);
      leader.log.afterApplied(() -> leader.tasks.wake(task), () -> {});
      return;
    }
    if (task.record == null) {
      loadRecords(task);
    }
    FactRecord record = task.record;
    if (record == null || leader.store.isCurrent(record, task.lane.cause)) {
      leader.tasks.remove(task);
      return;
    }
    FunctionState function = task.function;
    if (leader.evidence.getVersion(function.hash) != function.revision) {
      leader.workers.refreshFunction(function);
    }
    if (task.attempt != null && !leader.store.getSegments().isCurrent(task.attempt.closure)) {
      leader.tasks.setAttempt(task, null);
    }
    List<InputRef> hints = task.hints != null ? task.hints : record.getInputs();
    List<ResolvedInput> inputs = resolveHints(task, hints, now);
    if (inputs == null) {
      return;
    }
    Computation computation =
        new Computation(
            task.hash, keyRevision, function.hash, function.revision, changeCount, inputs);
    task.watches = null;
    if (task.hints == null && isUnchanged(record, hints, computation)) {
      leader.commits.recommit(task, record, computation);
      return;
    }
    FunctionState.Offer offer = function.findOffer(Math.max(task.priority, turnPriority));
    if (offer != null) {
      leader.leases.grant(task, record, computation, offer, now);
    } else if (function.workerCount == 0) {
      leader.tasks.setState(task, Task.State.NO_WORKER);
      function.tasksWithoutWorker.add(task);
    } else {
      leader.tasks.enqueue(task, true);
    }
  }

  /** Also loads the records of the tasks that start next, so that the cache misses overlap. */
  private void loadRecords(Task task) {
    List<Task> batch = new ArrayList<>(LOAD_BATCH_SIZE);
    batch.add(task);
    if (task.priority == Task.NORMAL) {
      leader.queue.collectNextTasks(task, LOAD_BATCH_SIZE - 1, batch);
    }
    LongArrayList hashes = new LongArrayList(batch.size());
    batch.forEach(member -> hashes.add(member.hash));
    List<FactRecord> records = leader.log.getAllLatest(hashes);
    int next = 0;
    for (Task member : batch) {
      if (next < records.size() && records.get(next).getHash() == member.hash) {
        member.record = records.get(next++);
      }
    }
    // The closures of the inputs have the same keys.
    leader.store.prefetchVersions(records);
    leader.inputs.prefetchInputs(records);
  }

  /** Returns the hints that are VALID, or null if the task now waits. */
  private @Nullable List<ResolvedInput> resolveHints(Task task, List<InputRef> hints, long now) {
    List<ResolvedInput> inputs = new ArrayList<>(hints.size());
    int blockedCount = 0;
    Watch required = null;
    String failure = null;
    for (InputRef hint : hints) {
      ResolvedInput input = leader.inputs.resolve(task, hint);
      if (input != null) {
        inputs.add(input);
        continue;
      }
      Watch watch = leader.inputs.watch(task, hint);
      if (task.requires(hint.getHash())) {
        blockedCount++;
        required = required == null ? watch : required;
        failure = failure == null && !watch.failure.isEmpty() ? watch.failure : failure;
      } else if (!task.ignoresHints && !watch.isStuck()) {
        blockedCount++;
      }
    }
    long holdDownNanos =
        task.attempt != null && !task.attempt.requiredInputs.isEmpty()
            ? leader.cycles.inheritFailure(
                task, task.attempt, failure, required != null && !required.isStuck(), now)
            : 0;
    if (blockedCount == 0) {
      return inputs;
    }
    waitBudget--;
    task.blockedCount = blockedCount;
    leader.tasks.setState(task, Task.State.WAITING);
    if (holdDownNanos > 0) {
      leader.tasks.setTimer(task, holdDownNanos, () -> leader.tasks.wake(task));
    } else if (required != null) {
      leader.cycles.scheduleProbe(task);
    } else {
      leader.hintWaits.startWait(task);
    }
    return null;
  }

  /** Whether the function would read the same values as in the stored commit. */
  private boolean isUnchanged(FactRecord record, List<InputRef> stored, Computation computation) {
    if (!record.isCommitted()
        || record.hasStaleMark()
        || computation.inputs().size() != stored.size()) {
      return false;
    }
    for (int index = 0; index < stored.size(); index++) {
      if (computation.inputs().get(index).valueVersion() > stored.get(index).getVersion()) {
        return false;
      }
    }
    Closure closure = leader.expandClosure(record);
    return !closure.hasChangedEntry(computation.factHash(), leader.evidence)
        && !closure.hasChangedEntry(computation.functionHash(), leader.evidence);
  }
}
