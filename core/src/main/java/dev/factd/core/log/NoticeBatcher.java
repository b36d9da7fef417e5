package dev.factd.core.log;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.Outbox;
import dev.factd.core.fact.ShardEntry;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the notices of a leader's open log entry, and adds the values that subscriptions include.
 * Runs on the shard loop.
 */
public final class NoticeBatcher {
  /** A batch ends with the notice that takes it to this size. It is the unit of delivery. */
  public static final int BATCH_BYTES = 32 << 10;

  private final int shard;
  private final Outbox outbox;
  private final List<NoticeBatch> fullBatches = new ArrayList<>();
  private final NoticeBatch.Builder openBatch = NoticeBatch.newBuilder();
  private final List<String> pendingValuePrefixes = new ArrayList<>();
  private long lastVersion;
  private int openByteCount;
  private int byteCount;

  NoticeBatcher(int shard, Outbox outbox) {
    this.shard = shard;
    this.outbox = outbox;
    this.lastVersion = outbox.getLastVersion();
  }

  /**
   * Call before a subscription with values is written to {@code entry}. Earlier notices, which may
   * lack their values, then precede that subscription.
   */
  public void addPendingValuePrefix(String prefix, ShardEntry entry) {
    drainTo(entry);
    pendingValuePrefixes.add(prefix);
  }

  /** Call when that subscription has applied. */
  public void removePendingValuePrefix(String prefix) {
    pendingValuePrefixes.remove(prefix);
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
    if (record != null
        && !record.isWithdrawn()
        && (hasPrefix(notice, outbox.getValuePrefixes())
            || hasPrefix(notice, pendingValuePrefixes))) {
      notice.setValue(record.getValue());
      record.getInputs().forEach(input -> notice.addInputs(input.toVersionedKey()));
    }
    Notice numbered = notice.setVersion(lastVersion).build();
    openBatch.addNotices(numbered);
    byteCount += numbered.getSerializedSize();
    openByteCount += numbered.getSerializedSize();
    if (openByteCount >= BATCH_BYTES) {
      closeBatch();
    }
  }

  private static boolean hasPrefix(Notice.Builder notice, List<String> prefixes) {
    return !prefixes.isEmpty() && prefixes.stream().anyMatch(notice.getKey()::startsWith);
  }

  private void closeBatch() {
    if (openBatch.getNoticesCount() > 0) {
      fullBatches.add(openBatch.setShard(shard).setLastVersion(lastVersion).build());
      openBatch.clear();
      openByteCount = 0;
    }
  }

  /** Moves the notices to the end of {@code entry}. */
  void drainTo(ShardEntry entry) {
    closeBatch();
    fullBatches.forEach(entry::addNotices);
    fullBatches.clear();
    byteCount = 0;
  }
}
