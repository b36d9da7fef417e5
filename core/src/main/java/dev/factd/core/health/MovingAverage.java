package dev.factd.core.health;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The mean of the last five durations, so that one pause is forgotten after five samples. */
public final class MovingAverage {
  private final long[] sampleNanos = new long[5];
  private int nextIndex;

  public void addSample(long durationNanos) {
    sampleNanos[nextIndex] = durationNanos;
    nextIndex = (nextIndex + 1) % sampleNanos.length;
  }

  public long getMeanMicros() {
    return TimeUnit.NANOSECONDS.toMicros(Arrays.stream(sampleNanos).sum() / sampleNanos.length);
  }
}
