package dev.factd.client;

import static dev.factd.client.OverloadDetector.MAX_BURST_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Holds failed calls until their backoff has passed and the budget allows a retry. I/O thread only.
 */
final class RetryQueue<C extends Call<?>> {
  /** Calls of one batch that failed in the same attempt. */
  static final class Retry<C extends Call<?>> {
    final Batch<C> batch;
    final AttemptHistory history;
    private final long dueNanos;
    private final boolean isFree;
    private List<C> calls = new ArrayList<>();
    private boolean isDue;

    private Retry(Batch<C> batch, AttemptHistory history, long dueNanos, boolean isFree) {
      this.batch = batch;
      this.history = history;
      this.dueNanos = dueNanos;
      this.isFree = isFree;
    }

    boolean acceptsCalls() {
      return !isDue;
    }
  }

  interface Sender<C extends Call<?>> {
    /** Returns false if it has sent nothing. */
    boolean sendCalls(Batch<C> batch, List<C> calls, AttemptHistory history);
  }

  // The backoff doubles from 2 to 32 ms, and is 8 times as long after an overload refusal.
  private static final long BACKOFF_UNIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_BACKOFF_SHIFT = 5;
  private static final int OVERLOAD_BACKOFF_SHIFT = 3;

  /** One call in this time needs no token, so other queues cannot starve this one. */
  private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** No call is shed while at most this many wait without a token. */
  private static final int MAX_UNFUNDED_CALL_COUNT = 64;

  private final RetryBudget budget;
  private final SendWindow window;
  private final DeadlineMargin margin;
  private final Queue<Retry<C>> delayedRetries =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));

  /** The oldest call goes first, because the cluster may defer later writes until it arrives. */
  private final Queue<Retry<C>> dueRetries =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.batch.startNanos - second.batch.startNanos));

  private int callCount;
  private long sendNanos;
  private long overloadStartNanos;
  private long overloadRefusalNanos;

  RetryQueue(RetryBudget budget, SendWindow window, DeadlineMargin margin, long nowNanos) {
    this.budget = budget;
    this.window = window;
    this.margin = margin;
    sendNanos = nowNanos;
    overloadRefusalNanos = nowNanos - MAX_BURST_NANOS;
  }

  boolean isEmpty() {
    return delayedRetries.isEmpty() && dueRetries.isEmpty();
  }

  /**
   * Records an overload refusal of a call in {@code batch}. Returns whether the call is excess
   * load: it was submitted during a lasting overload, and the budget does not cover its retry.
   */
  boolean recordOverload(Batch<C> batch, long nowNanos) {
    if (nowNanos - overloadRefusalNanos >= MAX_BURST_NANOS) {
      overloadStartNanos = nowNanos;
    }
    overloadRefusalNanos = nowNanos;
    return batch.startNanos - overloadStartNanos > MAX_BURST_NANOS
        && callCount >= budget.getTokenCount() + MAX_UNFUNDED_CALL_COUNT;
  }

  /** Starts the backoff of a retry, which has no calls yet. */
  Retry<C> addRetry(Batch<C> batch, AttemptHistory history, boolean isOverload, long nowNanos) {
    int shift =
        Math.min(history.attemptCount(), MAX_BACKOFF_SHIFT)
            + (isOverload ? OVERLOAD_BACKOFF_SHIFT : 0);
    long maxDelayNanos = BACKOFF_UNIT_NANOS << shift;
    long delayNanos = ThreadLocalRandom.current().nextLong(maxDelayNanos / 2, maxDelayNanos);
    // The first failover only moves load from one node to another.
    boolean isFree = !isOverload && history.attemptCount() <= 1;
    Retry<C> retry = new Retry<>(batch, history, nowNanos + delayNanos, isFree);
    delayedRetries.add(retry);
    return retry;
  }

  void addCall(Retry<C> retry, C call) {
    retry.calls.add(call);
    callCount++;
  }

  /** Returns whether a call may be retried or hedged now. */
  boolean hasBudget(long nowNanos) {
    return budget.getTokenCount() > 0 || nowNanos - sendNanos >= MAX_IDLE_NANOS;
  }

  /** Pays for {@code sentCount} calls, as far as the tokens last, after {@link #hasBudget}. */
  void takeBudget(int sentCount, long nowNanos) {
    sendNanos = nowNanos;
    budget.takeTokens(sentCount);
  }

  /** Passes the calls that may be retried now to {@code sender}, oldest first. */
  void sendRetries(long nowNanos, Sender<C> sender) {
    while (!delayedRetries.isEmpty() && nowNanos - delayedRetries.element().dueNanos >= 0) {
      Retry<C> retry = delayedRetries.remove();
      retry.isDue = true;
      if (retry.isFree) {
        sendCalls(retry, retry.calls.size(), sender);
      } else {
        dueRetries.add(retry);
      }
    }
    while (!dueRetries.isEmpty() && window.isOpen() && hasBudget(nowNanos)) {
      Retry<C> retry = dueRetries.element();
      // The calls of a dropped retry fail at their deadline.
      boolean isDropped =
          callCount > budget.getTokenCount() && margin.isTooLate(retry.batch, nowNanos);
      callCount -= retry.calls.size();
      retry.calls = isDropped ? List.of() : Batch.selectUnfinished(retry.calls);
      callCount += retry.calls.size();
      int count = Math.min(retry.calls.size(), Math.max(1, budget.getTokenCount()));
      if (count > 0 && sendCalls(retry, count, sender)) {
        takeBudget(count, nowNanos);
      }
      if (retry.calls.isEmpty()) {
        dueRetries.remove();
      }
    }
  }

  private boolean sendCalls(Retry<C> retry, int count, Sender<C> sender) {
    List<C> head = retry.calls.subList(0, count);
    List<C> calls = Batch.selectUnfinished(head);
    head.clear();
    callCount -= count;
    return sender.sendCalls(retry.batch, calls, retry.history);
  }
}
