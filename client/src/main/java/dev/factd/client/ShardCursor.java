package dev.factd.client;

import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.util.List;

/** How far one consumer has got in one shard's notices. Thread-safe. */
final class ShardCursor {
  // Invariant: acknowledgedVersion <= lastNoticeVersion <= deliveredVersion.
  private long acknowledgedVersion;
  private long lastNoticeVersion;

  /** Includes versions that the subscription's filter skipped. */
  private long deliveredVersion;

  /** Returns the batch without the notices that an earlier stream delivered, and advances. */
  synchronized NoticeBatch takeNewNotices(NoticeBatch batch) {
    List<Notice> notices = batch.getNoticesList();
    int firstIndex = 0;
    while (firstIndex < notices.size()
        && notices.get(firstIndex).getVersion() <= deliveredVersion) {
      firstIndex++;
    }
    if (firstIndex < notices.size()) {
      lastNoticeVersion = notices.get(notices.size() - 1).getVersion();
    }
    deliveredVersion = Math.max(deliveredVersion, batch.getLastVersion());
    return firstIndex == 0
        ? batch
        : batch.toBuilder()
            .clearNotices()
            .addAllNotices(notices.subList(firstIndex, notices.size()))
            .build();
  }

  synchronized boolean hasDelivered(long version) {
    return version <= deliveredVersion;
  }

  /** Never acknowledges a notice that was not delivered. */
  synchronized void acknowledge(long version) {
    acknowledgedVersion = Math.max(acknowledgedVersion, Math.min(version, lastNoticeVersion));
  }

  /** Returns the version through which no delivered notice is unacknowledged. */
  synchronized long getAcknowledgedVersion() {
    return acknowledgedVersion == lastNoticeVersion ? deliveredVersion : acknowledgedVersion;
  }
}
