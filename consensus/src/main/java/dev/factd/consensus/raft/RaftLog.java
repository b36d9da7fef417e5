package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log, including the entries that are not yet on disk. It knows the term of every
 * entry, and keeps only a suffix of the entries in memory.
 */
final class RaftLog {
  final Configurations configurations;

  /** The first entry of each term. The first element is the base: the last compacted entry. */
  private final List<LogPosition> termStarts = new ArrayList<>();

  private EntryCache cache;
  private @Nullable SnapshotInfo snapshot;

  // Invariant: cache.getFirstIndex() - 1 <= durableIndex <= writtenIndex <= getLastIndex().
  private long durableIndex;
  private long writtenIndex;
  private boolean isTruncationPending;

  /**
   * The storage has no need for entries through this. After a start, it may have some before the
   * base.
   */
  private long truncatedIndex;

  /** By the id of each unfinished sync, the last entry that it makes durable. */
  private final TreeMap<Long, Long> syncedIndexes = new TreeMap<>();

  // Invariant: getBaseIndex() <= commitIndex <= getLastIndex().
  private long commitIndex;

  RaftLog(StoredState stored, Members initialMembers) {
    snapshot = stored.snapshot();
    LogPosition base = snapshot == null ? LogPosition.EMPTY : snapshot.position();
    configurations =
        new Configurations(
            base.index(),
            snapshot == null ? new Membership(initialMembers, List.of()) : snapshot.membership());
    termStarts.add(base);
    for (LogPosition start : stored.termStarts()) {
      if (start.index() > base.index()) {
        termStarts.add(start);
      }
    }
    for (Entry entry : stored.configurations()) {
      if (entry.index() > base.index()) {
        configurations.addMembership(
            entry.getPosition(), Objects.requireNonNull(entry.membership()));
      }
    }
    commitIndex = base.index();
    durableIndex = Math.max(stored.lastIndex(), base.index());
    writtenIndex = durableIndex;
    cache = new EntryCache(durableIndex);
  }

  long getBaseIndex() {
    return termStarts.getFirst().index();
  }

