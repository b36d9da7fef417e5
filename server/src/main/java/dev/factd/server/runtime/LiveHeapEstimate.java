package dev.factd.server.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the live part of the heap outside the tables. The figure after a collection includes
 * what was allocated during it, and the garbage of the generation that it left out, so only the
 * lowest recent figure counts as confirmed.
 */
final class LiveHeapEstimate {
  /** It spans several of the full collections that a high figure causes. */
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Sample(long byteCount, long nanos) {}

  // Invariant: both fields increase from the first sample to the last.
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** Call regularly with the figure of the last collection. Returns the confirmed bytes. */
  long addSample(long byteCount, long nowNanos) {
    while (!samples.isEmpty() && samples.getLast().byteCount() >= byteCount) {
      samples.removeLast();
    }
    samples.add(new Sample(byteCount, nowNanos));
    while (nowNanos - samples.getFirst().nanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
    return samples.getFirst().byteCount();
  }
}
