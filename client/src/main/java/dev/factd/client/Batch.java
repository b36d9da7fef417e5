package dev.factd.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Calls that were submitted at about the same time with the same options. They share one deadline
 * and its timer. The pipeline's lock guards the batch until it is sealed.
 */
final class Batch<C extends Call<?>> {
  final Object options;
  final long startNanos;
  final long timeoutNanos;

  /** The attempts that have unanswered calls. I/O thread only. */
  final List<Attempt<C>> attempts = new ArrayList<>(1);

  boolean isSealed;
  boolean isQueued = true;
  volatile @Nullable Future<?> timer;

  /** An element becomes null when its call finishes, which releases the result. */
  private final List<@Nullable C> calls = new ArrayList<>();

  private final AtomicInteger finishedCount = new AtomicInteger();

  Batch(Object options, long startNanos, long timeoutNanos) {
    this.options = options;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns the elements of {@code calls} that are neither null nor finished. */
  static <C extends Call<?>> List<C> selectUnfinished(List<? extends @Nullable C> calls) {
    List<C> unfinished = new ArrayList<>(calls.size());
    for (C call : calls) {
      if (call != null && !call.isFinished()) {
        unfinished.add(call);
      }
    }
    return unfinished;
  }

  /** Returns the new count of calls. */
  int addCall(C call) {
    call.batchIndex = calls.size();
    calls.add(call);
    return calls.size();
  }

  List<C> getUnfinishedCalls() {
    return selectUnfinished(calls);
  }

  /** Returns whether {@code call} was the last unfinished one. */
  boolean removeCall(C call) {
    calls.set(call.batchIndex, null);
    return finishedCount.incrementAndGet() == calls.size();
  }

  long getRemainingNanos(long nowNanos) {
    return startNanos + timeoutNanos - nowNanos;
  }

  /** Returns a request's {@code timeout_ms}, rounded up. */
  int getRemainingMillis(long nowNanos) {
    return (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(getRemainingNanos(nowNanos))) + 1;
  }
}
