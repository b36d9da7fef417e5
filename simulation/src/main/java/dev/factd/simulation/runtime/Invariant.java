package dev.factd.simulation.runtime;

import java.util.function.Supplier;

/** The properties that a simulation checks. Each prefix names a promise or a design rule. */
public enum Invariant {
  /** A read reflects every acknowledged write, and no committed log entry is ever replaced. */
  P1_ACKNOWLEDGED_WRITE_SURVIVES,
  /** A VALID version is current at every revision that any client knew when the lookup began. */
  P2_VALID_IS_CURRENT,
  /** A committed value equals its full recomputation, and its inputs were current. */
  P3_COMMIT_USES_CURRENT_EVIDENCE,
  /** A lease that had expired or been superseded before its result arrived commits nothing. */
  P3_COMMIT_HOLDS_LEASE,
  /** Between two commits of a fact, its closure changed. */
  P3_ONE_COMMIT_PER_VERSION_SET,
  /** An outdated commit does not appear after a lookup that saw the older version. */
  P3_NO_LATE_COMMIT,
  /** Every commit has a notice, and every matching subscription receives it. */
  P4_NOTICE_IS_DELIVERED,
  /** A lookup returns at least the newest version that any client knew when it began. */
  P4_REREAD_IS_MONOTONIC,
  /** A node that cannot reach a majority of root voters serves no write, lease or VALID result. */
  P5_MINORITY_REFUSES,
  /** A restarted node returns no VALID result before its root replica has caught up. */
  P6_RECOVERING_NODE_REFUSES,
  /** A retried write has one outcome, is applied once, and is never applied over a later write. */
  RULE_10_RETRY_APPLIES_ONCE,
  /** A compare-and-set is applied if and only if its condition holds. */
  CONDITION_IS_EVALUATED,
  /** A staged write is refused if a part is missing, and only if one may be. */
  STAGE_IS_ATOMIC,
  /** A record expires only after the time to live of its last put. */
  RECORD_EXPIRES_AFTER_TTL,
  /** A rollout moves facts only forward, up to its percentage, and never while it is paused. */
  ROLLOUT_FOLLOWS_REQUESTS,
  /** A rollout reaches its target only once the moved facts and their dependents are repaired. */
  ROLLOUT_COVERS_DEPENDENTS,
  /** A stale value has been outdated for at most its age, and a withdrawn one has no age. */
  STALE_AGE_IS_UPPER_BOUND,
  /** STALE and NOT_FOUND have a cause, and a version that was STALE is never VALID again. */
  STATUS_IS_JUSTIFIED,
  /** Every VALID result of a consistent lookup is current at the revision that it returns. */
  LOOKUP_IS_CONSISTENT,
  /** Explain returns the inputs and the transitive evidence of the full recomputation. */
  EXPLAIN_MATCHES_COMMIT,
  /** A wait is done only when each dependent has a newer commit, or is counted as FAILED. */
  WAIT_COVERS_DEPENDENTS,
  /** A listing has every fact that matched throughout, and no fact that does not match. */
  LISTING_MATCHES_FACTS,
  /**
   * A recovery or restore keeps or loses each write as a whole, VALID values follow from those it
   * keeps, and no superseded value gets a higher version.
   */
  RECOVERED_STATE_IS_CONSISTENT,
  /**
   * After a recovery or restore, new revisions, fact versions and fencing tokens exceed all earlier
   * ones.
   */
  RECOVERY_REUSES_NO_NUMBER,
  /** A well-formed request gets exactly one answer in bounded time, and no permanent error. */
  REQUEST_IS_ANSWERED,
  /** No task of a loop takes more steps through tables and closures than its budget. */
  TASK_IS_SHORT,
  /** After faults stop, every fact reaches its recomputed state and all backlogs drain. */
  CLUSTER_CONVERGES;

  /** Throws {@link Violation} unless {@code condition} holds. */
  public void check(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw createViolation(detail.get());
    }
  }

  /** Throws {@link Stall} unless {@code condition} holds at the end of a timeout. */
  public void checkProgress(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw createStall(detail.get());
    }
  }

  public Violation createViolation(String detail) {
    return new Violation(this, detail);
  }

  public Stall createStall(String detail) {
    return new Stall(this, detail);
  }

  /** An invariant does not hold. The message starts with its name. */
  public static class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private Violation(Invariant invariant, String detail) {
      super(invariant + ": " + detail.replaceAll("\\s+", " "));
    }
  }

  /** A violation of liveness: an expected event has not occurred within its timeout. */
  public static final class Stall extends Violation {
    private static final long serialVersionUID = 1;

    private Stall(Invariant invariant, String detail) {
      super(invariant, detail);
    }
  }
}
