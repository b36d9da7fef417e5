package dev.factd.bench.participant;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What a participant on another machine has learned from the coordinator. It orders operations
 * causally, without a common clock. Everything stays 0 for a local participant. Written by the
 * receiver thread, and read by any thread.
 */
final class RemoteKnowledge {
  private static final int NOTICE_CACHE_SIZE = 1 << 22;
  private static final int VERSION_BITS = 33;

  // Direct-mapped by fact id. An entry is the fact id above VERSION_BITS bits of version.
  private final AtomicLongArray notices;
  private volatile long revision;
  private volatile long clockOffsetNanos;

  RemoteKnowledge(boolean receivesNotices) {
    notices = new AtomicLongArray(receivesNotices ? NOTICE_CACHE_SIZE : 1);
  }

  void setClockOffsetNanos(long offsetNanos) {
    clockOffsetNanos = offsetNanos;
  }

  /** Returns a time on the coordinator's clock that is not before {@code localNanos}. */
  long toCoordinatorNanos(long localNanos) {
    return localNanos + clockOffsetNanos;
  }

  long toLocalNanos(long coordinatorNanos) {
    return coordinatorNanos - clockOffsetNanos;
  }

  void addRevision(long acknowledgedRevision) {
    revision = Math.max(revision, acknowledgedRevision);
  }

  long getRevision() {
    return revision;
  }

  void addNotices(int[] facts, long[] versions) {
    for (int index = 0; index < facts.length; index++) {
      int fact = facts[index];
      if (versions[index] > getVersion(fact) && versions[index] >>> VERSION_BITS == 0) {
        notices.setRelease(getCacheIndex(fact), (long) fact << VERSION_BITS | versions[index]);
      }
    }
  }

  /** Returns the version of a delivered notice of the fact, or 0. */
  long getVersion(int fact) {
    long entry = notices.get(getCacheIndex(fact));
    return entry >>> VERSION_BITS == fact ? entry & ((1L << VERSION_BITS) - 1) : 0;
  }

  private int getCacheIndex(int fact) {
    return fact & (notices.length() - 1);
  }
}
