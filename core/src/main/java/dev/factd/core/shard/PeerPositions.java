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

  private long intervalStartPosition;
  private boolean isAhead;

  PeerPositions(long position, long now) {
    intervalStartPosition = position;
    intervalStartNanos = now;
  }

  /** {@code position} is another shard's {@link Lane#getSharedPosition}. */
  void addSample(long position) {
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(position);
    }
  }

  /**
   * Whether this shard, now at {@code position}, began the last interval more than one family
   * beyond the median of that interval's samples. The present position would be beyond those
   * samples on every shard, and all would pause.
   */
  boolean isAhead(long position, long now) {
    if (now - intervalStartNanos >= INTERVAL_NANOS) {
      samples.unstableSort(null);
      isAhead =
          samples.size() >= MIN_SAMPLE_COUNT
              && intervalStartPosition - 1 > samples.getLong(samples.size() / 2);
      intervalStartPosition = position;
      samples.clear();
      intervalStartNanos = now;
    }
    return isAhead;
  }
}
