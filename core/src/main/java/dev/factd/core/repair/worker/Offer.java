package dev.factd.core.repair.worker;

import dev.factd.protocol.FunctionOffer;
import java.util.concurrent.TimeUnit;

/**
 * One worker's offer of one function version. It is ejected if it keeps failing where another
 * worker succeeds, and is then probed with one lease at a time until a run succeeds.
 */
public final class Offer {
  private static final int DEFAULT_TIMEOUT_MILLIS = 300_000;
  private static final int FAILURES_BEFORE_EJECTION = 3;
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final WorkerLink worker;
  private final int index;
  private final FunctionOffer announcement;
  final FunctionState function;
  private int consecutiveFailureCount;
  private boolean isEjected;
  private long probeNanos;
  // The last lease, or the last selection for a failed fact's probe.
  private long trialNanos;
  private boolean hasTrial;

  Offer(WorkerLink worker, FunctionState function, int index) {
    this.worker = worker;
    this.function = function;
    this.index = index;
    this.announcement = worker.session.hello.getFunctions(index);
  }

  public WorkerLink getWorker() {
    return worker;
  }

  public WorkerSession getSession() {
    return worker.session;
  }

  /** Returns the index in the worker's hello. */
  public int getIndex() {
    return index;
  }

  public long getTimeoutNanos() {
    return WorkerSession.toNanos(announcement.getTimeoutMs(), DEFAULT_TIMEOUT_MILLIS);
  }

  boolean isUsable(long now) {
    return !isEjected || now - probeNanos >= 0;
  }

  /** Whether a run here is likely to succeed if its fact can. */
  boolean isHealthy() {
    return !worker.isSilent && consecutiveFailureCount < FAILURES_BEFORE_EJECTION;
  }

  void postponeProbe(long now) {
    probeNanos = now + PROBE_INTERVAL_NANOS;
  }

  void recordTrial(long now) {
    hasTrial = true;
    trialNanos = now;
  }

  boolean hasTrialSince(long nanos) {
    return hasTrial && trialNanos - nanos > 0;
  }

  public void recordFailure() {
    consecutiveFailureCount++;
  }

  public void resetFailures() {
    consecutiveFailureCount = 0;
    isEjected = false;
  }

  /** Another worker has computed a fact from the inputs with which this one failed. */
  public void recordSuccessElsewhere(long now) {
    if (consecutiveFailureCount >= FAILURES_BEFORE_EJECTION) {
      isEjected = true;
      postponeProbe(now);
    }
  }
}
