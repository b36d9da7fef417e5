package dev.factd.client.internal;

import com.google.common.primitives.Longs;
import dev.factd.protocol.GetRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Measures one node, and derives the share of its usual calls that it should get. I/O thread only.
 *
 * <p>A slow request proves nothing, because it may wait for a repair, an election or a hold. So a
 * node is measured by probes: evidence reads, which need a barrier and nothing else. Their latency
 * includes the network, the node's queues, and its distance from the root voters.
 */
public final class NodeHealth {
  static final GetRequest PROBE = GetRequest.getDefaultInstance();
  static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  // The bounds of the silence after which a node with outstanding requests is probed.
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long PROBE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** A node in use is measured after this many requests, which bounds the cost of measuring. */
  private static final int REQUESTS_PER_PROBE = 32;

  /** The same, while the node's responses show that it is not slow. */
  private static final int FAST_REQUESTS_PER_PROBE = 1024;

  // A slow start lasts 10 times the preceding fault, within these bounds. After an outage, a node
  // has a backlog, or code to compile. See journal/failover.md.
  private static final long MIN_SLOW_START_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long OUTAGE_SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A fault that recurs doubles the slow start up to this, so that calls do not flap. */
  private static final long MAX_SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final BooleanSupplier probeSender;
  private final Runnable changeListener;

