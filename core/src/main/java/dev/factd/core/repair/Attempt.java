package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.InputRef;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.worker.Offer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the last unsuccessful run of a task read. Its outcome holds until the closure changes. */
final class Attempt {
  Closure closure;

  /** The inputs that the run asked for at once, of which one was not VALID. */
  List<InputRef> requestedInputs = List.of();

  /** The hashes of the facts among them. */
  LongSet requiredInputs = LongSets.EMPTY_SET;

  // InputMerger writes this group of fields.
  LongSet validInputs = LongSets.EMPTY_SET;
  Closure validInputClosure = Closure.EMPTY;
  boolean hasMergedInputs;

  /** The task's own superseded reads have returned around a cycle, so it does not pass them on. */
  boolean withholdsInheritedReads;

  /** What the task has inherited comes from the log, and its input has not reported since. */
  boolean isRestored;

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

  /** The worker that the next retry probes, whatever its health. */
  @Nullable Offer untriedOffer;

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

  void setRequestedInputs(List<InputRef> inputs) {
    requestedInputs = inputs;
    requiredInputs =
        inputs.isEmpty()
            ? LongSets.EMPTY_SET
            : LongOpenHashSet.toSet(
                inputs.stream().filter(InputRef::isFact).mapToLong(InputRef::getHash));
    validInputs = LongSets.EMPTY_SET;
    validInputClosure = Closure.EMPTY;
    withholdsInheritedReads = false;
    isRestored = false;
  }
}
