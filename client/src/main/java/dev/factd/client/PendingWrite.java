package dev.factd.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One write and the state of its attempts. After submission, the I/O thread owns it. */
final class PendingWrite {
  private static final long REFUSAL_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final CompletableFuture<WriteResponse> future = new CompletableFuture<>();
  final long deadlineNanos;
  final List<String> keys;
  final ImmutableSet<String> conditionKeys;
  final int byteCount;

  /** Has its WriteId from the first attempt on. */
  WriteRequest request;

  long sequence;
  boolean overlapsEarlierWrite;

  /** Attempts that no node has definitely refused. Above 0, the write may have been applied. */
  int unresolvedAttemptCount;

  /** The node of the newest attempt. Null while the write waits for an attempt. */
  @Nullable NodeConnection node;

  /** The time of the newest attempt. */
  long sentNanos;

  @Nullable NodeConnection failedNode;
  @Nullable FactdException lastError;

  /** How long {@code failedNode} took to refuse its attempt. */
  long failureLatencyNanos;

  PendingWrite(WriteRequest request, long timeoutNanos) {
    this.request = request.toBuilder().clearId().build();
    this.byteCount = this.request.getSerializedSize();
    this.deadlineNanos = System.nanoTime() + timeoutNanos;
    this.keys = request.getChangesList().stream().map(ChangeKeys::getKey).toList();
    this.conditionKeys =
        ImmutableSet.copyOf(Lists.transform(request.getConditionsList(), Condition::getKey));
  }

  /**
   * Returns false for an attempt that would probably be refused only after the deadline. It would
   * turn a definite refusal into an unknown outcome.
   */
  boolean isRetryWorthwhile(NodeConnection nextNode, long nowNanos) {
    return failedNode == null
        || unresolvedAttemptCount > 0
        || (nextNode.isHealthy() && !nextNode.equals(failedNode))
        || deadlineNanos - nowNanos > 2 * failureLatencyNanos + REFUSAL_MARGIN_NANOS;
  }
}
