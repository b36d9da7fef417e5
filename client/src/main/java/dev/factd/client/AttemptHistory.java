package dev.factd.client;

import com.google.common.collect.ImmutableList;
import dev.factd.client.internal.NodeConnection;
import java.util.List;

/**
 * What the earlier attempts of some calls mean for the next one.
 *
 * @param failedNodes the nodes that have failed in the current round over all nodes
 * @param hedgedAttempts earlier attempts that can still answer
 * @param failureLatencyNanos how long the last failed attempt took
 */
record AttemptHistory(
    int attemptCount,
    List<NodeConnection> failedNodes,
    List<Attempt<?>> hedgedAttempts,
    long failureLatencyNanos) {
  static final AttemptHistory EMPTY = new AttemptHistory(0, List.of(), List.of(), 0);

  /** With {@code avoidsNode}, the next attempt prefers the nodes that have not failed yet. */
  AttemptHistory addFailure(NodeConnection node, boolean avoidsNode, long latencyNanos) {
    List<NodeConnection> nodes = failedNodes;
    if (avoidsNode) {
      // A node gets a second attempt only after all others have failed, so a new round starts.
      nodes = failedNodes.contains(node) ? List.of(node) : append(failedNodes, node);
    }
    return new AttemptHistory(attemptCount + 1, nodes, hedgedAttempts, latencyNanos);
  }

  /** Counts an attempt for which no node was suitable, so that the backoff grows. */
  AttemptHistory addDelay() {
    return new AttemptHistory(attemptCount + 1, failedNodes, hedgedAttempts, failureLatencyNanos);
  }

  AttemptHistory addHedge(Attempt<?> attempt) {
    List<Attempt<?>> liveAttempts =
        hedgedAttempts.stream().filter(hedged -> !hedged.hasFailed).toList();
    return new AttemptHistory(attemptCount + 1, failedNodes, append(liveAttempts, attempt), 0);
  }

  /**
   * Returns the nodes that still work on the calls, and must not get a second copy. Otherwise every
   * change of health would copy each waiting lookup, and the copies would cause further changes.
   */
  List<NodeConnection> findOccupiedNodes() {
    return hedgedAttempts.isEmpty()
        ? List.of()
        : hedgedAttempts.stream()
            .filter(attempt -> !attempt.hasFailed)
            .map(attempt -> attempt.node)
            .toList();
  }

  private static <T> List<T> append(List<T> list, T element) {
    return ImmutableList.<T>builder().addAll(list).add(element).build();
  }
}
