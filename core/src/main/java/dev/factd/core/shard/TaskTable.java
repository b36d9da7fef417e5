package dev.factd.core.shard;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.protocol.Outcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The stale facts that this leader knows, and their state transitions. */
final class TaskTable {
  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Timer(long dueNanos, Task task, int generation, Runnable action) {}

  private final ShardLeader leader;

  // Oldest first.
  private final Long2ObjectLinkedOpenHashMap<Task> tasks = new Long2ObjectLinkedOpenHashMap<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos() - second.dueNanos()));

  private volatile int tickTaskCount;

  TaskTable(ShardLeader leader) {
    this.leader = leader;
  }

  @Nullable Task get(long hash) {
    return tasks.get(hash);
  }

  /** Returns the number of tasks at the last tick. Any thread may call it. */
  int getCount() {
    return tickTaskCount;
  }

  LongArrayList copyHashes() {
    return new LongArrayList(tasks.keySet());
  }

  Collection<Task> getAll() {
    return tasks.values();
  }

  /**
   * Makes sure that the fact has a task if its latest {@code record} is stale, and returns the
   * task. {@code cause} may have changed it.
   */
  @Nullable Task checkFact(FactRecord record, long cause) {
    long hash = record.getHash();
    Task task = tasks.get(hash);
    if (task != null) {
      recheckTask(task, cause);
      return task;
    }
    return leader.store.isCurrent(record, cause) ? null : createTask(hash, record, cause);
  }

  private void recheckTask(Task task, long cause) {
    leader.queue.linkLanes(cause, task.lane);
    if (task.lease != null && cause != Lane.UNKNOWN_CAUSE) {
      leader.leases.preemptIfSuperseded(task.lease, cause);
    }
    dropStaleAttempt(task);
  }

  void dropStaleAttempt(Task task) {
    if (task.attempt != null && !leader.store.getSegments().isCurrent(task.attempt.closure)) {
      // The facts of a former cycle are each other's hints, and would wait for the hint timeout.
      task.ignoresHints = task.attempt.failure != null && !task.attempt.requiredInputs.isEmpty();
      setAttempt(task, null);
      wake(task);
    }
  }

  private Task createTask(long hash, FactRecord record, long cause) {
    // The reverse index also yields facts that another key made stale. In the lane of a churning
    // key, such a fact would wait for a whole pass. See journal/scheduling.md.
    boolean isSharedLane = cause == Lane.BULK_CAUSE || cause == Lane.DEFINITION_CAUSE;
    Lane lane =
        leader.queue.getLane(isSharedLane ? cause : record.findCause(cause, leader.evidence));
    FunctionState function = leader.workers.getFunction(record);
    Task task = new Task(record, function, lane, leader.getTickNanos());
    tasks.put(hash, task);
    function.staleCount++;
    lane.hasSeenChange |= cause == lane.cause;
    lane.taskCount++;
    lane.lowestDepth = Math.min(lane.lowestDepth, task.getDepth());
    lane.staleDepth = Math.max(lane.staleDepth, task.getDepth());
    enqueue(task, false);
    return task;
  }

  /** Ends the task, and its lease if it has one. */
  void remove(Task task) {
    if (task.lease != null) {
      leader.leases.end(task.lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
    }
    setAttempt(task, null);
    setState(task, Task.State.DONE);
    task.watches = null;
    task.function.staleCount--;
    task.lane.taskCount--;
    tasks.remove(task.hash);
  }

  void setState(Task task, Task.State state) {
    leader.hintWaits.endWait(task);
    task.enterState(state);
  }

  void enqueue(Task task, boolean isFirst) {
    setState(task, Task.State.QUEUED);
    leader.queue.addTask(task, isFirst);
    leader.scheduler.requestGrants();
  }

  /** Queues a task that waits for an input or for its backoff. */
  void wake(Task task) {
    if (task.state == Task.State.WAITING || task.state == Task.State.BACKOFF) {
      enqueue(task, true);
    }
  }

  /** Raises the task's priority, and that of its inputs. NORMAL moves it ahead of the lanes. */
  void promote(Task task, int priority) {
    boolean isRaised = priority > task.priority;
    task.priority = Math.max(task.priority, priority);
    if (task.state == Task.State.QUEUED
        && (isRaised || (task.priority == Task.NORMAL && !task.isDemanded))) {
      enqueue(task, task.priority == Task.NORMAL);
    } else if (isRaised && task.watches != null) {
      task.watches.values().forEach(watch -> leader.inputs.raisePriority(watch, priority));
    }
    if (isRaised
        && priority == Task.AWAITED
        && task.lease != null
        && !leader.results.expediteResult(task.lease)) {
      leader.leases.promote(task.lease);
    }
  }

  /** Records what an unsuccessful run read, keeping the counts of earlier runs. */
  Task.Attempt recordAttempt(Task task, Computation computation, LongSet requiredInputs) {
    computation.addTo(leader.closureBuilder);
    Closure closure = leader.closureBuilder.takeClosure();
    Task.Attempt attempt = new Task.Attempt(closure, requiredInputs);
    if (task.attempt != null) {
      attempt.count = task.attempt.count;
      attempt.lostLeaseCount = task.attempt.lostLeaseCount;
    }
    setAttempt(task, attempt);
    return attempt;
  }

  void setAttempt(Task task, Task.@Nullable Attempt attempt) {
    if (task.attempt != null || attempt != null) {
      setFailure(task, null);
      leader.finder.indexFact(
          task.hash,
          task.attempt == null ? null : task.attempt.closure,
          attempt == null ? null : attempt.closure);
      task.attempt = attempt;
    }
  }

  /** Only a task with an attempt can have a failure. */
  void setFailure(Task task, @Nullable String failure) {
    Task.Attempt attempt = task.attempt;
    if (attempt != null && (failure != null || attempt.failure != null)) {
      boolean isChanged = failure == null || !failure.equals(attempt.failure);
      task.function.failedCount += (failure == null ? 0 : 1) - (attempt.failure == null ? 0 : 1);
      attempt.failure = failure;
      if (failure != null && leader.log.withdrawFact(task.hash, leader.evidence.getRevision())) {
        task.record = null;
      }
      if (isChanged) {
        leader.watchers.onStatusChange(task.hash);
      }
    }
  }

  /** Retries the task after a delay that doubles with {@code count}, or when its inputs change. */
  void backOff(Task task, int count) {
    long delay = Math.min(MAX_BACKOFF_NANOS, FIRST_BACKOFF_NANOS << Math.min(count - 1, 20));
    setState(task, Task.State.BACKOFF);
    setTimer(task, delay / 2 + leader.random.nextLong(delay), () -> enqueue(task, false));
    recheckTask(task, Lane.UNKNOWN_CAUSE);
  }

  /** Runs {@code action} after the delay, unless the task's state is set before that. */
  void setTimer(Task task, long delayNanos, Runnable action) {
    timers.add(
        new Timer(leader.loop.getNanoTime() + delayNanos, task, ++task.timerGeneration, action));
  }

  void tick(long now) {
    leader.hintWaits.tick(now);
    for (Task task; (task = leader.hintWaits.pollExpired()) != null; ) {
      wake(task);
    }
    tickTaskCount = tasks.size();
    while (!timers.isEmpty() && now - timers.element().dueNanos() >= 0) {
      Timer timer = timers.remove();
      if (timer.generation() == timer.task().timerGeneration) {
        timer.action().run();
      }
    }
  }
}
