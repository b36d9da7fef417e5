package dev.factd.core.log;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.Outbox;
import dev.factd.core.fact.ShardEntry;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import org.jspecify.annotations.Nullable;

/** Numbers the notices of a leader's open log entry. Runs on the shard loop. */
final class NoticeBatcher {
  private final int shard;
  private final NoticeBatch.Builder batch = NoticeBatch.newBuilder();
  private long lastVersion;
  private int byteCount;

  NoticeBatcher(int shard, Outbox outbox) {
    this.shard = shard;
    this.lastVersion = outbox.getLastVersion();
  }

  /** Returns the size of the notices that are not yet in an entry. */
  int getByteCount() {
    return byteCount;
  }

  long getNextVersion() {
    return lastVersion + 1;
  }

  /** Adds the notice of {@code record}, which is null for a delete. */
  void addNotice(Notice.Builder notice, @Nullable FactRecord record) {
    lastVersion++;
    if (record != null && record.getVersion() != lastVersion) {
      throw new IllegalStateException(
          "record version " + record.getVersion() + " differs from notice version " + lastVersion);
    }
    Notice numbered = notice.setVersion(lastVersion).build();
    batch.addNotices(numbered);
    byteCount += numbered.getSerializedSize();
  }

  /** Moves the notices into {@code entry}, as its last operation. */
  void drainTo(ShardEntry entry) {
    if (batch.getNoticesCount() > 0) {
      entry.addNotices(batch.setShard(shard).setLastVersion(lastVersion).build());
      batch.clear();
      byteCount = 0;
    }
  }
}
