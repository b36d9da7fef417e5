package dev.factd.core.api;

import org.jspecify.annotations.Nullable;

/**
 * Holds the unacknowledged notices of one shard replica, as opaque chunks. It needs no durability:
 * snapshots copy it, and the replicated log restores the rest. One thread writes, and any thread
 * may read.
 */
public interface NoticeLog {
  /**
   * Appends a chunk. {@code lastVersion} increases with each call. Nobody modifies {@code chunk}.
   */
  void appendChunk(long lastVersion, byte[] chunk);

  /** Returns the first retained chunk whose last version is above {@code version}. */
  byte @Nullable [] readChunkAfter(long version);

  /** Drops the chunks whose last version is at most {@code version}. */
  void trimThrough(long version);

  /** Returns the total length of the retained chunks. */
  long getByteCount();

  /** Drops all chunks and frees their storage. Later reads return null. */
  void destroy();
}
