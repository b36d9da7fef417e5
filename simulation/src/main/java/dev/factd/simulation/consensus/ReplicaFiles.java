package dev.factd.simulation.consensus;

import com.google.protobuf.ByteString;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link SimulatedStorage} has made durable. */
final class ReplicaFiles {
  private final List<Entry> entries = new ArrayList<>();
  private long firstIndex = 1;
  private long term;
  private int votedFor = RaftCore.NO_NODE;
  private @Nullable SnapshotInfo snapshot;
  private ByteString state = ByteString.EMPTY;

  ReplicaFiles copyFiles() {
    ReplicaFiles copy = new ReplicaFiles();
    copy.entries.addAll(entries);
    copy.firstIndex = firstIndex;
    copy.saveTerm(term, votedFor);
    copy.snapshot = snapshot;
    copy.state = state;
    return copy;
  }

  /** Completes the installation of a snapshot that a crash has interrupted. */
  StoredState recoverState() {
    if (snapshot != null && !continuesFrom(snapshot.position())) {
      resetLog(snapshot.position());
    }
    List<LogPosition> termStarts = new ArrayList<>();
    for (Entry entry : entries) {
      if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
        termStarts.add(entry.getPosition());
      }
    }
    return new StoredState(
        term,
        votedFor,
        snapshot,
        termStarts,
        getLastIndex(),
        entries.stream().filter(entry -> entry.membership() != null).toList());
  }

  void saveTerm(long newTerm, int newVotedFor) {
    term = newTerm;
    votedFor = newVotedFor;
  }

  void appendEntry(Entry entry) {
    if (entry.index() != getLastIndex() + 1) {
      throw new IllegalArgumentException(
          "entry " + entry.index() + " does not follow " + getLastIndex());
    }
    entries.add(entry);
  }

  void truncateSuffix(long lastKeptIndex) {
    entries.subList(toOffset(lastKeptIndex + 1), entries.size()).clear();
  }

  void truncatePrefix(long firstKeptIndex) {
    if (firstKeptIndex > firstIndex) {
      entries.subList(0, toOffset(firstKeptIndex)).clear();
      firstIndex = firstKeptIndex;
    }
  }

  void resetLog(LogPosition position) {
    entries.clear();
    firstIndex = position.index() + 1;
  }

  List<Entry> readEntries(long fromIndex, long throughIndex, int maxBytes) {
    List<Entry> result = new ArrayList<>();
    long byteCount = 0;
    for (long index = fromIndex;
        index >= firstIndex
            && index <= Math.min(throughIndex, getLastIndex())
            && byteCount < maxBytes;
        index++) {
      result.add(entries.get(toOffset(index)));
      byteCount += result.getLast().getByteCount();
    }
    return result;
  }

  void saveSnapshot(SnapshotInfo newSnapshot, ByteString newState) {
    snapshot = newSnapshot;
    state = newState;
  }

  boolean hasSnapshot(SnapshotInfo expected) {
    return expected.equals(snapshot);
  }

  ByteString getState() {
    return state;
  }

  private boolean continuesFrom(LogPosition position) {
    return position.index() == firstIndex - 1
        || (position.index() <= getLastIndex()
            && entries.get(toOffset(position.index())).term() == position.term());
  }

  boolean hasEntry() {
    return getLastIndex() > 0 || snapshot != null;
  }

  private long getLastIndex() {
    return firstIndex + entries.size() - 1;
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - firstIndex);
  }

  @Override
  public String toString() {
    return "term " + term + " through index " + getLastIndex();
  }
}
