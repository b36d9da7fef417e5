package dev.factd.simulation.consensus;

import com.google.protobuf.ByteString;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The durable state of one replica. */
final class RaftLog implements GroupFiles {
  static final int NO_VOTE = -1;

  /** An entry without a payload starts a term or changes the members. */
  record Entry(long term, @Nullable ByteString payload, Membership membership) {}

  record Snapshot(LogPosition position, Membership membership, ByteString state) {}

  long term;
  int votedFor = NO_VOTE;
  private Snapshot snapshot;
  private final List<Entry> entries = new ArrayList<>();

  /** Replaces the last membership until the log grows. Unlike the rest, a restart loses it. */
  @Nullable Membership forcedMembership;

  RaftLog(Membership initialMembership) {
    snapshot = new Snapshot(LogPosition.EMPTY, initialMembership, ByteString.EMPTY);
  }

  /**
   * The production library stores no members before the first entry, and gets them at each start.
   */
  void setInitialMembership(Membership membership) {
    if (getLastIndex() == 0) {
      snapshot = new Snapshot(LogPosition.EMPTY, membership, ByteString.EMPTY);
    }
  }

  @Override
  public RaftLog copyFiles() {
    RaftLog copy = new RaftLog(snapshot.membership);
    copy.term = term;
    copy.votedFor = votedFor;
    copy.snapshot = snapshot;
    copy.entries.addAll(entries);
    return copy;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  long getSnapshotIndex() {
    return snapshot.position.index();
  }

  long getLastIndex() {
    return getSnapshotIndex() + entries.size();
  }

  /** {@code index} must be in {@code [getSnapshotIndex(), getLastIndex()]}. */
  LogPosition getPosition(long index) {
    return index == getSnapshotIndex()
        ? snapshot.position
        : new LogPosition(getEntry(index).term, index);
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Returns the membership after the entry at {@code index}. */
  Membership getMembership(long index) {
    return index == getSnapshotIndex() ? snapshot.membership : getEntry(index).membership;
  }

  Membership getLastMembership() {
    return forcedMembership != null ? forcedMembership : getMembership(getLastIndex());
  }

  /** Returns the voters of every membership from {@code firstIndex} on, except the last entry's. */
  Set<Integer> listVotersFrom(long firstIndex) {
    Set<Integer> voters = new TreeSet<>();
    for (long index = Math.max(firstIndex, getSnapshotIndex()); index < getLastIndex(); index++) {
      voters.addAll(getMembership(index).listAllVoters());
    }
    return voters;
  }

  Entry getEntry(long index) {
    return entries.get(toOffset(index));
  }

  List<Entry> copyEntriesFrom(long index) {
    return List.copyOf(entries.subList(toOffset(index), entries.size()));
  }

  /** Returns whether the log has, or has compacted, the entry at {@code position}. */
  boolean containsPosition(LogPosition position) {
    return position.index() <= getSnapshotIndex()
        || (position.index() <= getLastIndex() && getPosition(position.index()).equals(position));
  }

  /** Returns whether the entry at {@code position} is in the log, but has another term. */
  boolean conflictsWith(LogPosition position) {
    return position.index() >= getSnapshotIndex()
        && position.index() <= getLastIndex()
        && !getPosition(position.index()).equals(position);
  }

  /** Stores an entry at {@code index}, and drops a conflicting suffix. */
  void putEntry(long index, Entry entry) {
    if (!containsPosition(new LogPosition(entry.term, index))) {
      entries.subList(toOffset(index), entries.size()).clear();
      entries.add(entry);
      forcedMembership = null;
    }
  }

  /** Replaces the entries that {@code next} covers, unless the current snapshot is newer. */
  void putSnapshot(Snapshot next) {
    if (next.position.index() > getSnapshotIndex()) {
      int coveredCount =
          containsPosition(next.position) ? toOffset(next.position.index()) + 1 : entries.size();
      entries.subList(0, coveredCount).clear();
      snapshot = next;
    }
  }

  private int toOffset(long index) {
    return (int) (index - getSnapshotIndex() - 1);
  }

  @Override
  public String toString() {
    return "term " + term + " through " + getLastPosition();
  }
}
