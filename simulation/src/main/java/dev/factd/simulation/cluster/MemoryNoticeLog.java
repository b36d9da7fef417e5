package dev.factd.simulation.cluster;

import com.google.common.base.Preconditions;
import dev.factd.core.api.NoticeLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A notice log on the heap. */
final class MemoryNoticeLog implements NoticeLog {
  private final NavigableMap<Long, byte[]> chunks = new TreeMap<>();
  private long byteCount;

  @Override
  public void appendChunk(long lastVersion, byte[] chunk) {
    Preconditions.checkArgument(
        chunks.ceilingKey(lastVersion) == null, "lastVersion %s does not increase", lastVersion);
    chunks.put(lastVersion, chunk);
    byteCount += chunk.length;
  }

  @Override
  public byte @Nullable [] readChunkAfter(long version) {
    Map.Entry<Long, byte[]> entry = chunks.higherEntry(version);
    return entry == null ? null : entry.getValue();
  }

  @Override
  public void trimThrough(long version) {
    Map<Long, byte[]> trimmed = chunks.headMap(version, true);
    trimmed.values().forEach(chunk -> byteCount -= chunk.length);
    trimmed.clear();
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void destroy() {
    trimThrough(Long.MAX_VALUE);
  }
}
