package dev.factd.core.repair;

import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.worker.Offer;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.WorkResponse;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A granted lease. Its fencing token is the leader's term and {@code counter}. */
final class ActiveLease {
  /** A worker that reports starts loses a lease that it has not started within this time. */
  private static final long MAX_QUEUED_NANOS = TimeUnit.MINUTES.toNanos(5);

  final long counter;
  final Task task;
  final Offer offer;
  final long grantedNanos;
  final boolean isCrashSuspect;

  /** Whether the worker runs the function only after the leader has recorded the start. */
  final boolean needsStartConfirmation;

  /** Reads append to its inputs. */
  final Computation computation;

  /** The part of the worker's window that the lease takes. */
  double slots;

  long attachedBytes;

  /** What the inputs take on the leader's heap, and what the result is expected to take. */
  long heapBytes;

  @Nullable PendingRead pendingRead;

  /** The mean size of the inputs in the last read response, or 0. */
  long meanReadBytes;

  /** A sweep found an input superseded. The evidence table may no longer show that. */
  boolean isSuperseded;

  // The grant counts as the start if the worker reports none.
  private boolean hasStarted;
  private long startNanos;

  ActiveLease(long counter, Task task, Offer offer, long grantedNanos, Computation computation) {
    this.counter = counter;
    this.task = task;
    this.isCrashSuspect = task.isCrashSuspect();
    this.offer = offer;
    this.grantedNanos = grantedNanos;
    this.computation = computation;
    this.hasStarted = !offer.getSession().hello.getReportsStarts();
    this.startNanos = grantedNanos;
    this.needsStartConfirmation = !hasStarted && task.hasLostLease();
  }

  /** Starts the function's timeout. Later calls have no effect. */
  void recordStart(long now) {
    if (!hasStarted) {
      hasStarted = true;
      startNanos = now;
    }
  }

  boolean hasStarted() {
    return hasStarted;
  }

  /** A worker may die before it reports a start that needs no confirmation. */
  boolean mayHaveRun() {
    return hasStarted || !needsStartConfirmation;
  }

  boolean isExpired(long now) {
    return now - startNanos >= offer.getTimeoutNanos() + (hasStarted ? 0 : MAX_QUEUED_NANOS)
        || offer.getSession().isLeaseExpired(grantedNanos, now);
  }

  void addAttachedBytes(long byteCount) {
    attachedBytes += byteCount;
    offer.getWorker().addLeasedBytes(byteCount);
  }

  /** Adds everything that the result may depend on so far, with the inputs of the pending read. */
  void addResolvedInputsTo(ClosureBuilder closure) {
    computation.addTo(closure);
    if (pendingRead != null) {
      pendingRead.inputs.getInputs().addClosuresTo(closure);
    }
  }

  /** Ends the wait of the pending read, and returns its request if there is one. */
  @Nullable ReadRequest takePendingRead() {
    PendingRead read = pendingRead;
    if (read == null) {
      return null;
    }
    pendingRead = null;
    read.closeWait();
    return read.request;
  }

  /** Asks the worker to run this lease ahead of those that it has prefetched. */
  void sendPromotion(LeaderTerm term) {
    WorkResponse.Builder response = WorkResponse.newBuilder();
    response
        .addPromotionsBuilder()
        .setShard(term.shard())
        .setTerm(term.number())
        .setCounter(counter);
    offer.getSession().sink.sendResponse(response.build());
  }

  void refusePendingRead(Outcome cause) {
    ReadRequest request = takePendingRead();
    if (request != null) {
      offer.getSession().answerRead(request, cause);
    }
  }
}
