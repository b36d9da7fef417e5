package dev.factd.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that were last written or read. SOFAJRaft drops an entry from memory when it is
 * applied, and then reads all of it to learn its term for each heartbeat and request. Thread-safe.
 */
final class EntryCache {
  private static final long MAX_BYTES = 4 << 20;

  /** The memory that open caches share equally. */
  record Budget(long totalBytes, Set<EntryCache> caches) {
    static final Budget PROCESS = new Budget(Runtime.getRuntime().maxMemory() / 16);

    Budget(long totalBytes) {
      this(totalBytes, ConcurrentHashMap.newKeySet());
    }
  }

  private final Budget budget;
  private final LinkedHashMap<Long, LogEntry> entries = new LinkedHashMap<>();
  private long cachedBytes;

  EntryCache(Budget budget) {
    this.budget = budget;
    budget.caches().add(this);
  }

  synchronized @Nullable LogEntry getEntry(long index) {
    return entries.get(index);
  }

  /** Adds {@code entry}, which stays until the next one is added even if it exceeds the limit. */
  synchronized void addEntry(LogEntry entry) {
    if (entries.putIfAbsent(entry.getId().getIndex(), entry) == null) {
      cachedBytes += entry.estimatedSize();
    }
    long maxBytes = Math.min(MAX_BYTES, budget.totalBytes() / Math.max(1, budget.caches().size()));
    while (cachedBytes > maxBytes && entries.size() > 1) {
      cachedBytes -= entries.pollFirstEntry().getValue().estimatedSize();
    }
  }

  /** Returns the cache's share to the others. */
  void close() {
    budget.caches().remove(this);
  }

  synchronized void clear() {
    entries.clear();
    cachedBytes = 0;
  }
}
