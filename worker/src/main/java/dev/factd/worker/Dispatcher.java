package dev.factd.worker;

import dev.factd.client.FactdException;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.client.internal.StreamSet;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.Promotion;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speaks the worker protocol: queues leases for the slots, and sends their reads and results. Slot
 * threads call {@link #readInputs} and {@link #submitResult}; the I/O thread owns the rest.
 */
final class Dispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  // The bounds of the time between two flushes of results for which no lookup waits.
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A lease that waits longer for a slot is released, so that another worker can run it. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A smaller relative change of the capacity is not worth telling the nodes. */
  private static final double CAPACITY_TOLERANCE = 0.15;

  private final Cluster cluster;
  private final WorkerHello hello;
  private final int slotCount;
  private final TaskQueue queue;
  private final @Nullable Consumer<Attempt> listener;
  private final CapacityController capacityController;
  private final StreamSet<WorkStream> streams;
  private final PeriodicTask tickTask;
  private final Queue<Task> computedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushQueued = new AtomicBoolean();
  private final Map<Task.Id, Task> tasks = new HashMap<>();
  private final ShardLeaders leaders;

  /** Commits that must go to their shard's current leader. */
  private final List<Task> unroutedTasks = new ArrayList<>();

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private long flushNanos = System.nanoTime();
  private int capacity;
  private long computedCount;

  /** Leases were released because long functions fill the slots, and none has become idle since. */
  private boolean isSaturated;

  private boolean isDraining;
  private boolean isStopped;

  Dispatcher(
      Cluster cluster,
      WorkerHello hello,
      int slotCount,
      TaskQueue queue,
      @Nullable Consumer<Attempt> listener) {
    this.cluster = cluster;
    this.hello = hello;
    this.slotCount = slotCount;
    this.queue = queue;
    this.listener = listener;
    leaders = new ShardLeaders(cluster, this::abandonEarlierTerms);
    capacityController = new CapacityController(slotCount);
    streams = new StreamSet<>(cluster, this::openStream, this::stop);
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
  }

  void start() {
    streams.start();
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Stops taking leases, releases the queued ones, and stops when the others have finished. */
  void drain(Duration timeout) {
    isDraining = true;
    updateCapacity();
    releaseTasks(queue.removeTasks(task -> true));
    tickTask.start();
    cluster.schedule(() -> stop(null), timeout.toNanos());
  }

  /** Blocks a slot thread until the server answers or the lease ends. */
  ReadResponse readInputs(Task task, ReadRequest request) {
    CompletableFuture<ReadResponse> response = new CompletableFuture<>();
    boolean isQueued =
        cluster.execute(
            () -> {
              task.pendingRead = response;
              if (isVoid(task)) {
                abortRead(task);
              } else {
                task.grantingStream.addRead(request);
                // Runs after the reads that other slots have already queued.
                cluster.execute(task.grantingStream::flush);
              }
            });
    return isQueued ? response.join() : ReadResponse.getDefaultInstance();
  }

  /** Hands a task back from a slot thread. */
  void submitResult(Task task) {
    computedTasks.add(task);
    if (task.isUrgent()) {
      cluster.execute(() -> flushUrgentResult(task));
    } else if (!isFlushQueued.get() && !isFlushQueued.getAndSet(true)) {
      cluster.execute(this::flushResultsWhenDue);
    }
  }

  void handleResponse(WorkStream stream, WorkResponse response) {
    if (isStopped) {
      return;
    }
    long nowNanos = System.nanoTime();
    for (OutcomeBatch batch : response.getOutcomesList()) {
      for (int index = 0; index < batch.getCountersCount(); index++) {
        Task task =
            tasks.get(new Task.Id(batch.getShard(), batch.getTerm(), batch.getCounters(index)));
        if (task != null && stream.equals(task.resultStream)) {
          handleOutcome(task, batch.getOutcomes(index), batch.getVersions(index), nowNanos);
        }
      }
    }
    for (ReadResponse read : response.getReadsList()) {
      Task task = tasks.get(new Task.Id(read.getShard(), read.getTerm(), read.getCounter()));
      if (task != null) {
        completeRead(task, read);
      }
    }
    response.getLeasesList().forEach(batch -> acceptLeases(stream, batch, nowNanos));
    for (Promotion promotion : response.getPromotionsList()) {
      Task task =
          tasks.get(new Task.Id(promotion.getShard(), promotion.getTerm(), promotion.getCounter()));
      if (task != null && !queue.promoteTask(task)) {
        flushUrgentResult(task);
      }
    }
  }

  void handleStreamEnd(WorkStream stream, Status status) {
    streams.removeStream(stream, status);
    abandonVoidTasks(task -> stream.equals(task.resultStream));
  }

  private WorkStream openStream(NodeConnection node) {
    updateCapacity();
    return new WorkStream(this, node, hello, capacity);
  }

  private void acceptLeases(WorkStream stream, LeaseBatch batch, long nowNanos) {
    List<Task> newTasks = new ArrayList<>(batch.getLeasesCount());
    for (Lease lease : batch.getLeasesList()) {
      Task task = new Task(batch, lease, stream, nowNanos);
      task.computedCountAtReceipt = computedCount;
      tasks.put(task.id, task);
      newTasks.add(task);
    }
    stream.leaseCount += newTasks.size();
    capacityController.addLeases(batch.getShard(), newTasks.size(), batch.getSerializedSize());
    tickTask.start();
    leaders.recordLeader(batch.getShard(), batch.getTerm(), stream.getNode());
    if (batch.getTerm() < leaders.getTerm(batch.getShard())) {
      newTasks.forEach(this::finishWithoutOutcome);
    } else if (isDraining) {
      releaseTasks(newTasks);
    } else {
      queue.addTasks(newTasks);
    }
  }

  private boolean isVoid(Task task) {
    return isStopped
        || !task.grantingStream.isOpen()
        || task.id.term() < leaders.getTerm(task.id.shard());
  }

  private void abandonEarlierTerms(int shard, long term) {
    abandonVoidTasks(
        task -> task.resultStream != null && task.id.shard() == shard && task.id.term() < term);
  }

  /** Drops void leases, aborts their reads, and retries results whose outcome will not arrive. */
  private void abandonVoidTasks(Predicate<Task> isOutcomeLost) {
    queue.removeTasks(this::isVoid).forEach(this::finishWithoutOutcome);
    for (Task task : List.copyOf(tasks.values())) {
      if (isOutcomeLost.test(task)) {
        rerouteResult(task);
      } else if (isVoid(task)) {
        abortRead(task);
      }
    }
  }

  private static void abortRead(Task task) {
    completeRead(task, ReadResponse.getDefaultInstance());
  }

  private static void completeRead(Task task, ReadResponse response) {
    if (task.pendingRead != null) {
      task.pendingRead.complete(response);
      task.pendingRead = null;
    }
  }

  private void flushResultsWhenDue() {
    // Results free the capacity for new leases, so they can wait while the slots have work queued.
    long queuedNanos = capacityController.estimateRunNanos(queue.estimateSize());
    long maxIntervalNanos =
        Math.max(MAX_FLUSH_INTERVAL_NANOS, capacityController.estimateBatchNanos());
    long intervalNanos =
        Math.max(MIN_FLUSH_INTERVAL_NANOS, Math.min(maxIntervalNanos, queuedNanos / 2));
    long delayNanos = flushNanos + intervalNanos - System.nanoTime();
    if (delayNanos > 0) {
      cluster.schedule(this::flushResults, delayNanos);
    } else {
      flushResults();
    }
  }

  /** The results for other nodes wait for the flush that they have queued. */
  private void flushUrgentResult(Task task) {
    collectResults();
    task.grantingStream.flush();
  }

  private void flushResults() {
    isFlushQueued.set(false);
    flushNanos = System.nanoTime();
    collectResults();
    streams.getStreams().forEach(WorkStream::flush);
  }

  private void collectResults() {
    for (Task task = computedTasks.poll();
        task != null && !isStopped;
        task = computedTasks.poll()) {
      computedCount++;
      capacityController.recordComputeTime(task.computeEndNanos - task.computeStartNanos);
      if (task.kind == Attempt.Kind.ABORTED) {
        finishTask(task, task.abortOutcome, 0, task.computeEndNanos);
      } else if (isVoid(task)) {
        rerouteResult(task);
      } else {
        sendResult(task, task.grantingStream);
      }
    }
    if (isSaturated) {
      updateCapacity();
    }
  }

  private void sendResult(Task task, WorkStream stream) {
    if (task.sentNanos == 0) {
      task.sentNanos = System.nanoTime();
    } else {
      task.result = task.result.toBuilder().setIsRetry(true).build();
    }
    task.resultStream = stream;
    stream.addResult(task.id, task.result);
  }

  private void releaseTasks(List<Task> unstartedTasks) {
    for (Task task : unstartedTasks) {
      task.kind = Attempt.Kind.RELEASE;
      task.result = task.createResult(ResultKind.RESULT_KIND_RELEASE).build();
      sendResult(task, task.grantingStream);
    }
    streams.getStreams().forEach(WorkStream::flush);
  }

  /** Only a commit needs a verdict; any other result has no effect once its lease is void. */
  private void rerouteResult(Task task) {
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

  private void finishWithoutOutcome(Task task) {
    finishTask(
        task, task.sentNanos == 0 ? Outcome.OUTCOME_UNSPECIFIED : Outcome.OUTCOME_UNKNOWN, 0, 0);
  }

  private void finishTask(Task task, Outcome outcome, long version, long outcomeNanos) {
    if (tasks.remove(task.id) == null) {
      return;
    }
    task.grantingStream.leaseCount--;
    capacityController.removeLease(task.id.shard());
    if (listener != null) {
      String function = hello.getFunctions(task.lease.getFunctionIndex()).getFunction();
      try {
        listener.accept(task.createAttempt(function, outcome, version, outcomeNanos));
      } catch (RuntimeException e) {
        LOGGER.warn("The attempt listener threw for key '{}'", task.lease.getKey(), e);
      }
    }
  }

  private boolean tick() {
    if (isDraining && tasks.isEmpty()) {
      stop(null);
    }
    if (isStopped) {
      return false;
    }
    long nowNanos = System.nanoTime();
    List<Task> overdueTasks = queue.removeOldTasks(nowNanos - MAX_QUEUE_NANOS);
    // Leases also wait behind higher priorities, while the slots do turn over.
    isSaturated |=
        overdueTasks.stream()
            .anyMatch(task -> computedCount - task.computedCountAtReceipt < slotCount);
    // The capacity goes first, or the server would grant the released leases here again.
    updateCapacity();
    releaseTasks(overdueTasks);
    if (!unroutedTasks.isEmpty()
        || streams.getStreams().stream().anyMatch(stream -> stream.isStalled(nowNanos))) {
      leaders.pollTopology();
      routeResults(nowNanos);
    }
    streams.getStreams().forEach(stream -> stream.sendHeartbeatIfDue(nowNanos));
    if (tasks.isEmpty()) {
      // Returns to the even capacity, because the last interval's peaks are now cleared.
      updateCapacity();
    }
    return !tasks.isEmpty() || isDraining || isSaturated;
  }

  private void updateCapacity() {
    isSaturated = isSaturated && !queue.hasIdleSlot();
    capacityController.setNodeCount(cluster.getTopology().getNodesCount());
    int newCapacity =
        isDraining || isSaturated
            ? 0
            : capacityController.updateCapacity(cluster.getTopology().getShardsCount());
    if (Math.abs(newCapacity - capacity) > capacity * CAPACITY_TOLERANCE) {
      capacity = newCapacity;
      streams
          .getStreams()
          .forEach(stream -> stream.updateCapacity(newCapacity, queue.hasIdleSlot()));
    }
  }

  private void stop(@Nullable FactdException failure) {
    if (isStopped) {
      return;
    }
    isStopped = true;
    unroutedTasks.clear();
    queue.removeTasks(task -> true).forEach(this::finishWithoutOutcome);
    for (Task task : List.copyOf(tasks.values())) {
      abortRead(task);
      task.resultStream = null;
      if (task.sentNanos == 0) {
        task.kind = Attempt.Kind.ABORTED;
      }
      finishWithoutOutcome(task);
    }
    streams.close(
        () -> {
          cluster.close();
          if (failure == null) {
            termination.complete(null);
          } else {
            LOGGER.warn("Worker '{}' stopped: {}", hello.getWorkerName(), failure.getMessage());
            termination.completeExceptionally(failure);
          }
        });
  }
}
