package dev.factd.core.shard;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;

/**
 * How far the other shards have come in the lane of one churning key. Shards that drift apart need
 * the same input in different windows, and it is then repaired in each. So a shard that is ahead of
 * the median pauses its lane. Runs on the shard loop. See journal/scale.md.
 */
final class PeerPositions {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 256;

  private final LongArrayList samples = new LongArrayList();
  private long intervalStartNanos;

  // Of the last interval's samples. Without samples, no position is ahead.
  private long medianPosition = Long.MAX_VALUE;

  PeerPositions(long now) {
    intervalStartNanos = now;
  }

  /** {@code position} is another shard's {@link Lane#getSharedPosition}. */
  void addSample(long position) {
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(position);
    }
  }

  /** Whether {@code position} is more than one family beyond the median. */
  boolean isAhead(long position, long now) {
    if (now - intervalStartNanos >= INTERVAL_NANOS) {
      samples.unstableSort(null);
      medianPosition =
          samples.size() < MIN_SAMPLE_COUNT ? Long.MAX_VALUE : samples.getLong(samples.size() / 2);
      samples.clear();
      intervalStartNanos = now;
    }
    return position - 1 > medianPosition;
  }
}
