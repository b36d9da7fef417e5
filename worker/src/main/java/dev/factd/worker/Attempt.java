package dev.factd.worker;

import dev.factd.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What became of one lease. Times are {@link System#nanoTime} values, or 0 for a step that did not
 * occur.
 *
 * @param nodeId the node that granted the lease
 * @param term with {@code counter}, the fencing token
 * @param outcome the server's answer; UNKNOWN if a result was sent and none came; else UNSPECIFIED
 * @param version the fact's new version if a commit was accepted, otherwise 0
 * @param sentNanos when the result was first sent
 * @param attachment what the function passed to {@link FactContext#setAttachment}
 */
public record Attempt(
    String key,
    String function,
    int nodeId,
    int shard,
    long term,
    long counter,
    int priority,
    Kind kind,
    Outcome outcome,
    long version,
    long receivedNanos,
    long computeStartNanos,
    long computeEndNanos,
    long sentNanos,
    long outcomeNanos,
    @Nullable Object attachment) {
  /** How the worker finished with the lease. */
  public enum Kind {
    /** The function returned a value. */
    COMMIT,
    /** The function threw. */
    FAIL,
    /** The lease was returned while it waited for a slot. */
    RELEASE,
    /** The lease ended during a read, or the worker stopped before the function returned. */
    ABORTED,
    /** The lease's stream or term ended while it waited for its first run. */
    DROPPED
  }

  /** Returns whether this attempt committed a version. */
  public boolean isAccepted() {
    return kind == Kind.COMMIT && outcome == Outcome.OUTCOME_ACCEPTED;
  }
}