  /** The latencies of the last probes. A node is slow only if all of them were. */
  private final long[] latencySamples = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};

  private long sampleCount;
  private boolean isResponsive = true;
  private boolean isSlow;
  private boolean isProbing;
  private long unresponsiveStartNanos;
  private long faultStartNanos;
  private long recoveryNanos;
  private long slowStartNanos;
  private long probeNanos;
  private long responseNanos;

  /** The first request since {@code responseNanos}; before that time if there is none. */
  private long requestNanos;

  private int unprobedRequestCount;
  private int uncheckedRequestCount;

  /** The lowest latency of a response since {@code uncheckedRequestCount} was 0. */
  private long fastestResponseNanos = Long.MAX_VALUE;

  private long roundTripNanos = TimeUnit.MILLISECONDS.toNanos(1);

  /** The lowest latency of a probe. It rises slowly, in case the route has become longer. */
  private long idleRoundTripNanos = Long.MAX_VALUE / 2;

  /**
   * @param probeSender returns whether it sent a probe, which ends in {@link #recordProbeResult}
   * @param changeListener runs when {@link #isResponsive} changes
   */
  NodeHealth(long nowNanos, BooleanSupplier probeSender, Runnable changeListener) {
    this.probeSender = probeSender;
    this.changeListener = changeListener;
    recoveryNanos = nowNanos;
    probeNanos = nowNanos - MIN_SILENCE_NANOS;
    responseNanos = probeNanos;
    requestNanos = probeNanos;
  }

  /** Returns whether the node completes barriers in its usual time. */
  public boolean isResponsive() {
    return isResponsive;
  }

  public boolean isUnresponsiveFor(long durationNanos, long nowNanos) {
    return !isResponsive && nowNanos - unresponsiveStartNanos >= durationNanos;
  }

  /** Returns the usual time of a request that needs only a barrier. */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the part of the round trip that is spent in queues. */
  public long getQueueingNanos() {
    return Math.max(0, roundTripNanos - idleRoundTripNanos);
  }

  /** Returns how long after a request or response {@link #checkProgress} has nothing to do. */
  public long getAllowedSilenceNanos() {
    return MIN_SILENCE_NANOS + roundTripNanos;
  }

  public void recordRequest(long nowNanos) {
    uncheckedRequestCount++;
    if (requestNanos - responseNanos <= 0) {
      requestNanos = nowNanos;
    }
  }

  /** Records a response that needed a barrier. {@code latencyNanos} bounds the round trip. */
  public void recordResponse(long nowNanos, long latencyNanos) {
    responseNanos = nowNanos;
    fastestResponseNanos = Math.min(fastestResponseNanos, latencyNanos);
    roundTripNanos += Math.min(0, latencyNanos - roundTripNanos) / 8;
    setState(nowNanos, true, isSlow);
  }

  /**
   * Call after each {@link #getCheckDelayNanos}, or more often, while a request sent at {@code
   * sentNanos} has no response.
   */
  public void checkProgress(long nowNanos, long sentNanos) {
    if (getRemainingSilenceNanos(nowNanos, sentNanos) >= 0) {
      return;
    }
    if (isProbing) {
      setState(nowNanos, false, isSlow);
    } else if (isResponsive) {
      sendProbe(nowNanos);
    }
  }

  /** Returns when {@link #checkProgress} is due, or 0 for an unresponsive node. */
  public long getCheckDelayNanos(long nowNanos, long sentNanos) {
    return isResponsive
        ? Math.min(getRemainingSilenceNanos(nowNanos, sentNanos), getAllowedSilenceNanos())
        : 0;
  }

  /** Returns the time until the node gets a probe, or until an outstanding probe is overdue. */
  private long getRemainingSilenceNanos(long nowNanos, long sentNanos) {
    if (isProbing) {
      return PROBE_MARGIN_NANOS
          + 2 * roundTripNanos
          - Math.min(nowNanos - responseNanos, nowNanos - probeNanos);
    }
    // The probes for a request that keeps waiting back off exponentially.
    return Longs.constrainToRange(
            responseNanos - requestNanos, MIN_SILENCE_NANOS, MAX_SILENCE_NANOS)
        + roundTripNanos
        - Longs.min(nowNanos - sentNanos, nowNanos - responseNanos, nowNanos - requestNanos);
  }

  /** Sends a probe, unless one is outstanding or was just sent. */
  public void sendProbe(long nowNanos) {
    if (!isProbing && nowNanos - probeNanos >= MIN_SILENCE_NANOS && probeSender.getAsBoolean()) {
      isProbing = true;
      probeNanos = nowNanos;
    }
  }

  void recordProbeResult(long nowNanos, boolean hasAnswered) {
    isProbing = false;
    if (hasAnswered) {
      responseNanos = nowNanos;
      long latencyNanos = nowNanos - probeNanos;
      latencySamples[(int) (sampleCount++ % latencySamples.length)] = latencyNanos;
      idleRoundTripNanos = Math.min(latencyNanos, idleRoundTripNanos + idleRoundTripNanos / 256);
      // The cap keeps one pause of the node from delaying the detection of the next.
      long cappedNanos = Math.min(latencyNanos, 2 * roundTripNanos + PROBE_MARGIN_NANOS);
      roundTripNanos += (cappedNanos - roundTripNanos) / 4;
    }
    setState(nowNanos, hasAnswered, isSlow);
  }

  /** A restarted node accepts connections before it can answer. */
  void recordReconnection(long nowNanos) {
    setState(nowNanos, false, isSlow);
    faultStartNanos = nowNanos - OUTAGE_SLOW_START_NANOS;
    slowStartNanos = 0;
    sendProbe(nowNanos);
  }

  /**
   * Probes the node if it has had enough requests since the last call that returned true. It takes
   * more of them while responses arrive within {@code fastNanos}.
   */
  boolean probeIfUsed(long nowNanos, long fastNanos) {
    if (uncheckedRequestCount < REQUESTS_PER_PROBE) {
      return false;
    }
    boolean isFast = fastestResponseNanos < fastNanos;
    unprobedRequestCount += uncheckedRequestCount;
    uncheckedRequestCount = 0;
    fastestResponseNanos = Long.MAX_VALUE;
    if (isFast && unprobedRequestCount < FAST_REQUESTS_PER_PROBE) {
      return false;
    }
    unprobedRequestCount = 0;
    sendProbe(nowNanos);
    return true;
  }

  /** Returns the lowest latency of the last probes, or {@code Long.MAX_VALUE} before the first. */
  long getLatencyNanos() {
    return Longs.min(latencySamples);
  }

  /** Returns whether further probes could change the node's share. */
  boolean needsSamples() {
    return isSlow || sampleCount < latencySamples.length;
  }

  /** Marks the node as slow if each of its last probes took longer than {@code limitNanos}. */
  void applyLatencyLimit(long nowNanos, long limitNanos) {
    setState(
        nowNanos,
        isResponsive,
        sampleCount >= latencySamples.length && getLatencyNanos() > limitNanos);
  }

  /** Returns the share of its usual calls that the node should get, from 0 to 1. */
  double getShare(long nowNanos) {
    if (!isResponsive || isSlow) {
      return 0;
    }
    long elapsedNanos = nowNanos - recoveryNanos;
    return slowStartNanos == 0 ? 1 : Math.min(1, (double) elapsedNanos / slowStartNanos);
  }

  private void setState(long nowNanos, boolean isNowResponsive, boolean isNowSlow) {
    boolean wasHealthy = isResponsive && !isSlow;
    boolean isHealthy = isNowResponsive && !isNowSlow;
    if (wasHealthy && !isHealthy) {
      faultStartNanos = nowNanos;
    } else if (isHealthy && !wasHealthy) {
      boolean isRecurring = faultStartNanos - recoveryNanos < slowStartNanos;
      slowStartNanos =
          Math.max(
              isRecurring ? Math.min(2 * slowStartNanos, MAX_SLOW_START_NANOS) : 0,
              Longs.constrainToRange(
                  10 * (nowNanos - faultStartNanos),
                  MIN_SLOW_START_NANOS,
                  OUTAGE_SLOW_START_NANOS));
      recoveryNanos = nowNanos;
    }
    isSlow = isNowSlow;
    if (isResponsive != isNowResponsive) {
      isResponsive = isNowResponsive;
      unresponsiveStartNanos = nowNanos;
      changeListener.run();
    }
  }
}
