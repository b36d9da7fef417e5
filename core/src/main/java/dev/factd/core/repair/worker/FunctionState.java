package dev.factd.core.repair.worker;

import dev.factd.core.root.Deployment;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One version of a function at one shard leader: its workers and its compute time. */
public final class FunctionState {
  /** Assumed until a run has been measured. It is long, so that nothing is prefetched. */
  private static final long INITIAL_COMPUTE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Even a function that returns at once costs its leader about this much. */
  private static final long MIN_COMPUTE_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

  private static final int AVERAGED_SAMPLE_COUNT = 16;

  /** A new storm may be far slower than the last, so its first runs count as at least this long. */
  private static final long MIN_UNCONFIRMED_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int MAX_FAILED_COUNT_TO_TRY_ALL = 16;

  // Failed facts probe a worker this rarely, and take at most 1/300 of a slot's time for it.
  private static final long MIN_TRIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MIN_RUN_TIMES_PER_TRIAL = 300;

  private final String name;
  private final long hash;
  private final int version;
  final List<Offer> offers = new ArrayList<>();

  /** Whether it has had a worker or a stale fact since {@link FunctionTable} last checked. */
  boolean wasUsed = true;

  private @Nullable MoveCounter moveCounter;
  private long workerGroupId;
  private long meanComputeNanos = INITIAL_COMPUTE_NANOS;
  private long longestComputeNanos;
  private int sampleCount;
  private int resultBytes;
  private long leaseHeapBytes;
  // The samples since the function last had no stale fact.
  private long recentSampleCount;
  private int staleCount;
  private int failedCount;

  FunctionState(String name, int version) {
    this.name = name;
    this.hash = KeyHash.of(KeyHash.FUNCTION, name);
    this.version = version;
  }

  /** Call after {@link #offers} has changed. */
  void refreshWorkers() {
    wasUsed = true;
    workerGroupId =
        offers.stream().mapToLong(offer -> offer.getSession().functionsHash).distinct().sum();
  }

  public Deployment getDeployment(EvidenceTable evidence) {
    return evidence.getDeployment(hash, name);
  }

  /** Returns the counter of the unfinished rollout of this version, or null if there is none. */
  public @Nullable MoveCounter findMoveCounter(EvidenceTable evidence) {
    Deployment deployment = getDeployment(evidence);
    if (deployment.getRolloutRevision() == 0 || deployment.getNextVersion() != version) {
      moveCounter = null;
    } else if (moveCounter == null
        || moveCounter.rolloutRevision != deployment.getRolloutRevision()) {
      moveCounter = new MoveCounter(deployment.getRolloutRevision());
    }
    return moveCounter;
  }

  public String getName() {
    return name;
  }

  public long getHash() {
    return hash;
  }

  public int getVersion() {
    return version;
  }

  /** Follows larger results at once, and smaller ones slowly. */
  public void recordResultSize(int valueBytes) {
    resultBytes = Math.max(valueBytes, resultBytes - resultBytes / AVERAGED_SAMPLE_COUNT);
  }

  public int getResultBytes() {
    return resultBytes;
  }

  /** Returns the bytes of the leader's heap that the function's leases take. */
  public long getLeaseHeapBytes() {
    return leaseHeapBytes;
  }

  public void addLeaseHeapBytes(long delta) {
    leaseHeapBytes += delta;
  }

  public int getWorkerCount() {
    return offers.size();
  }

  public boolean areAllWorkersStalled() {
    return !offers.isEmpty() && offers.stream().allMatch(offer -> offer.getWorker().isStalled());
  }

  /** Returns -1 if there is no such offer. An index changes when an earlier worker leaves. */
  public int findOfferIndex(@Nullable Offer offer) {
    return offers.indexOf(offer);
  }

  public @Nullable Offer findOffer(int index) {
    return index >= 0 && index < offers.size() ? offers.get(index) : null;
  }

  boolean hasHealthyOffer() {
    return offers.stream().anyMatch(Offer::isHealthy);
  }

  /**
   * Whether a fact that has had {@code attemptCount} attempts should try another worker without a
   * longer delay. If many facts fail on all workers, the workers are probably not the cause.
   */
  public boolean shouldTryNextWorker(int attemptCount) {
    return attemptCount < offers.size()
        && (failedCount <= MAX_FAILED_COUNT_TO_TRY_ALL || hasHealthyOffer());
  }

  /**
   * Returns an offer whose health is unknown because it has had no recent lease, or null. The
   * caller's failed fact should run there next, and no other is given that offer.
   */
  public @Nullable Offer takeUntriedOffer(long now) {
    long sinceNanos =
        now - Math.max(MIN_TRIAL_INTERVAL_NANOS, MIN_RUN_TIMES_PER_TRIAL * meanComputeNanos);
    for (Offer offer : offers) {
      if (!offer.hasTrialSince(sinceNanos) && offer.getWorker().acceptsLease()) {
        offer.recordTrial(now);
        return offer;
      }
    }
    return null;
  }

  /** Functions with the same id run on the same workers, and so compete for the same slots. */
  public long getWorkerGroupId() {
    return workerGroupId;
  }

  public long getMeanComputeNanos() {
    return meanComputeNanos;
  }

  /** Returns the time of the slowest run that has returned in this term. */
  long getLongestComputeNanos() {
    return longestComputeNanos;
  }

  /** Returns the compute time by which the prefetch is sized. */
  long getPrefetchComputeNanos() {
    return Math.max(
        meanComputeNanos, recentSampleCount < AVERAGED_SAMPLE_COUNT ? MIN_UNCONFIRMED_NANOS : 0);
  }

  /** Whether any run has returned in this term. */
  public boolean hasReturned() {
    return sampleCount > 0;
  }

  public void recordComputeTime(long computeNanos) {
    sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
    recentSampleCount++;
    longestComputeNanos = Math.max(longestComputeNanos, computeNanos);
    meanComputeNanos +=
        (Math.max(computeNanos, MIN_COMPUTE_NANOS) - meanComputeNanos) / sampleCount;
  }

  /** A worker that fails at once must not make the function look fast. */
  public void recordFailedRunTime(long computeNanos) {
    recordComputeTime(
        Math.max(computeNanos, hasReturned() ? meanComputeNanos : MIN_UNCONFIRMED_NANOS));
  }

  public int getStaleCount() {
    return staleCount;
  }

  public void addStaleCount(int delta) {
    staleCount += delta;
    if (staleCount == 0) {
      recentSampleCount = 0;
      wasUsed = true;
    }
  }

  public int getFailedCount() {
    return failedCount;
  }

  public void addFailedCount(int delta) {
    failedCount += delta;
  }

  boolean isUnused() {
    return staleCount == 0 && offers.isEmpty();
  }
}
