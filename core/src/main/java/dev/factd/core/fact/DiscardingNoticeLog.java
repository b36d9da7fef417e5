package dev.factd.core.fact;

import dev.factd.core.api.NoticeLog;
import org.jspecify.annotations.Nullable;

/** The notice log of a backup, which is always empty: subscribers resynchronize after a restore. */
final class DiscardingNoticeLog implements NoticeLog {
  @Override
  public void appendChunk(long lastVersion, byte[] chunk) {}

  @Override
  public byte @Nullable [] readChunkAfter(long version) {
    return null;
  }

  @Override
  public void trimThrough(long version) {}

  @Override
  public long getByteCount() {
    return 0;
  }

  @Override
  public void destroy() {}
}
