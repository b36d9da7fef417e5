package dev.factd.client;

import dev.factd.client.internal.NodeConnection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls of one batch that were sent to one node together. I/O thread only. */
final class Attempt<C extends Call<?>> {
  final Batch<C> batch;
  final NodeConnection node;
  final AttemptHistory history;
  final long sentNanos;

  /** The position of the last call in the {@link SendWindow}. */
  long windowOffset;

  /** A later attempt has taken over the calls. This one can still answer them. */
  boolean isSuperseded;

  /** The node no longer works on all unanswered calls. */
  boolean hasFailed;

  /** Collects the failed calls until they are due for a retry. */
  RetryQueue.@Nullable Retry<C> retry;

  /** Runs once, when no further response matters. */
  Runnable closeListener = () -> {};

  /** An element becomes null when the node responds to its call. */
  private final List<@Nullable C> calls;

  private int unansweredCount;

  Attempt(
      Batch<C> batch, List<C> calls, NodeConnection node, AttemptHistory history, long sentNanos) {
    this.batch = batch;
    this.calls = new ArrayList<>(calls);
    this.node = node;
    this.history = history;
    this.sentNanos = sentNanos;
    unansweredCount = calls.size();
  }

  int getCallCount() {
    return calls.size();
  }

  boolean isAnswered() {
    return unansweredCount == 0;
  }

  List<C> getUnansweredCalls() {
    return Batch.selectUnfinished(calls);
  }

  /** Marks the call at {@code index} as answered. Returns null if it already was. */
  @Nullable C takeCall(int index) {
    C call = calls.set(index, null);
    if (call != null) {
      unansweredCount--;
    }
    return call;
  }
}
