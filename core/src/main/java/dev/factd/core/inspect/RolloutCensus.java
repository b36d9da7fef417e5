package dev.factd.core.inspect;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.root.Deployment;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RolloutEffects;
import dev.factd.core.wire.RunOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one rollout has done to the facts of a shard. A fact is unrepaired from its move, or
 * that of a fact on which it {@link DependencyMatcher depends}, until it has a commit that reflects
 * that. It has newly failed if its value was withdrawn after {@code acceptedVersion}. Both follow
 * from the records, so a new leader counts the same. Passes over the stale facts run in bounded
 * steps on the shard loop. See journal/bugs/rollout-completes-without-repairs.md.
 */
final class RolloutCensus {
  private static final int STEP_SIZE = 1024;

  // With more stale facts than this, a pass scans the table instead of copying their hashes.
  private static final int MAX_COPIED_COUNT = 1 << 16;
  private static final long NO_CURSOR = -1;

  // The time between two passes is at least this multiple of the time that the first one took.
  private static final int PASS_INTERVAL_FACTOR = 10;
  private static final long MIN_CANDIDATE_NANOS = 1_000;

  private final LeaderTerm term;
  private final RepairView repairs;
  private final String function;
  private final long functionHash;
  private final long acceptedVersion;
  private @Nullable Pass lastPass;
  private boolean isRunning;
  private long nextPassNanos;

  RolloutCensus(LeaderTerm term, RepairView repairs, String function, long acceptedVersion) {
    this.term = term;
    this.repairs = repairs;
    this.function = function;
    this.functionHash = KeyHash.of(KeyHash.FUNCTION, function);
    this.acceptedVersion = acceptedVersion;
    nextPassNanos = term.loop().getNanoTime();
  }

  /**
   * Starts a pass if one is due, and returns the result of the last one that has ended. With {@code
   * isAtTarget}, a pass ends only when the commits that it counts as repairs have applied.
   */
  @Nullable RolloutEffects pollEffects(Deployment deployment, boolean isAtTarget) {
    if (!isRunning
        && term.loop().getNanoTime() - nextPassNanos >= 0
        && repairs.hasProcessedRevision(deployment.getRevision())) {
      isRunning = true;
      new Pass(deployment, isAtTarget).runStep();
    }
    return lastPass == null ? null : lastPass.effects.build();
  }

  /** Visits each fact that was stale at its start. */
  private final class Pass {
    final Deployment deployment;
    final boolean isAtTarget;
    final RolloutEffects.Builder effects = RolloutEffects.newBuilder();
    final StepBudget budget = new StepBudget();
    final DependencyMatcher dependentMatcher;
    final DependencyMatcher unrepairedMatcher;
    final LongArrayList uncheckedHashes;
    final LongSet unrepairedHashes = new LongOpenHashSet();

    /**
     * The unrepaired facts of the last pass, if no bucket has moved since. Otherwise new facts, and
     * the repeated runs of facts that have failed, could keep the rollout from ending.
     */
    @Nullable LongSet candidateHashes;

    long scanCursor;
    long costNanos;

    Pass(Deployment deployment, boolean isAtTarget) {
      this.deployment = deployment;
      this.isAtTarget = isAtTarget;
      effects
          .setCheckedBucketCount(deployment.getMovedBucketCount())
          .setAcceptedVersion(acceptedVersion);
      if (lastPass != null
          && lastPass.deployment.getRevision() == deployment.getRevision()
          && lastPass.unrepairedHashes.size() <= MAX_COPIED_COUNT) {
        candidateHashes = lastPass.unrepairedHashes;
      }
      dependentMatcher = createMatcher((hash, _) -> isMovedEntry(hash));
      unrepairedMatcher =
          createMatcher(
              (hash, version) ->
                  isMovedEntry(hash)
                      && Closure.decodeVersion(version)
                          < deployment.getRevision(
                              FunctionBuckets.getEntryBucket(functionHash, hash)));
      boolean scansTable = repairs.getRepairCount() > MAX_COPIED_COUNT;
      uncheckedHashes = scansTable ? new LongArrayList() : repairs.copyRepairHashes();
      scanCursor = scansTable ? 0 : NO_CURSOR;
    }

    DependencyMatcher createMatcher(ClosureMatcher.EntryPredicate commitPredicate) {
      return new DependencyMatcher(
          term.store().getSegments(), repairs, this::isMovedEntry, commitPredicate, null, budget);
    }

    /** An entry that names no bucket moves with the first one. */
    boolean isMovedEntry(long hash) {
      return FunctionBuckets.removeBucket(hash) == FunctionBuckets.removeBucket(functionHash)
          && Math.max(0, FunctionBuckets.getEntryBucket(functionHash, hash))
              < deployment.getMovedBucketCount();
    }

    void runStep() {
      long startNanos = term.loop().getNanoTime();
      if (uncheckedHashes.isEmpty() && scanCursor != NO_CURSOR) {
        long cursor = term.store().getTable().collectPage(scanCursor, STEP_SIZE, uncheckedHashes);
        scanCursor = cursor == 0 ? NO_CURSOR : cursor;
      }
      budget.startStep();
      int count = 0;
      for (; count < STEP_SIZE && !uncheckedHashes.isEmpty() && !budget.isExhausted(); count++) {
        if (tryCheckFact(uncheckedHashes.topLong())) {
          uncheckedHashes.popLong();
        }
      }
      costNanos += Math.max(count * MIN_CANDIDATE_NANOS, term.loop().getNanoTime() - startNanos);
      if (!uncheckedHashes.isEmpty() || scanCursor != NO_CURSOR) {
        term.loop().execute(this::runStep);
      } else if (isAtTarget) {
        term.log().addCallback(this::finishPass, () -> {});
      } else {
        finishPass();
      }
    }

