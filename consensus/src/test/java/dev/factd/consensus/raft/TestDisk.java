package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A disk whose writes stay pending until the test completes them. */
public final class TestDisk {
  public final ArrayDeque<Runnable> pendingWrites = new ArrayDeque<>();
  public final TreeMap<Long, Entry> entries = new TreeMap<>();
  public long term;
  public int votedFor = RaftCore.NO_NODE;
  public SnapshotInfo snapshot;

  /** Returns a disk with the completed writes of this one. */
  public TestDisk createCopy() {
    TestDisk copy = new TestDisk();
    copy.entries.putAll(entries);
    copy.term = term;
    copy.votedFor = votedFor;
    copy.snapshot = snapshot;
    return copy;
  }

  public void completeWrites(int maxCount) {
    for (int count = Math.min(maxCount, pendingWrites.size()); count > 0; count--) {
      pendingWrites.remove().run();
    }
  }

  public void appendEntry(Entry entry) {
    if (!entries.isEmpty()) {
      assertThat(entry.index()).isEqualTo(entries.lastKey() + 1);
    }
    entries.put(entry.index(), entry);
  }

  long getSnapshotIndex() {
    return snapshot == null ? 0 : snapshot.position().index();
  }

  boolean hasEntry(LogPosition position) {
    Entry entry = entries.get(position.index());
    return position.index() <= getSnapshotIndex()
        || (entry != null && entry.term() == position.term());
  }

  public List<Entry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<Entry> result = new ArrayList<>();
    for (long index = firstIndex, bytes = 0;
        index <= lastIndex && bytes < maxBytes && entries.containsKey(index);
        index++) {
      result.add(entries.get(index));
      bytes += result.getLast().getByteCount();
    }
    return result;
  }

  /** Loses the pending writes, and returns what a restarted replica finds. */
  public StoredState recoverState() {
    pendingWrites.clear();
    long snapshotIndex = getSnapshotIndex();
    Entry covered = entries.get(snapshotIndex);
    if (!entries.isEmpty()
        && entries.firstKey() <= snapshotIndex
        && (covered == null || covered.term() != snapshot.position().term())) {
      entries.clear();
    }
    List<LogPosition> termStarts = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
        termStarts.add(entry.getPosition());
      }
    }
    return new StoredState(
        term,
        votedFor,
        snapshot,
        termStarts,
        entries.isEmpty() ? snapshotIndex : entries.lastKey(),
        entries.values().stream().filter(entry -> entry.membership() != null).toList());
  }
}