  long getLastIndex() {
    return cache.getLastIndex();
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getFirstCachedIndex() {
    return cache.getFirstIndex();
  }

  @Nullable SnapshotInfo getSnapshot() {
    return snapshot;
  }

  /** {@code index} must be in {@code [getBaseIndex(), getLastIndex()]}. */
  LogPosition getPosition(long index) {
    int termIndex = termStarts.size() - 1;
    while (termStarts.get(termIndex).index() > index) {
      termIndex--;
    }
    return new LogPosition(termStarts.get(termIndex).term(), index);
  }

  /** Returns whether the log has the entry at {@code position}, or has compacted its index. */
  boolean containsPosition(LogPosition position) {
    return position.index() < getBaseIndex()
        || (position.index() <= getLastIndex() && getPosition(position.index()).equals(position));
  }

  /**
   * Returns the last index at which this log may equal one that has {@code position}. It is below
   * the base if only a compacted entry can.
   */
  long findLastPossibleMatch(LogPosition position) {
    long index = Math.min(position.index(), getLastIndex());
    for (LogPosition start : termStarts) {
      if (start.term() > position.term()) {
        return Math.min(index, start.index() - 1);
      }
    }
    return index;
  }

  List<Entry> copyCachedEntries(long firstIndex, long lastIndex, long maxBytes) {
    return cache.copyEntries(firstIndex, lastIndex, maxBytes);
  }

  void appendEntry(Entry entry) {
    cache.appendEntry(entry);
    if (entry.term() != termStarts.getLast().term()) {
      termStarts.add(entry.getPosition());
    }
    Membership membership = entry.membership();
    if (membership != null) {
      configurations.addMembership(entry.getPosition(), membership);
    }
  }

  void truncateSuffix(long lastKeptIndex) {
    if (lastKeptIndex < commitIndex) {
      throw new IllegalStateException(
          "lastKeptIndex " + lastKeptIndex + " is below the commit index " + commitIndex);
    }
    cache.truncateSuffix(lastKeptIndex);
    termStarts.removeIf(start -> start.index() > lastKeptIndex);
    configurations.truncateSuffix(lastKeptIndex);
    isTruncationPending |= lastKeptIndex < writtenIndex;
    writtenIndex = Math.min(writtenIndex, lastKeptIndex);
    durableIndex = Math.min(durableIndex, lastKeptIndex);
    // A running sync says nothing about the entries that will have these indexes.
    syncedIndexes.replaceAll((_, index) -> Math.min(index, lastKeptIndex));
  }

  void commitThrough(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Passes the changes to {@code output} as part of {@code syncId}. Returns whether it had any. */
  boolean writeChanges(RaftOutput output, long syncId) {
    if (writtenIndex == getLastIndex()) {
      return false; // An append follows each truncation.
    }
    if (isTruncationPending) {
      isTruncationPending = false;
      output.truncateSuffix(writtenIndex);
    }
    output.appendEntries(cache.copyEntries(writtenIndex + 1, getLastIndex(), Long.MAX_VALUE));
    writtenIndex = getLastIndex();
    syncedIndexes.put(syncId, writtenIndex);
    return true;
  }

  void onSynced(long syncId) {
    while (!syncedIndexes.isEmpty() && syncedIndexes.firstKey() <= syncId) {
      durableIndex = syncedIndexes.pollFirstEntry().getValue();
    }
  }

  /** Returns whether the memory holds more than {@code maxBytes}, none of which is durable. */
  boolean hasUnsyncedBytesAbove(long maxBytes) {
    return cache.getFirstIndex() > durableIndex && cache.getByteCount() > maxBytes;
  }

  /** Drops durable entries through {@code unneededIndex}, and those beyond {@code maxBytes}. */
  void evictEntries(long unneededIndex, long maxBytes) {
    while (cache.getFirstIndex() <= durableIndex
        && (cache.getFirstIndex() <= unneededIndex || cache.getByteCount() > maxBytes)) {
      cache.removeFirst();
    }
  }

  /** Drops durable entries through {@code lastIndex} while the cache exceeds {@code maxBytes}. */
  void evictEntriesThrough(long lastIndex, long maxBytes) {
    while (cache.getFirstIndex() <= Math.min(lastIndex, durableIndex)
        && cache.getByteCount() > maxBytes) {
      cache.removeFirst();
    }
  }

  void recordSnapshot(SnapshotInfo saved) {
    if (snapshot == null || saved.position().index() >= snapshot.position().index()) {
      snapshot = saved;
    }
  }

  void compactThrough(long index, RaftOutput output) {
    long baseIndex =
        Math.min(Math.min(index, durableIndex), snapshot == null ? 0 : snapshot.position().index());
    if (baseIndex > getBaseIndex()) {
      LogPosition base = getPosition(baseIndex);
      termStarts.removeIf(start -> start.index() <= baseIndex);
      termStarts.addFirst(base);
      configurations.truncatePrefix(baseIndex);
    }
    if (baseIndex > truncatedIndex) {
      truncatedIndex = baseIndex;
      output.truncatePrefix(baseIndex + 1);
    }
  }

  /** Replaces all entries with {@code downloaded}, whose position this log does not contain. */
  void resetTo(SnapshotInfo downloaded, RaftOutput output) {
    termStarts.clear();
    termStarts.add(downloaded.position());
    configurations.resetTo(downloaded);
    durableIndex = downloaded.position().index();
    writtenIndex = durableIndex;
    commitIndex = durableIndex;
    truncatedIndex = durableIndex;
    cache = new EntryCache(durableIndex);
    isTruncationPending = false;
    syncedIndexes.clear();
    output.resetLog(downloaded.position());
  }
}
