package dev.factd.client.internal;

import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import java.util.concurrent.TimeUnit;

/**
 * Detects a paused or partitioned node. I/O thread only.
 *
 * <p>A slow request proves nothing, because it may wait for a repair, an election or a hold. So a
 * silent node gets a probe: an evidence read, which needs a barrier and nothing else.
 */
public final class NodeHealth {
  private static final GetRequest PROBE = GetRequest.newBuilder().addKeys("factd.probe").build();
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long PROBE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After an outage a node has a backlog, or code to compile. See journal/failover.md. */
  private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shorter stall is followed by no slow start. */
  private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Cluster cluster;
  private final NodeConnection node;
  private boolean isResponsive = true;
  private long changeNanos;

  /** The node has completed no barrier for this client since it was reconnected. */
  private boolean mayBeStarting;

  private long slowStartEndNanos = System.nanoTime();
  private boolean isProbing;
  private long probeNanos = System.nanoTime() - SILENCE_NANOS;
  private long responseNanos = probeNanos;
  private long roundTripNanos = TimeUnit.MILLISECONDS.toNanos(1);

  NodeHealth(Cluster cluster, NodeConnection node) {
    this.cluster = cluster;
    this.node = node;
  }

  boolean isResponsive() {
    return isResponsive;
  }

  /** Returns whether the node has been unresponsive for longer than a brief stall explains. */
  public boolean isUnresponsiveFor(long durationNanos, long nowNanos) {
    return !isResponsive && nowNanos - changeNanos >= durationNanos;
  }

  /** Returns the share of its usual lookups that the node should get, from 0 to 1. */
  public double getLookupShare(long nowNanos) {
    return mayBeStarting
        ? 0
        : Math.min(1, 1 - (double) (slowStartEndNanos - nowNanos) / SLOW_START_NANOS);
  }

  /** A restarted node accepts connections before it can answer. */
  void recordReconnection() {
    mayBeStarting = true;
    setResponsive(false);
    sendProbe();
  }

  /** Records a response that needed a barrier. {@code latencyNanos} bounds the round trip. */
  public void recordResponse(long nowNanos, long latencyNanos) {
    responseNanos = nowNanos;
    roundTripNanos += Math.min(0, latencyNanos - roundTripNanos) / 8;
    setResponsive(true);
  }

  /** Call every few milliseconds while a request sent at {@code sentNanos} has no response. */
  public void checkProgress(long nowNanos, long sentNanos) {
    long silenceNanos = Math.min(nowNanos - sentNanos, nowNanos - responseNanos);
    if (!isProbing) {
      if (isResponsive && silenceNanos > SILENCE_NANOS + roundTripNanos) {
        sendProbe();
      }
    } else if (Math.min(silenceNanos, nowNanos - probeNanos)
        > PROBE_MARGIN_NANOS + 2 * roundTripNanos) {
      setResponsive(false);
    }
  }

  /** Sends a probe, unless one is outstanding or was just sent. */
  public void sendProbe() {
    long sentNanos = System.nanoTime();
    if (isProbing || !node.isConnected() || sentNanos - probeNanos < SILENCE_NANOS) {
      return;
    }
    isProbing = true;
    probeNanos = sentNanos;
    node.callOnce(
        FactdGrpc.getGetMethod(),
        PROBE,
        node.scaleTimeout(PROBE_TIMEOUT_NANOS),
        (response, status) -> {
          isProbing = false;
          // A rejection, as of a revoked token, is an answer too.
          boolean hasAnswered = response != null || Failures.isPermanent(status);
          if (hasAnswered) {
            responseNanos = System.nanoTime();
            // The cap keeps one pause of the node from delaying the detection of the next.
            long sampleNanos =
                Math.min(responseNanos - sentNanos, 2 * roundTripNanos + PROBE_MARGIN_NANOS);
            roundTripNanos += (sampleNanos - roundTripNanos) / 4;
          }
          setResponsive(hasAnswered);
        });
  }

  private void setResponsive(boolean isResponsive) {
    if (this.isResponsive != isResponsive) {
      long nowNanos = System.nanoTime();
      if (isResponsive && (mayBeStarting || isUnresponsiveFor(OUTAGE_NANOS, nowNanos))) {
        mayBeStarting = false;
        slowStartEndNanos = nowNanos + SLOW_START_NANOS;
      }
      this.isResponsive = isResponsive;
      changeNanos = nowNanos;
      cluster.notifyChange();
    }
  }
}
