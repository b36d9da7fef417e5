package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls of one pipeline. It bounds their count, groups them in batches, and fails
 * them at their deadline without the I/O thread's help. Thread-safe.
 */
final class PendingCalls<R, C extends Call<R>> {
  interface FinishListener<C> {
    /** Runs on any thread, before the future of {@code call} completes. */
    void onFinish(C call, boolean isOutcomeUnknown);
  }

  // An unsent batch takes calls for this part of its timeout, by which their timeouts are too
  // short.
  private static final int BATCH_AGE_DIVISOR = 128;
  private static final long MAX_BATCH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Most batches finish within this time, and never need the timer of their deadline. */
  private static final long TIMER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** If a user's callback blocks the thread that fails a batch, another continues after this. */
  private static final long EXPIRY_REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Cluster cluster;
  private final int maxPendingCount;
  private final int maxBatchSize;
  private final BooleanSupplier drainStarter;
  private final FinishListener<C> callListener;
  private final Consumer<Batch<C>> batchListener;
  private final AtomicLong finishedCount = new AtomicLong();

  // The lock of this object guards the remaining fields.
  private final Set<Batch<C>> batches = new HashSet<>();
  private final Queue<Batch<C>> unsentBatches = new ArrayDeque<>();
  private final Map<Object, Batch<C>> openBatchesByOptions = new HashMap<>();
  private final OverloadDetector overload = new OverloadDetector(System.nanoTime());
  private long admittedCount;
  private long submittedNanos;
  private long holdEndNanos = System.nanoTime();
  private long shortestTimeoutNanos = Long.MAX_VALUE;

  /** A lower bound of {@code finishedCount}, which spares most reads of that contended field. */
  private long knownFinishedCount;

  private boolean isDrainQueued;
  private boolean hasFullBatch;
  private boolean hasBatchWithoutTimer;

  /**
   * @param drainTask runs on the I/O thread when there is a first unsent call or full batch
   * @param batchListener runs on any thread when the last call of a batch finishes
   */
  PendingCalls(
      Cluster cluster,
      int maxPendingCount,
      int maxBatchSize,
      Runnable drainTask,
      FinishListener<C> callListener,
      Consumer<Batch<C>> batchListener) {
    this.cluster = cluster;
    this.maxPendingCount = maxPendingCount;
    this.maxBatchSize = maxBatchSize;
    drainStarter = () -> cluster.execute(drainTask);
    this.callListener = callListener;
    this.batchListener = batchListener;
  }

  /**
   * Queues a call, or fails it and returns false. Calls with equal {@code options} keep their
   * order.
   */
  boolean addCall(C call, Object options, long timeoutNanos) {
    return addCall(call, options, timeoutNanos, drainStarter);
  }

  /** Calls {@code starter} in place of queuing the drain task. It returns false after a close. */
  boolean addCall(C call, Object options, long timeoutNanos, BooleanSupplier starter) {
    long nowNanos = System.nanoTime();
    boolean needsDrain;
    synchronized (this) {
      FactdException refusal = admitCall(call, nowNanos);
      if (refusal != null) {
        call.releaseLocks();
        call.completeExceptionally(refusal);
        return false;
      }
      Batch<C> batch = findOpenBatch(options, timeoutNanos, nowNanos);
      batch.isSealed = batch.addCall(call) == maxBatchSize;
      needsDrain = !isDrainQueued || (batch.isSealed && !hasFullBatch);
      isDrainQueued = true;
      submittedNanos = nowNanos;
      shortestTimeoutNanos = Math.min(shortestTimeoutNanos, timeoutNanos);
      hasFullBatch |= batch.isSealed;
    }
    if (needsDrain && !starter.getAsBoolean()) {
      failAll(Failures.createClosed());
    }
    return true;
  }

  synchronized boolean hasFullBatch() {
    return hasFullBatch;
  }

  /**
   * The pipeline holds the unsent calls until {@code endNanos}, which is no sign of an overload.
   */
  synchronized void recordHold(long endNanos) {
    holdEndNanos = endNanos;
  }

  private long getQueueDelayNanos(Batch<C> batch, long nowNanos) {
    return Math.min(nowNanos - batch.startNanos, nowNanos - holdEndNanos);
  }

  /** Returns when the newest call was added. */
  synchronized long getSubmittedNanos() {
    return submittedNanos;
  }

  /** Covers the calls that were added since no batch was unsent. */
  synchronized long getShortestTimeoutNanos() {
    return shortestTimeoutNanos;
  }

  /** Seals and returns the oldest unsent batch. After null, the next call runs the drain task. */
  synchronized @Nullable Batch<C> pollUnsentBatch() {
    Batch<C> batch = unsentBatches.peek();
    if (batch == null) {
      isDrainQueued = false;
      hasFullBatch = false;
      shortestTimeoutNanos = Long.MAX_VALUE;
    } else {
      sealBatch(batch);
      long nowNanos = System.nanoTime();
      overload.recordDequeue(getQueueDelayNanos(batch, nowNanos), nowNanos);
    }
    return batch;
  }

