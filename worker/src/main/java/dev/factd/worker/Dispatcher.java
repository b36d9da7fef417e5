package dev.factd.worker;

import com.google.common.primitives.Longs;
import dev.factd.client.FactdException;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.client.internal.StreamSet;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Pacer;
import dev.factd.protocol.Promotion;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speaks the worker protocol: queues leases for the slots, and sends their reads and results. Slot
 * threads call {@link #readInputs} and {@link #submitResult}; the I/O thread owns the rest.
 */
final class Dispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** While leases run, a flush of results also ticks, and the timer only bounds their interval. */
  private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int RELEASE_TIMEOUT_TICK_COUNT = 40;

  // The pacing of the results for which no lookup waits.
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long FLUSH_REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** If no slot becomes free for this long, the queued leases are released to other workers. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Cluster cluster;
  private final WorkerHello hello;
  private final SlotPool slots;
  private final TaskQueue queue;
  private final RerunPolicy rerunPolicy;

  private final StreamSet<WorkStream> streams;
  private final PeriodicTask tickTask;
  private final Queue<Task> computedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unflushedCount = new AtomicInteger();
  private final AtomicBoolean isFlushQueued = new AtomicBoolean();
  private final ResultBudget resultBudget = new ResultBudget();
  private final HeldLeases leases;

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Pacer pacer = new Pacer(FLUSH_REFILL_NANOS);
  private long flushIntervalNanos = FLUSH_INTERVAL_NANOS;
  private long tickNanos = System.nanoTime();
  private long slotFreedNanos = System.nanoTime();
  private int offeredSlotCount;

  /** Leases were released because long functions fill the slots, and none has become idle since. */
  private boolean isSaturated;

  private boolean isDraining;

  Dispatcher(
      Cluster cluster,
      WorkerHello hello,
      SlotPool slots,
      TaskQueue queue,
      RerunPolicy rerunPolicy,
      @Nullable Consumer<Attempt> listener) {
    this.cluster = cluster;
    this.hello = hello;
    this.slots = slots;
    this.queue = queue;
    this.rerunPolicy = rerunPolicy;
    offeredSlotCount = slots.getSlotCount();
    streams =
        new StreamSet<>(
            cluster, this::openStream, status -> stop(FactdException.fromStatus(status)));
    leases = new HeldLeases(cluster, hello, queue, streams, resultBudget, listener);
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
  }

  void start() {
    // The leaders take the leases of a silent worker back, and a fleet has many idle streams.
    cluster.limitProbeRate();
    streams.start();
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  int getHeldLeaseCount() {
    return leases.getUnfinishedCount() - slots.getHungCount();
  }

  /** Stops taking leases, releases the queued ones, and stops when the others have finished. */
  void drain(Duration timeout) {
    isDraining = true;
    updateSlotCount();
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
              leases.sendRead(task, request, response::complete);
              // Runs after the reads that other slots have already queued.
              cluster.execute(task.grantingStream::flush);
            });
    return isQueued ? response.join() : ReadResponse.getDefaultInstance();
  }

  /**
   * Hands a task back from a slot thread. Results make room for new leases, so they are sent when
   * they outnumber the queued leases, or else at the next tick. Blocks while too many have no
   * outcome.
   */
  void submitResult(Task task) {
    resultBudget.submitResult(task, () -> queueResult(task));
  }

  private void queueResult(Task task) {
    computedTasks.add(task);
    if (task.isUrgent()) {
      cluster.executeOrRun(() -> flushUrgentResult(task));
    } else if (unflushedCount.incrementAndGet() >= queue.estimateSize()
        && !isFlushQueued.get()
        && !isFlushQueued.getAndSet(true)) {
      cluster.executeOrRun(this::flushResultsWhenDue);
    }
  }

  void handleResponse(WorkStream stream, WorkResponse response) {
    if (leases.isStopped()) {
      return;
    }
    long nowNanos = System.nanoTime();
    response.getOutcomesList().forEach(batch -> leases.handleOutcomes(stream, batch, nowNanos));
    for (ReadResponse read : response.getReadsList()) {
      Task task = leases.findTask(new Task.Id(read.getShard(), read.getTerm(), read.getCounter()));
      if (task != null) {
        task.completeRead(read);
      }
    }
    response.getLeasesList().forEach(batch -> acceptLeases(stream, batch, nowNanos));
    for (Promotion promotion : response.getPromotionsList()) {
      Task task =
          leases.findTask(
              new Task.Id(promotion.getShard(), promotion.getTerm(), promotion.getCounter()));
      if (task != null && !queue.promoteTask(task)) {
        flushUrgentResult(task);
      }
    }
    scheduleTick();
  }

  void handleStreamEnd(WorkStream stream, Status status) {
    streams.removeStream(stream, status);
    leases.abandonVoidTasks(task -> stream.equals(task.resultStream));
    scheduleTick();
  }

  private WorkStream openStream(NodeConnection node) {
    return new WorkStream(this, node, hello, offeredSlotCount);
  }

  private void acceptLeases(WorkStream stream, LeaseBatch batch, long nowNanos) {
    flushIntervalNanos =
        Longs.constrainToRange(
            TimeUnit.MICROSECONDS.toNanos(batch.getResultIntervalMicros()),
            FLUSH_INTERVAL_NANOS,
            TICK_INTERVAL.toNanos());
    List<Task> newTasks = new ArrayList<>(batch.getLeasesCount());
    for (Lease lease : batch.getLeasesList()) {
      int timeoutMillis = hello.getFunctions(lease.getFunctionIndex()).getTimeoutMs();
      Task task =
          new Task(batch, lease, stream, nowNanos, TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
      leases.addTask(task);
      newTasks.add(task);
    }

    if (leases.recordLeader(batch, stream)) {
      queueTasks(newTasks, nowNanos);
    } else {
      newTasks.forEach(leases::finishWithoutOutcome);
    }
  }

  private void queueTasks(List<Task> tasks, long nowNanos) {
    if (isDraining) {
      releaseTasks(tasks);
      return;
    }
    for (Task task : tasks) {
      task.queuedNanos = nowNanos;
    }
    queue.addTasks(tasks);
  }

  /** Adds the read of an aborted run to the next message. Its response queues the task again. */
  private void sendDeferredRead(Task task, ReadRequest request) {
    task.deferredRead = null;
    leases.sendRead(
        task,
        request,
        response -> {
          long nowNanos = System.nanoTime();
          if (response.getOutcome() == Outcome.OUTCOME_ACCEPTED) {
            task.inputs.addAll(response.getInputsList());
            task.rerunCount++;

            queueTasks(List.of(task), nowNanos);
          } else {
            leases.finishTask(task, response.getOutcome(), 0, nowNanos);
          }
        });
  }

  private void flushResultsWhenDue() {
    long nowNanos = System.nanoTime();
    long delayNanos = pacer.getDelayNanos(flushIntervalNanos, nowNanos);
    if (delayNanos > 0) {
      cluster.schedule(this::flushResults, delayNanos);
    } else if (nowNanos - tickNanos >= TICK_INTERVAL.toNanos() && !isStopping()) {
      tick();
    } else {
      flushResults();
    }
  }

  /** Only the timer's tick may then stop the worker, because a slot thread may run a flush. */
  private boolean isStopping() {
    return isDraining || slots.getFailure() != null;
  }

  /** The results for other nodes wait for the flush that they have queued. */
  private void flushUrgentResult(Task task) {
    collectResults();
    task.grantingStream.flush();
  }

  private void flushResults() {
    isFlushQueued.set(false);
    unflushedCount.set(0);
    pacer.recordFlush(System.nanoTime());
    collectResults();
    streams.getStreams().forEach(WorkStream::flush);
    scheduleTick();
  }

  /** A worker that only waits for outcomes needs no tick before its next heartbeat. */
  private void scheduleTick() {
    if (isStopping() || isSaturated || leases.hasUnroutedResults()) {
      tickTask.start();
    } else if (leases.isEmpty()) {
      tickTask.stop();
    } else {
      long nowNanos = System.nanoTime();
      long delayNanos =
          leases.getUnfinishedCount() == 0
              ? WorkStream.HEARTBEAT_INTERVAL_NANOS
              : tickNanos + MAX_TICK_INTERVAL_NANOS - nowNanos;
      for (WorkStream stream : streams.getStreams()) {
        delayNanos = Math.min(delayNanos, stream.getHeartbeatDelayNanos(nowNanos));
      }
      tickTask.postpone(Math.max(0, delayNanos));
    }
  }

  private void collectResults() {
    for (Task task = computedTasks.poll();
        task != null && !leases.isStopped();
        task = computedTasks.poll()) {
      if (task.deferredRead != null) {
        sendDeferredRead(task, task.deferredRead);
        continue;
      }
      slotFreedNanos = task.computeEndNanos;
      if (task.kind == Attempt.Kind.ABORTED) {
        leases.finishTask(task, task.abortOutcome, 0, task.computeEndNanos);
      } else if (leases.isVoid(task)) {
        leases.rerouteResult(task);
      } else {
        leases.sendResult(task, task.grantingStream);
      }
    }
    if (isSaturated) {
      updateSlotCount();
    }
  }

  private void releaseTasks(List<Task> tasks) {
    for (Task task : tasks) {
      task.kind = Attempt.Kind.RELEASE;
      task.result = task.createResult(ResultKind.RESULT_KIND_RELEASE);
      leases.sendResult(task, task.grantingStream);
    }
    streams.getStreams().forEach(WorkStream::flush);
  }

  private boolean tick() {
    if (isDraining && leases.isEmpty()) {
      stop(null);
    }
    if (slots.getFailure() != null) {
      stop(slots.getFailure());
    }
    if (leases.isStopped()) {
      return false;
    }
    long nowNanos = System.nanoTime();
    tickNanos = nowNanos;
    flushResults();
    slots.checkTimeouts(nowNanos);
    slots.forEachTask(task -> reportStart(task, nowNanos));
    if (nowNanos - slotFreedNanos > MAX_QUEUE_NANOS) {
      List<Task> overdueTasks = queue.removeOldTasks(nowNanos - MAX_QUEUE_NANOS);
      isSaturated |= !overdueTasks.isEmpty();
      // The slot count goes first, or the server would grant the released leases here again.
      updateSlotCount();
      releaseTasks(overdueTasks);
    }
    leases.retryResults(nowNanos);
    streams.getStreams().forEach(stream -> stream.sendHeartbeatIfDue(nowNanos));

    scheduleTick();
    return false;
  }

  /** Reports a run that will not be queued again. The report travels with the next message. */
  private void reportStart(Task task, long nowNanos) {
    long startNanos = task.runStartNanos;
    if (!task.isStartReported
        && startNanos != 0
        && !rerunPolicy.isBelowThreshold(startNanos, nowNanos)
        && !leases.isVoid(task)) {
      task.isStartReported = true;
      task.grantingStream.addStart(task.id);
    }
  }

  private void updateSlotCount() {
    isSaturated &= getHeldLeaseCount() >= slots.getSlotCount();
    int slotCount = isDraining || isSaturated ? 0 : slots.getSlotCount();
    if (slotCount != offeredSlotCount) {
      offeredSlotCount = slotCount;
      streams.getStreams().forEach(stream -> stream.sendSlotCount(slotCount));
    }
  }

  private void stop(@Nullable RuntimeException failure) {
    if (leases.isStopped()) {
      return;
    }
    if (failure == null) {
      leases.releaseUnfinishedTasks();
    }
    leases.stop();
    closeStreams(failure, failure == null ? RELEASE_TIMEOUT_TICK_COUNT : 0);
  }

  /** A node counts a crash against each lease that the end of its stream finds unreleased. */
  private void closeStreams(@Nullable RuntimeException failure, int remainingTickCount) {
    if (remainingTickCount > 0
        && streams.getStreams().stream().anyMatch(WorkStream::hasUnansweredRequests)) {
      cluster.schedule(
          () -> closeStreams(failure, remainingTickCount - 1), TICK_INTERVAL.toNanos());
      return;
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
