package dev.factd.client;

import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.LookupResult;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One key's lookup and its future. After submission, the I/O thread owns the mutable fields. */
final class PendingLookup extends CompletableFuture<LookupResult> {
  final String key;
  final LookupOptions options;
  final long timeoutNanos;

  /** The link and the list length in the submission stack. */
  @Nullable PendingLookup next;

  int stackDepth;
  long startNanos;
  int attemptCount;
  boolean isFinished;

  /** The node of the newest attempt. Null while the lookup waits for a retry. */
  @Nullable NodeConnection node;

  @Nullable NodeConnection failedNode;
  @Nullable FactdException lastError;

  /** The nodes that became unhealthy, and still hold an unanswered attempt. Null until a hedge. */
  private @Nullable Set<NodeConnection> hedgedNodes;

  PendingLookup(String key, LookupOptions options, long timeoutNanos) {
    this.key = key;
    this.options = options;
    this.timeoutNanos = timeoutNanos + TimeUnit.MILLISECONDS.toNanos(options.waitMillis());
  }

  void addHedgedNode(NodeConnection hedgedNode) {
    if (hedgedNodes == null) {
      hedgedNodes = new HashSet<>(4);
    }
    hedgedNodes.add(hedgedNode);
  }

  /** Returns whether {@code hedgedNode} held an unanswered attempt. */
  boolean removeHedgedNode(NodeConnection hedgedNode) {
    return hedgedNodes != null && hedgedNodes.remove(hedgedNode);
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - startNanos >= timeoutNanos;
  }

  /** Returns the options for an attempt that starts now, so that retries do not extend the wait. */
  LookupOptions getRemainingOptions(long nowNanos) {
    if (options.waitMillis() == 0 || nowNanos == startNanos) {
      return options;
    }
    long remainingMillis =
        options.waitMillis() - TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    return new LookupOptions((int) Math.max(0, remainingMillis), options.includeStaleValue());
  }
}
