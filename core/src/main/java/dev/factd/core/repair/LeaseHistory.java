package dev.factd.core.repair;

/** The leases of one task that ended through no fault of its function. */
final class LeaseHistory {
  /** Results that were rejected because an input had changed. */
  int supersededCount;

  /** The shortest compute time of those results, which a pause of one worker cannot inflate. */
  long supersededComputeNanos = Long.MAX_VALUE;

  /** Leases that were taken from a silent worker before they expired. */
  int takeoverCount;

  /** Reads that were parked because no input arrived. */
  int readTimeoutCount;

  /** Leases that were ended when an input changed, since the last rejected result. */
  int preemptionCount;

  /** The counter of the preempted lease whose function may still hold a slot, or 0. */
  long preemptedCounter;
}
