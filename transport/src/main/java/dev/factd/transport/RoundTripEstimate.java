package dev.factd.transport;

import java.util.ArrayDeque;

/**
 * The round trip to one peer, in ticks of the {@link RouteTable}. It is the minimum of the recent
 * samples, so that a pause or a retransmission does not raise it. Thread-safe.
 */
final class RoundTripEstimate {
  static final int SAMPLE_INTERVAL_TICKS = 10;

  /** A sample counts for this long. A longer round trip does not complete a handshake. */
  static final int WINDOW_TICKS = 80;

  private record Sample(long replyTick, int roundTripTicks) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private volatile int roundTripTicks;

  /** Returns 0 if the peer has not replied recently. */
  int getTicks() {
    return roundTripTicks;
  }

  synchronized void recordReply(long requestTick, long currentTick) {
    // A reply to a request from before this node's restart may have any tick.
    if (requestTick <= currentTick && currentTick - requestTick <= WINDOW_TICKS) {
      samples.add(new Sample(currentTick, (int) (currentTick - requestTick)));
    }
  }

  synchronized void updateEstimate(long currentTick) {
    samples.removeIf(sample -> currentTick - sample.replyTick > WINDOW_TICKS);
    roundTripTicks = samples.stream().mapToInt(Sample::roundTripTicks).min().orElse(0);
  }
}
