package dev.factd.core.inspect;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the writes of each recent revision named, as one node saw them. Runs on the node
 * loop.
 */
public final class RevisionHistory {
  private static final long MAX_BYTES = 16 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent") // The array is shared, and never modified.
  private record Entry(long revision, long[] writtenHashes) {
    long getByteCount() {
      return ENTRY_OVERHEAD_BYTES + (long) Long.BYTES * writtenHashes.length;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long byteCount;

  public void addRevision(long revision, long[] writtenHashes) {
    entries.add(new Entry(revision, writtenHashes));
    byteCount += entries.getLast().getByteCount();
    while (byteCount > MAX_BYTES) {
      byteCount -= entries.remove().getByteCount();
    }
  }

  /** Call when the node has skipped revisions. */
  public void clear() {
    entries.clear();
    byteCount = 0;
  }

  /**
   * Returns null if the history does not reach back to {@code revision}. An overwritten write
   * reports the index before its revision, so this takes the first revision at or after the
   * argument.
   */
  public long @Nullable [] findWrittenHashes(long revision) {
    Entry later = null;
    for (Entry entry : entries.reversed()) {
      if (entry.revision() <= revision) {
        return (entry.revision() == revision || later == null ? entry : later).writtenHashes();
      }
      later = entry;
    }
    return null;
  }
}
