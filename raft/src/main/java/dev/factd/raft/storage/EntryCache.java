package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that were last written or read. SOFAJRaft drops an entry from memory when it is
 * applied, and then reads all of it to learn its term for each heartbeat and request. Thread-safe.
 */
final class EntryCache {
  private static final long MAX_BYTES = 4 << 20;

  private final LinkedHashMap<Long, LogEntry> entries = new LinkedHashMap<>();
  private long cachedBytes;

  synchronized @Nullable LogEntry getEntry(long index) {
    return entries.get(index);
  }

  /** Adds {@code entry}, which stays until the next one is added even if it exceeds the limit. */
  synchronized void addEntry(LogEntry entry) {
    if (entries.putIfAbsent(entry.getId().getIndex(), entry) == null) {
      cachedBytes += entry.estimatedSize();
    }
    while (cachedBytes > MAX_BYTES && entries.size() > 1) {
      cachedBytes -= entries.pollFirstEntry().getValue().estimatedSize();
    }
  }

  synchronized void clear() {
    entries.clear();
    cachedBytes = 0;
  }
}
