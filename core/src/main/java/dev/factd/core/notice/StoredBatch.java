package dev.factd.core.notice;

import dev.factd.core.fact.NoticeChunk;
import dev.factd.protocol.Notice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A batch of the outbox, which all subscriptions share. Runs on the shard loop. */
final class StoredBatch {
  /** Sorting the keys costs about this many scans. */
  private static final int MAX_SCAN_COUNT = 16;

  final NoticeChunk batch;
  private int scanCount;
  private String @Nullable [] sortedKeys;

  StoredBatch(NoticeChunk batch) {
    this.batch = batch;
  }

  /** Returns false only if no key starts with {@code prefix}. */
  boolean mayHavePrefix(String prefix) {
    if (prefix.isEmpty() || ++scanCount <= MAX_SCAN_COUNT) {
      return true;
    }
    if (sortedKeys == null) {
      sortedKeys =
          batch.decode().getNoticesList().stream()
              .map(Notice::getKey)
              .sorted()
              .toArray(String[]::new);
    }
    int index = Arrays.binarySearch(sortedKeys, prefix);
    return index >= 0 || (~index < sortedKeys.length && sortedKeys[~index].startsWith(prefix));
  }
}