    void finishPass() {
      uncheckedHashes.trim();
      candidateHashes = null;
      lastPass = this;
      isRunning = false;
      nextPassNanos = term.loop().getNanoTime() + PASS_INTERVAL_FACTOR * costNanos;
    }

    /** Returns false, and counts nothing, if the search of a closure needs another step. */
    boolean tryCheckFact(long hash) {
      RepairView.Repair repair = repairs.findRepair(hash);
      FactRecord record = repair == null ? null : term.log().getLatest(hash);
      if (repair == null || record == null) {
        return true;
      }
      boolean isMoved = false;
      boolean lacksFirstValue = false;
      if (record.getFunction().equals(function)) {
        int bucket = FunctionBuckets.getBucket(hash);
        isMoved = bucket < deployment.getMovedBucketCount();
        lacksFirstValue = isMoved && record.getValidatedRevision() < deployment.getRevision(bucket);
      }
      // After a recovery or restore, each failure is withdrawn again, also one without a commit.
      if (record.isCommitted()
          && record.isWithdrawn()
          && record.getFirstWithdrawalVersion() > acceptedVersion) {
        if (!tryCountFailure(record, isMoved)) {
          return false;
        }
      } else if (!record.hasValue()) {
        checkFactWithoutValue(record, repair, lacksFirstValue);
      } else if (isCandidate(hash)) {
        Dependence dependence =
            lacksFirstValue
                ? Dependence.DEPENDENT
                : record.getValidatedRevision() >= deployment.getRevision()
                    ? Dependence.INDEPENDENT
                    : unrepairedMatcher.matchFact(record);
        if (dependence == Dependence.UNFINISHED) {
          return false;
        }
        // As in a wait, a fact of unknown dependence counts until it is blocked.
        if (dependence == Dependence.DEPENDENT
            || (dependence == Dependence.UNKNOWN && !isBlocked(repair))) {
          countUnrepairedFact(hash, repair, lacksFirstValue);
        }
      }
      effects.setUncommittedCount(effects.getUncommittedCount() + (lacksFirstValue ? 1 : 0));
      return true;
    }

    boolean tryCountFailure(FactRecord record, boolean isMoved) {
      if (isMoved) {
        effects.setFailedCount(effects.getFailedCount() + 1);
      } else if (deployment.getMovedBucketCount() > 0) {
        Dependence dependence = dependentMatcher.matchFact(record);
        if (dependence == Dependence.UNFINISHED) {
          return false;
        }
        if (dependence.compareTo(Dependence.UNKNOWN) >= 0) {
          effects.setFailedDependentCount(effects.getFailedDependentCount() + 1);
        }
      }
      return true;
    }

    /** The rollout has not taken its value, so only a fact of the function counts. */
    void checkFactWithoutValue(
        FactRecord record, RepairView.Repair repair, boolean lacksFirstValue) {
      if (repair.failure() != null || !record.getFunction().equals(function)) {
        return;
      }
      RunOutcome outcome = RunOutcomes.getOutcome(record);
      if (outcome.getUndefinedFactHash() != 0) {
        effects.setUndefinedInputCount(effects.getUndefinedInputCount() + 1);
        effects.setMovedUndefinedInputCount(
            effects.getMovedUndefinedInputCount() + (lacksFirstValue ? 1 : 0));
        if (RunOutcomes.hasCurrentRun(outcome, term.store().getSegments())) {
          return;
        }
      }
      if (lacksFirstValue && isCandidate(record.getHash())) {
        countUnrepairedFact(record.getHash(), repair, true);
      }
    }

    boolean isCandidate(long hash) {
      return candidateHashes == null || candidateHashes.contains(hash);
    }

    void countUnrepairedFact(long hash, RepairView.Repair repair, boolean isMoved) {
      if (unrepairedHashes.size() <= MAX_COPIED_COUNT) {
        unrepairedHashes.add(hash);
      }
      if (!isBlocked(repair)) {
        effects.setRunningCount(effects.getRunningCount() + (isMoved ? 1 : 0));
        effects.setRunningDependentCount(effects.getRunningDependentCount() + (isMoved ? 0 : 1));
        return;
      }
      effects.setBlockedCount(effects.getBlockedCount() + (isMoved ? 1 : 0));
      effects.setBlockedDependentCount(effects.getBlockedDependentCount() + (isMoved ? 0 : 1));
      if (!effects.getBlockedStatesList().contains(repair.state())) {
        effects.addBlockedStates(repair.state());
      }
    }
  }

  private static boolean isBlocked(RepairView.Repair repair) {
    return switch (repair.state()) {
      case REPAIR_STATE_QUEUED, REPAIR_STATE_LEASED -> false;
      case REPAIR_STATE_WAITING_FOR_INPUT -> repair.isFailedOrBlocked();
      default -> true;
    };
  }
}
