package dev.factd.core.fact;

import dev.factd.core.api.NoticeLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

public final class TestNoticeLog implements NoticeLog {
  private final NavigableMap<Long, byte[]> chunks = new TreeMap<>();

  @Override
  public void appendChunk(long lastVersion, byte[] chunk) {
    chunks.put(lastVersion, chunk);
  }

  @Override
  public byte @Nullable [] readChunkAfter(long version) {
    Map.Entry<Long, byte[]> entry = chunks.higherEntry(version);
    return entry == null ? null : entry.getValue();
  }

  @Override
  public void trimThrough(long version) {
    chunks.headMap(version, true).clear();
  }

  @Override
  public long getByteCount() {
    return chunks.values().stream().mapToLong(chunk -> chunk.length).sum();
  }

  @Override
  public void destroy() {
    chunks.clear();
  }
}
