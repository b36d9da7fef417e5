package dev.factd.core.repair;

import dev.factd.core.fact.ClosureView;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordView;
import dev.factd.core.repair.worker.ResultList;
import dev.factd.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a result becomes the fact's next version, and changes nothing. The caller runs it
 * on the shard loop after a barrier and a leadership check, and logs an accepted commit in the same
 * step.
 */
final class CommitRule {
  private CommitRule() {}

  /**
   * Checks the fencing token of any kind of result.
   *
   * @param lease the unended lease that has the result's token, or null
   * @param nowNanos the granting leader's monotonic time, read after the barrier
   */
  static Outcome validateToken(@Nullable ActiveLease lease, ResultList result, long nowNanos) {
    if (lease == null) {
      return Outcome.OUTCOME_TOKEN_SUPERSEDED;
    }
    // The report of the run's start may have been delayed, or overtaken by this result.
    boolean hasTimedOut =
        lease.offer.getSession().hello.getReportsStarts()
            && result.getComputeMicros() >= lease.offer.getTimeoutNanos() / 1000;
    if (hasTimedOut || lease.isExpired(nowNanos)) {
      return Outcome.OUTCOME_LEASE_EXPIRED;
    }
    return lease.task.hash == result.getFactId()
        ? Outcome.OUTCOME_ACCEPTED
        : Outcome.OUTCOME_TOKEN_SUPERSEDED;
  }

  /**
   * Checks a commit whose token is valid, or that needs none because no function has run.
   *
   * @param latest the fact's record, including a write that has not applied
   * @param changedKeyHint the key that has probably made {@code latest} stale
   * @param closure the commit's closure, which was current at the evidence {@code changeCount}
   * @param isSwept whether a sweep has found the closure superseded
   */
  static Outcome validateCommit(
      RecordView latest,
      long changedKeyHint,
      ClosureView closure,
      long changeCount,
      boolean isSwept,
      FactStore store) {
    // Invariant: at most one commit for each evidence version set.
    if (store.isCurrent(latest, changedKeyHint)) {
      return Outcome.OUTCOME_FACT_CURRENT;
    }
    if (isSwept || !store.getSegments().isCurrent(closure, changeCount)) {
      return Outcome.OUTCOME_EVIDENCE_SUPERSEDED;
    }
    return Outcome.OUTCOME_ACCEPTED;
  }
}
