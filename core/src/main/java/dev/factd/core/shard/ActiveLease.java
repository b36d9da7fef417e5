package dev.factd.core.shard;

import dev.factd.protocol.ReadRequest;
import org.jspecify.annotations.Nullable;

/** A granted lease. Its fencing token is the leader's term and {@code counter}. */
final class ActiveLease {
  final long counter;
  final Task task;
  final FunctionState.Offer offer;
  final long grantedNanos;

  /** Reads append to its inputs. */
  final Computation computation;

  long attachedBytes;

  /** A read that waits for the first answers of its watches. */
  @Nullable ReadRequest pendingRead;

  boolean isResumeQueued;

  /** Set once the leader has received a result of this lease. */
  @Nullable QueuedBatch firstResultBatch;

  int firstResultIndex;

  /** A sweep found an input superseded. The evidence table may no longer show that. */
  boolean isSuperseded;

  ActiveLease(
      long counter,
      Task task,
      FunctionState.Offer offer,
      long grantedNanos,
      Computation computation) {
    this.counter = counter;
    this.task = task;
    this.offer = offer;
    this.grantedNanos = grantedNanos;
    this.computation = computation;
  }

  boolean isExpired(long now) {
    return now - grantedNanos >= offer.timeoutNanos
        || offer.worker.session.isLeaseExpired(grantedNanos, now);
  }
}
