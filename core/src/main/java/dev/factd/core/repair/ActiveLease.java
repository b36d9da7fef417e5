package dev.factd.core.repair;

import dev.factd.core.repair.input.Computation;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.worker.Offer;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A granted lease. Its fencing token is the leader's term and {@code counter}. */
final class ActiveLease {
  /** A read that waits for the leaders of its input facts to answer. */
  record PendingRead(ReadRequest request, InputWait inputs, long startNanos) {}

  final long counter;
  final Task task;
  final Offer offer;
  final long grantedNanos;
  final boolean isCrashSuspect;

  /** Reads append to its inputs. */
  final Computation computation;

  /** The part of the worker's window that the lease takes. */
  double slots;

  long attachedBytes;
  @Nullable PendingRead pendingRead;

  /** A sweep found an input superseded. The evidence table may no longer show that. */
  boolean isSuperseded;

  ActiveLease(long counter, Task task, Offer offer, long grantedNanos, Computation computation) {
    this.counter = counter;
    this.task = task;
    this.isCrashSuspect = task.isCrashSuspect();
    this.offer = offer;
    this.grantedNanos = grantedNanos;
    this.computation = computation;
  }

  boolean isExpired(long now) {
    return now - grantedNanos >= offer.getTimeoutNanos()
        || offer.getSession().isLeaseExpired(grantedNanos, now);
  }

  void addAttachedBytes(long byteCount) {
    attachedBytes += byteCount;
    offer.getWorker().addLeasedBytes(byteCount);
  }

  /** Ends the wait of the pending read, and returns its request if there is one. */
  @Nullable ReadRequest takePendingRead() {
    PendingRead read = pendingRead;
    if (read == null) {
      return null;
    }
    pendingRead = null;
    read.inputs().close();
    return read.request();
  }

  void refusePendingRead(Outcome cause) {
    ReadRequest request = takePendingRead();
    if (request != null) {
      offer.getSession().answerRead(request, cause, List.of());
    }
  }
}
