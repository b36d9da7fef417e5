package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import java.util.List;

/**
 * Receives the effects of a {@link RaftCore}. No method blocks or calls back into the core. Writes
 * take effect in the order of the calls, and a crash may lose any suffix of the unsynced ones. A
 * failed write or sync must stop the replica.
 */
public interface RaftOutput {
  void sendMessage(int nodeId, RaftMessage message);

  void saveTerm(long term, int votedFor);

  /** Appends consecutive entries after the last one. */
  void appendEntries(List<Entry> entries);

  void truncateSuffix(long lastKeptIndex);

  /** Allows the deletion of earlier entries, which a durable snapshot covers. */
  void truncatePrefix(long firstKeptIndex);

  /** Deletes all entries. The next one follows the durable snapshot at {@code position}. */
  void resetLog(LogPosition position);

  /** Asks for {@link RaftCore#onSynced} once all earlier writes are durable. */
  void requestSync(long syncId);

  /**
   * Asks for {@link RaftCore#onEntriesRead} with durable entries from {@code firstIndex} through at
   * most {@code lastIndex}. The read stops at the entry that reaches {@code maxBytes}.
   */
  void readEntries(int readerId, long firstIndex, long lastIndex, int maxBytes);

  /**
   * Asks for {@link RaftCore#onSnapshotDownloaded} or {@link RaftCore#onSnapshotDownloadFailed}.
   * One download runs at a time.
   */
  void downloadSnapshot(int nodeId, SnapshotInfo snapshot);
}
