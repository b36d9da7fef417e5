package dev.factd.transport;

import java.util.ArrayDeque;

/**
 * The round trip to one peer, in ticks of the {@link RouteTable}. It is the minimum of the recent
 * samples, so that a pause or a retransmission does not raise it. The <i>jitter</i> is the largest
 * recent excess over it. Thread-safe.
 */
final class RoundTripEstimate {
  static final int SAMPLE_INTERVAL_TICKS = 10;

  /** A sample counts for this long. A longer round trip does not complete a handshake. */
  static final int WINDOW_TICKS = 80;

  /** Stalls of an overloaded process are rare, so they count for longer. */
  static final int JITTER_WINDOW_TICKS = 600;

  /** A longer delay is a fault, which must not slow the detection of the next one. */
  static final int MAX_JITTER_TICKS = 20;

  private record Sample(long replyTick, int roundTripTicks) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final ArrayDeque<Sample> jitterSamples = new ArrayDeque<>();
  private long lastReplyTick;
  private volatile int roundTripTicks;
  private volatile int jitterTicks;

  /** Returns 0 if the peer has not replied recently. */
  int getTicks() {
    return roundTripTicks;
  }

  int getJitterTicks() {
    return jitterTicks;
  }

  synchronized void recordReply(long requestTick, long currentTick) {
    // A reply to a request from before this node's restart may have any tick.
    if (requestTick <= currentTick && currentTick - requestTick <= WINDOW_TICKS) {
      Sample sample = new Sample(currentTick, (int) (currentTick - requestTick));
      samples.add(sample);
      // The replies after a pause arrive together, and only the first shows its length.
      if (requestTick >= lastReplyTick
          && sample.roundTripTicks - roundTripTicks <= MAX_JITTER_TICKS) {
        jitterSamples.add(sample);
      }
    }
    lastReplyTick = currentTick;
  }

  synchronized void updateEstimate(long currentTick) {
    samples.removeIf(sample -> currentTick - sample.replyTick > WINDOW_TICKS);
    roundTripTicks = samples.stream().mapToInt(Sample::roundTripTicks).min().orElse(0);
    jitterSamples.removeIf(sample -> currentTick - sample.replyTick > JITTER_WINDOW_TICKS);
    int maxTicks = jitterSamples.stream().mapToInt(Sample::roundTripTicks).max().orElse(0);
    jitterTicks = Math.max(0, maxTicks - roundTripTicks);
  }
}
