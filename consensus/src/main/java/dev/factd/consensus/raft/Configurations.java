package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Membership;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The memberships in a log. Each applies from its append, and until its entry is truncated. */
final class Configurations {
  // Invariant: the first key is at most the index of the log's base.
  private final TreeMap<Long, Membership> memberships = new TreeMap<>();
  private Membership last;

  /** While it is positive, {@code last} is an operator's, until an entry has at least this term. */
  private long forcedTerm;

  Configurations(long baseIndex, Membership membership) {
    memberships.put(baseIndex, membership);
    last = membership;
  }

  Membership getLast() {
    return last;
  }

  long getLastIndex() {
    return memberships.lastKey();
  }

  /** Returns, by index, the membership in effect at {@code index} and all later ones. */
  NavigableMap<Long, Membership> listFrom(long index) {
    return memberships.tailMap(
        Objects.requireNonNullElse(memberships.floorKey(index), index), true);
  }

  void forceMembership(Membership membership, long term) {
    last = membership;
    forcedTerm = term;
  }

  void addMembership(LogPosition position, Membership membership) {
    memberships.put(position.index(), membership);
    if (position.term() >= forcedTerm) {
      forcedTerm = 0;
      last = membership;
    }
  }

  void truncateSuffix(long lastKeptIndex) {
    memberships.tailMap(lastKeptIndex, false).clear();
    if (forcedTerm == 0) {
      last = memberships.lastEntry().getValue();
    }
  }

  void truncatePrefix(long baseIndex) {
    memberships.headMap(listFrom(baseIndex).firstKey()).clear();
  }

  void resetTo(SnapshotInfo snapshot) {
    memberships.clear();
    addMembership(snapshot.position(), snapshot.membership());
  }
}
