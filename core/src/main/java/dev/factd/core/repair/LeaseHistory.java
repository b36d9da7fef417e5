package dev.factd.core.repair;

/** What the leases and waits of one task have shown. It outlasts a change of the inputs. */
final class LeaseHistory {

  /** The changes that have superseded a run, or the inputs for which the task waited. */
  int missCount;

  long firstMissNanos;

  /** One of the misses has cost a run or a whole wait. */
  boolean hasLostWork;

  /** The changes of the closure since {@link #burstStartNanos}. */
  int burstChangeCount;

  long burstStartNanos;

  /** Holding the writes to the task's closure did not let it commit. */
  boolean hasFailedProtection;

  long protectionEndNanos;

  /** The task has missed again after its protection failed. */
  boolean isTooSlow;

  /** Leases that were taken from a silent worker before they expired. */
  int takeoverCount;

  /** A lease has expired, or its stream has ended. */
  boolean hasLostLease;

  /**
   * The attempts, each on other input versions, that have lost a started run since one returned.
   */
  int crashedAttemptCount;

  /** The updates of inputs that reported a failure or an undefined fact for too old a revision. */
  int unconfirmedCauseCount;

  /** The number of the last such update. */
  long unconfirmedUpdateNumber;

  /** The next such update counts only if its origin revision is at least this. 0 until set. */
  long minOriginRevision;

  /** The inputs that were missing at the start of the last partial wait. */
  int missingInputCount = Integer.MAX_VALUE;

  /**
   * Whether they were fewer than at the wait before. Otherwise the wait counts toward the limit,
   * since new copies of inputs may evict those that earlier waits have received.
   */
  boolean hasFewerMissingInputs;

  /** The undefined input for which the task was last queued, since a run may define it. */
  long retriedInputHash;

  /** That input, once a run has ended with a read that did not define it. */
  long undefinedInputHash;

  /** Reads that were parked because no input arrived. */
  int readTimeoutCount;

  /** The first missing input of the last parked run whose closure did not fit in memory. */
  long unadmittedInputHash;

  /** Consecutive such runs that lacked that same input. */
  int unadmittedRunCount;

  /** The time of the last run whose result was superseded, or 0 once it has deferred a run. */
  long supersededRunNanos;

  /** Leases that were ended when an input changed, since the last rejected result. */
  int preemptionCount;

  /** The counter of the preempted lease whose function may still hold a slot, or 0. */
  long preemptedCounter;

  private boolean isPinned;
  private long pinEndNanos;

  void clearMisses() {
    missCount = 0;
    hasLostWork = false;
    isTooSlow = false;
  }

  /** Keeps the task in the window until {@code endNanos}. */
  void pinUntil(long endNanos) {
    isPinned = true;
    pinEndNanos = endNanos;
  }

  boolean isPinned(long now) {
    return isPinned && now - pinEndNanos < 0;
  }
}
