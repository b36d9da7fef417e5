package dev.factd.core.repair.policy;

/** What the {@link RepairPolicy} knows about the repair of one fact. */
public interface Repair {
  /** The highest {@link #getReadLevel}. */
  int MAX_READ_LEVEL = 7;

  /** Whether the repair waits for its turn. The policy drops every other repair that it holds. */
  boolean isQueued();

  /** Whether a lookup waits for the fact, or for one of its dependents. */
  boolean isAwaited();

  /** Whether the repair has had its turn before, or a repair that has had its turn needs it. */
  boolean isExpedited();

  /** Whether the repair of another fact has asked for this one. */
  boolean isRequested();

  /** Whether the fact is one of many that one change made stale. */
  boolean isInStorm();

  /** Returns the share of the repair's flow, relative to that of a single small change. */
  int getFlowWeight();

  /** Whether the inputs for which the repair waited have arrived, and it has not started since. */
  boolean hasReceivedInputs();

  /** Whether the last run failed, and no input has changed since. */
  boolean isRetry();

  /** Whether the key that made the fact stale changes repeatedly. */
  boolean isChurning();

  /** Repairs with the same flow id share one part of the slot time. */
  long getFlowId();

  /** Returns the logarithm of the fact's recent read count, or 0 if it was not read. */
  int getReadLevel();

  /** Returns the length of the longest chain of facts that ends with this one. */
  int getDepth();

  /** Returns the revision that made the fact stale. */
  long getStaleRevision();

  /** Returns a value that is the same on every shard for facts with the same first input fact. */
  byte getInputHashBucket();
}
