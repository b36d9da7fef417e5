package dev.factd.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/** One call and its future. The I/O thread and the deadline's timer race to finish it. */
abstract class Call<R> extends CompletableFuture<R> {
  static final int FINISHED = -1;

  @SuppressWarnings("rawtypes")
  private static final AtomicIntegerFieldUpdater<Call> STATE =
      AtomicIntegerFieldUpdater.newUpdater(Call.class, "state");

  /** False if the SDK already limits the rate of such calls, as for the chunks of a bulk call. */
  final boolean isSheddable;

  /** The index in its {@link Batch}. */
  int batchIndex;

  /** The locks that a change needs before it is sent. Set before the call is submitted. */
  KeyLocks.@Nullable LockSet locks;

  volatile @Nullable FactdException lastError;

  /** The attempts that have neither answered nor failed. I/O thread only. */
  int inFlightCount;

  /** {@link #FINISHED}, or the count of attempts that may have applied a change. */
  private volatile int state;

  Call(boolean isSheddable) {
    this.isSheddable = isSheddable;
  }

  final boolean isFinished() {
    return state == FINISHED;
  }

  final boolean mayBeApplied() {
    return state > 0;
  }

  /**
   * Call it before sending a change. Returns false if the call is finished, and must not be sent.
   */
  final boolean recordChangeSent() {
    return addToState(1) != FINISHED;
  }

  /** A node has confirmed that one attempt of the change was not applied. */
  final void recordChangeRefused() {
    addToState(-1);
  }

  final void releaseLocks() {
    if (locks != null) {
      locks.release();
    }
  }

  /** Returns the previous state. Unless that is {@link #FINISHED}, complete the future next. */
  final int markFinished() {
    return STATE.getAndSet(this, FINISHED);
  }

  private int addToState(int delta) {
    return STATE.updateAndGet(this, count -> count == FINISHED ? FINISHED : count + delta);
  }
}
