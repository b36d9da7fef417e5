package dev.factd.server.runtime;

import dev.factd.core.api.NoticeLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest chunks in memory, and moves older ones to another log. Notices that are
 * acknowledged promptly thus cost no system call. Thread-safe. See journal/outbox.md.
 */
final class BufferedNoticeLog implements NoticeLog {
  static final int DEFAULT_BUFFER_BYTES = 1 << 20;

  /** Approximates the heap that a buffered chunk uses besides its bytes. */
  private static final int CHUNK_OVERHEAD_BYTES = 80;

  private final NoticeLog overflow;
  private final int maxBufferBytes;
  private final AtomicLong freeBytes;

  /** By last version. All are newer than the chunks of {@code overflow}. */
  private final NavigableMap<Long, byte[]> chunks = new TreeMap<>();

  private long bufferedByteCount;

  /** {@code freeBytes} is what all logs of the node may still buffer together. */
  BufferedNoticeLog(NoticeLog overflow, int maxBufferBytes, AtomicLong freeBytes) {
    this.freeBytes = freeBytes;
    this.overflow = overflow;
    this.maxBufferBytes = maxBufferBytes;
  }

  @Override
  public synchronized void appendChunk(long lastVersion, byte[] chunk) {
    chunks.put(lastVersion, chunk);
    bufferedByteCount += chunk.length;
    freeBytes.addAndGet(-chunk.length - CHUNK_OVERHEAD_BYTES);
    while (bufferedByteCount + (long) chunks.size() * CHUNK_OVERHEAD_BYTES > maxBufferBytes
        || (freeBytes.get() < 0 && !chunks.isEmpty())) {
      Map.Entry<Long, byte[]> oldest = removeOldestChunk();
      overflow.appendChunk(oldest.getKey(), oldest.getValue());
    }
  }

  @Override
  public synchronized byte @Nullable [] readChunkAfter(long version) {
    byte[] stored = overflow.readChunkAfter(version);
    Map.Entry<Long, byte[]> buffered = chunks.higherEntry(version);
    return stored != null || buffered == null ? stored : buffered.getValue();
  }

  @Override
  public synchronized void trimThrough(long version) {
    overflow.trimThrough(version);
    while (!chunks.isEmpty() && chunks.firstKey() <= version) {
      removeOldestChunk();
    }
  }

  @Override
  public synchronized long getByteCount() {
    return overflow.getByteCount() + bufferedByteCount;
  }

  @Override
  public synchronized void destroy() {
    overflow.destroy();
    while (!chunks.isEmpty()) {
      removeOldestChunk();
    }
  }

  private Map.Entry<Long, byte[]> removeOldestChunk() {
    Map.Entry<Long, byte[]> oldest = chunks.pollFirstEntry();
    bufferedByteCount -= oldest.getValue().length;
    freeBytes.addAndGet(oldest.getValue().length + CHUNK_OVERHEAD_BYTES);
    return oldest;
  }
}
