package dev.factd.bench.timing;

/** A half-open interval on the coordinator's {@link System#nanoTime} clock. */
public record Interval(long startNanos, long endNanos) {
  public boolean contains(long nanos) {
    return nanos >= startNanos && nanos < endNanos;
  }

  public boolean overlaps(long otherStartNanos, long otherEndNanos) {
    return otherStartNanos < endNanos && otherEndNanos >= startNanos;
  }

  public long getNanos() {
    return endNanos - startNanos;
  }

  public double getSeconds() {
    return getNanos() / 1e9;
  }
}
