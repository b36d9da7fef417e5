package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.worker.Offer;
import dev.factd.core.wire.ReadKeys;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import org.jspecify.annotations.Nullable;

/** What the last unsuccessful run of a task read. Its outcome holds until the closure changes. */
final class Attempt {
  Closure closure;

  /** The keys of {@link #closure} that need postings, because the fact's commit lacks them. */
  Closure indexedClosure = Closure.EMPTY;

  /** Input facts that the run asked for while they were not VALID. */
  LongSet requiredInputs = LongSets.EMPTY_SET;

  /** Whether the run asked for several inputs at once, of which only one blocks it at a time. */
  boolean isBatchRead;

  /**
   * The keys of {@link #closure}, the inputs of that read and the keys of the VALID ones, without
   * their versions, or null while they are unknown. BlockedBatches writes it.
   */
  @Nullable Closure batchKeys;

  /** The keys of the other inputs of that read. Empty while {@link #batchKeys} is null. */
  ReadKeys blockedBatchKeys = ReadKeys.getDefaultInstance();

  /** The inputs were left out of {@link #closure} for lack of memory. */
  boolean areInputsOmitted;

  /** The task limit has admitted a wait of the task with this attempt. TaskLimiter writes it. */
  boolean hasWaited;

  /** The runs that failed or lost their lease. */
  int count;

  /** The failed runs that have doubled the delay of the next retry. */
  int backoffCount;

  /** The leases that expired, or whose stream ended, and whose function may have run. */
  int lostLeaseCount;

  /** Those of the lost leases whose function is known to have started. */
  int lostRunCount;

  @Nullable String failure;

  /** The worker that last failed the run or lost the lease. */
  @Nullable Offer failedOffer;

  /** Set while the task's cycle probes return. */
  @Nullable String cycleFailure;

  /** The last {@link #cycleFailure} that ended because the input had stopped failing. */
  @Nullable String revokedCycleFailure;

  int unansweredProbeCount;

  /** The cycle's failure has come back to this task through its input. */
  boolean hasCycleFailureReturned;

  /** The hash of an undefined fact that is a required input, or that one needs, or else 0. */
  long undefinedFactHash;

  /** A cause from before this revision says nothing about the run, or precedes the last commit. */
  long firstRevision;

  /** The input from which the task inherits its failure or its undefined fact. */
  @Nullable RequestedInput causeInput;

  /** A revision at which {@link #closure} was current and that input had its status, or 0. */
  long causeRevision;

  Attempt(Closure closure) {
    this.closure = closure;
  }
}
