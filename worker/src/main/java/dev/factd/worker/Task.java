package dev.factd.worker;

import dev.factd.protocol.Input;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One lease, from receipt to outcome. The I/O thread owns it, except that a slot thread writes the
 * computation's fields between taking it from the queue and handing it back.
 */
final class Task {
  /** A fencing token and its shard, which are unique in a cluster. */
  record Id(int shard, long term, long counter) {}

  final Id id;
  final Lease lease;
  final WorkStream grantingStream;
  final long receivedNanos;

  final long timeoutNanos;

  /**
   * When the present run began, or 0 while the function is not running. Any thread may read this.
   */
  volatile long runStartNanos;

  boolean isStartReported;

  /** When the lease last entered the queue. */
  long queuedNanos;

  /** A lookup started to wait after the grant. Any thread may read this. */
  volatile boolean isPromoted;

  // The computation's fields.
  Attempt.Kind kind = Attempt.Kind.DROPPED;
  Result.Builder result = Result.newBuilder();
  Outcome abortOutcome = Outcome.OUTCOME_UNSPECIFIED;
  long computeStartNanos;
  long computeEndNanos;
  @Nullable Object attachment;

  /** The lease's inputs, then those of each read response. */
  final List<Input> inputs;

  /** The read at which the last run was aborted, to free its slot until the response arrives. */
  @Nullable ReadRequest deferredRead;

  int rerunCount;

  /** Returns the new inputs of each read of the current run. Any thread may call it. */
  volatile Supplier<List<List<Input>>> readBatches = List::of;

  /** The bytes of the result that count toward the {@link ResultBudget}. */
  int countedBytes;

  /** The stream whose outcome is awaited. */
  @Nullable WorkStream resultStream;

  long sentNanos;

  /** When the result first needed the shard's current leader; 0 if it never did. */
  long rerouteNanos;

  @Nullable Consumer<ReadResponse> readCallback;

  Task(
      LeaseBatch batch,
      Lease lease,
      WorkStream grantingStream,
      long receivedNanos,
      long timeoutNanos) {
    this.id = new Id(batch.getShard(), batch.getTerm(), lease.getCounter());
    this.lease = lease;
    this.grantingStream = grantingStream;
    this.receivedNanos = receivedNanos;
    this.timeoutNanos = timeoutNanos;
    this.queuedNanos = receivedNanos;
    this.inputs = new ArrayList<>(lease.getInputsList());
  }

  /** Does not change {@link #result}, which must not get the value of an aborted run. */
  Result.Builder createResult(ResultKind resultKind) {
    return Result.newBuilder()
        .setCounter(lease.getCounter())
        .setFactId(lease.getFactId())
        .setKind(resultKind);
  }

  void completeRead(ReadResponse response) {
    Consumer<ReadResponse> callback = readCallback;
    if (callback != null) {
      readCallback = null;
      callback.accept(response);
    }
  }

  void abortRead() {
    completeRead(ReadResponse.getDefaultInstance());
  }

  boolean hasTimedOut(long nowNanos) {
    long startNanos = runStartNanos;
    return startNanos != 0 && nowNanos - startNanos >= timeoutNanos;
  }

  boolean isUrgent() {
    return isPromoted || lease.getPriority() >= TaskQueue.HIGHEST_PRIORITY;
  }

  Attempt createAttempt(String function, Outcome outcome, long version, long outcomeNanos) {
    return new Attempt(
        lease.getKey(),
        function,
        grantingStream.getNode().getId(),
        id.shard(),
        id.term(),
        id.counter(),
        lease.getPriority(),
        kind,
        outcome,
        version,
        receivedNanos,
        computeStartNanos,
        computeEndNanos,
        sentNanos,
        outcomeNanos,
        attachment);
  }
}