  /** Returns false if the call was already finished. */
  boolean completeCall(Batch<C> batch, C call, R result, long nowNanos) {
    overload.recordAnswer(nowNanos);
    if (call.markFinished() == Call.FINISHED) {
      return false;
    }
    removeCall(batch, call, false);
    call.complete(result);
    return true;
  }

  /** Fails a call with {@code error}, or with an unknown outcome if it may have been applied. */
  void failCall(Batch<C> batch, C call, FactdException error) {
    int unresolvedCount = call.markFinished();
    if (unresolvedCount != Call.FINISHED) {
      removeCall(batch, call, unresolvedCount > 0);
      call.completeExceptionally(
          unresolvedCount > 0
              ? new UnknownOutcomeException(
                  "the change may have been applied: " + error.getMessage())
              : error);
    }
  }

  synchronized List<C> listUnfinishedCalls() {
    return batches.stream().flatMap(batch -> batch.getUnfinishedCalls().stream()).toList();
  }

  void failAll(FactdException error) {
    List<Batch<C>> failedBatches;
    synchronized (this) {
      failedBatches = new ArrayList<>(batches);
      unsentBatches.clear();
      failedBatches.forEach(this::sealBatch);
      isDrainQueued = false;
    }
    for (Batch<C> batch : failedBatches) {
      batch.getUnfinishedCalls().forEach(call -> failCall(batch, call, error));
    }
  }

  /** Returns why the call is refused, or null after counting it. */
  private @Nullable FactdException admitCall(C call, long nowNanos) {
    if (call.isSheddable
        && !unsentBatches.isEmpty()
        && overload.shedCall(getQueueDelayNanos(unsentBatches.element(), nowNanos), nowNanos)) {
      return new RetryableException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "this client has been making calls faster than the cluster answers them for over 1 s");
    }
    if (admittedCount - knownFinishedCount >= maxPendingCount) {
      knownFinishedCount = finishedCount.get();
      if (admittedCount - knownFinishedCount >= maxPendingCount) {
        overload.recordFullQueue(nowNanos);
        return new RetryableException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            "unfinished calls exceed maxPendingCount " + maxPendingCount);
      }
    }
    admittedCount++;
    return null;
  }

  private Batch<C> findOpenBatch(Object options, long timeoutNanos, long nowNanos) {
    Batch<C> openBatch = openBatchesByOptions.get(options);
    if (openBatch != null
        && !openBatch.isSealed
        && openBatch.timeoutNanos == timeoutNanos
        && nowNanos - openBatch.startNanos
            < Math.min(MAX_BATCH_AGE_NANOS, timeoutNanos / BATCH_AGE_DIVISOR)) {
      return openBatch;
    }
    Batch<C> batch = new Batch<>(options, nowNanos, timeoutNanos);
    openBatchesByOptions.put(options, batch);
    unsentBatches.add(batch);
    batches.add(batch);
    if (timeoutNanos <= TIMER_DELAY_NANOS) {
      startTimer(batch, nowNanos);
    } else if (!hasBatchWithoutTimer) {
      hasBatchWithoutTimer = true;
      var unused = Timers.schedule(this::startTimers, TIMER_DELAY_NANOS);
    }
    return batch;
  }

  private synchronized void startTimers() {
    hasBatchWithoutTimer = false;
    long nowNanos = System.nanoTime();
    for (Batch<C> batch : batches) {
      if (batch.timer == null) {
        startTimer(batch, nowNanos);
      }
    }
  }

  private void startTimer(Batch<C> batch, long nowNanos) {
    batch.timer = Timers.schedule(() -> expireBatch(batch), batch.getRemainingNanos(nowNanos));
  }

  private synchronized void sealBatch(Batch<C> batch) {
    batch.isSealed = true;
    if (batch.isQueued) {
      batch.isQueued = false;
      unsentBatches.remove(batch); // It is the first, unless it has a shorter timeout than others.
    }
    openBatchesByOptions.remove(batch.options, batch);
  }

  private void expireBatch(Batch<C> batch) {
    sealBatch(batch);
    List<C> calls = batch.getUnfinishedCalls();
    if (calls.size() > 1) {
      batch.timer = Timers.schedule(() -> expireBatch(batch), EXPIRY_REPEAT_NANOS);
    }
    // Many calls have the same cause, and stack traces are expensive.
    Map<@Nullable FactdException, FactdException> timeoutsByCause = new HashMap<>();
    for (C call : calls) {
      failCall(batch, call, timeoutsByCause.computeIfAbsent(call.lastError, this::createTimeout));
    }
  }

  private FactdException createTimeout(@Nullable FactdException cause) {
    return cause == null
        ? new RetryableException(
            ErrorCode.ERROR_CODE_UNAVAILABLE, "timed out with " + cluster.describeConnectivity())
        : new RetryableException(cause.getCode(), "timed out; last error: " + cause.getMessage());
  }

  private void removeCall(Batch<C> batch, C call, boolean isOutcomeUnknown) {
    finishedCount.incrementAndGet();
    callListener.onFinish(call, isOutcomeUnknown);
    call.releaseLocks();
    if (batch.removeCall(call)) {
      synchronized (this) {
        batches.remove(batch);
      }
      Future<?> timer = batch.timer;
      if (timer != null) {
        timer.cancel(false);
      }
      batchListener.accept(batch);
    }
  }
}
