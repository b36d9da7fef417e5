package dev.factd.worker;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.StreamSet;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows each lease of a worker from its receipt to its outcome, through lost streams and changes
 * of leader. I/O thread only.
 */
final class HeldLeases {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeldLeases.class);
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Cluster cluster;
  private final WorkerHello hello;
  private final TaskQueue queue;
  private final StreamSet<WorkStream> streams;

  private final @Nullable Consumer<Attempt> listener;
  private final ResultBudget resultBudget;
  private final ShardLeaders leaders;
  private final Map<Task.Id, Task> tasks = new HashMap<>();

  /** Commits that must go to their shard's current leader. */
  private final List<Task> unroutedTasks = new ArrayList<>();

  private int unfinishedCount;
  private boolean isStopped;

  HeldLeases(
      Cluster cluster,
      WorkerHello hello,
      TaskQueue queue,
      StreamSet<WorkStream> streams,
      ResultBudget resultBudget,
      @Nullable Consumer<Attempt> listener) {
    this.cluster = cluster;
    this.hello = hello;
    this.queue = queue;
    this.streams = streams;
    this.resultBudget = resultBudget;

    this.listener = listener;
    leaders = new ShardLeaders(cluster, this::abandonEarlierTerms);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Returns the number of leases that have no result yet. */
  int getUnfinishedCount() {
    return unfinishedCount;
  }

  boolean hasUnroutedResults() {
    return !unroutedTasks.isEmpty();
  }

  boolean isStopped() {
    return isStopped;
  }

  @Nullable Task findTask(Task.Id id) {
    return tasks.get(id);
  }

  void addTask(Task task) {
    tasks.put(task.id, task);
    task.grantingStream.leaseCount++;
    unfinishedCount++;
  }

  /** Takes the sender of {@code batch} as its shard's leader. Returns false if it is deposed. */
  boolean recordLeader(LeaseBatch batch, WorkStream stream) {
    leaders.recordLeader(batch.getShard(), batch.getTerm(), stream.getNode());
    return batch.getTerm() >= leaders.getTerm(batch.getShard());
  }

  void handleOutcomes(WorkStream stream, OutcomeBatch batch, long nowNanos) {
    for (int index = 0; index < batch.getCountersCount(); index++) {
      Task task =
          tasks.get(new Task.Id(batch.getShard(), batch.getTerm(), batch.getCounters(index)));
      if (task != null && stream.equals(task.resultStream)) {
        handleOutcome(task, batch.getOutcomes(index), batch.getVersions(index), nowNanos);
      }
    }
  }

  /** Looks for new leaders while a result lacks one, or a node has stopped answering. */
  void retryResults(long nowNanos) {
    if (!unroutedTasks.isEmpty()
        || streams.getStreams().stream().anyMatch(stream -> stream.isStalled(nowNanos))) {
      leaders.pollTopology();
      routeResults(nowNanos);
    }
  }

  /** Releases the leases without a result, also the running ones. Call {@link #stop} next. */
  void releaseUnfinishedTasks() {
    for (Task task : tasks.values()) {
      if (task.sentNanos == 0 && !isVoid(task)) {
        task.grantingStream.addRelease(task);
      }
    }
    streams.getStreams().forEach(WorkStream::flush);
  }

  /** Ends every lease without an outcome. */
  void stop() {
    isStopped = true;
    unroutedTasks.clear();
    queue.removeTasks(task -> true).forEach(this::finishWithoutOutcome);
    for (Task task : List.copyOf(tasks.values())) {
      task.abortRead();
      task.resultStream = null;
      if (task.sentNanos == 0) {
        task.kind = Attempt.Kind.ABORTED;
      }
      finishWithoutOutcome(task);
    }
  }

  boolean isVoid(Task task) {
    return isStopped
        || !task.grantingStream.isOpen()
        || task.id.term() < leaders.getTerm(task.id.shard());
  }

  private void abandonEarlierTerms(int shard, long term) {
    abandonVoidTasks(
        task -> task.resultStream != null && task.id.shard() == shard && task.id.term() < term);
  }

  /** Drops void leases, aborts their reads, and retries results whose outcome will not arrive. */
  void abandonVoidTasks(Predicate<Task> isOutcomeLost) {
    queue.removeTasks(this::isVoid).forEach(this::finishWithoutOutcome);
    for (Task task : List.copyOf(tasks.values())) {
      if (isOutcomeLost.test(task)) {
        rerouteResult(task);
      } else if (isVoid(task)) {
        task.abortRead();
      }
    }
  }

  /** {@code callback} gets the response, or the default instance if the lease becomes void. */
  void sendRead(Task task, ReadRequest request, Consumer<ReadResponse> callback) {
    task.readCallback = callback;
    if (isVoid(task)) {
      task.abortRead();
    } else {
      task.grantingStream.addRead(request);
    }
  }

  void sendResult(Task task, WorkStream stream) {
    if (task.sentNanos == 0) {
      task.sentNanos = System.nanoTime();
      unfinishedCount--;
    } else {
      task.result.setIsRetry(true);
    }
    task.resultStream = stream;
    stream.addResult(task);
  }

  /** Only a commit needs a verdict; any other result has no effect once its lease is void. */
  void rerouteResult(Task task) {
    task.resultStream = null;
    if (task.kind == Attempt.Kind.COMMIT) {
      task.rerouteNanos = task.rerouteNanos == 0 ? System.nanoTime() : task.rerouteNanos;
      unroutedTasks.add(task);
    } else {
      finishWithoutOutcome(task);
    }
  }

  private void routeResults(long nowNanos) {
    unroutedTasks.removeIf(
        task -> {
          WorkStream stream = streams.findStream(leaders.findLeader(task.id.shard()));
          boolean isExpired = nowNanos - task.rerouteNanos > RETRY_TIMEOUT_NANOS;
          if (isExpired) {
            finishWithoutOutcome(task);
          } else if (stream != null) {
            sendResult(task, stream);
          }
          return isExpired || stream != null;
        });
    streams.getStreams().forEach(WorkStream::flush);
  }

  private void handleOutcome(Task task, Outcome outcome, long version, long nowNanos) {
    // The new leader can resolve UNKNOWN, and NOT_LEADER says nothing about an earlier attempt.
    if (outcome
        == (task.result.getIsRetry() ? Outcome.OUTCOME_NOT_LEADER : Outcome.OUTCOME_UNKNOWN)) {
      rerouteResult(task);
    } else {
      finishTask(task, outcome, version, nowNanos);
    }
  }

  void finishWithoutOutcome(Task task) {
    finishTask(
        task, task.sentNanos == 0 ? Outcome.OUTCOME_UNSPECIFIED : Outcome.OUTCOME_UNKNOWN, 0, 0);
  }

  void finishTask(Task task, Outcome outcome, long version, long outcomeNanos) {
    if (tasks.remove(task.id) == null) {
      return;
    }
    resultBudget.releaseResult(task);
    task.grantingStream.leaseCount--;
    unfinishedCount -= task.sentNanos == 0 ? 1 : 0;
    if (listener != null) {
      String function = hello.getFunctions(task.lease.getFunctionIndex()).getFunction();
      Attempt attempt = task.createAttempt(function, outcome, version, outcomeNanos);
      cluster.runCallback(
          () -> {
            try {
              listener.accept(attempt);
            } catch (RuntimeException e) {
              LOGGER.warn("The attempt listener threw for key '{}'", task.lease.getKey(), e);
            }
          });
    }
  }
}
