package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** What the state machines of all processes have seen, and the invariants over it. */
final class History {
  private final Map<Long, Long> stateHashesByIndex = new HashMap<>();
  private final Set<Long> leaderTerms = new HashSet<>();
  private final long[] appliedIndexes;
  private LogPosition lastPosition = LogPosition.EMPTY;
  private CommittedMembers committedMembers;

  /** The last index that a majority of the committed voters has applied. */
  private long stableIndex;

  /** Whether an operator's recovery has started, which may lose the entries before its epoch. */
  private boolean isRecovered;

  History(Members members) {
    committedMembers = CommittedMembers.createFounding(members);
    appliedIndexes = new long[members.voters().size() + members.learners().size()];
  }

  static void checkInvariant(boolean condition, String invariant) {
    if (!condition) {
      throw new AssertionError("violated: " + invariant);
    }
  }

  long getLastIndex() {
    return lastPosition.index();
  }

  Members getMembers() {
    return committedMembers.members();
  }

  void startRecovery() {
    isRecovered = true;
  }

  private boolean mayBeLost(long index) {
    return isRecovered && !RecoveryEpoch.isBetween(0, index);
  }

  void recordEntry(LogPosition position, long stateHash) {
    if (!mayBeLost(position.index())) {
      checkInvariant(
          stateHashesByIndex.computeIfAbsent(position.index(), _ -> stateHash) == stateHash,
          "all replicas have the same state at one index");
      lastPosition = LogPosition.max(lastPosition, position);
    }
  }

  void recordLeader(long term) {
    checkInvariant(leaderTerms.add(term), "a term has one leader");
  }

  void recordMembers(CommittedMembers members) {
    if (members.position().compareTo(committedMembers.position()) > 0) {
      committedMembers = members;
    }
  }

  void checkCatchUp(long startIndex, long appliedIndex) {
    checkInvariant(
        mayBeLost(startIndex) || appliedIndex >= startIndex,
        "a replica that has caught up has every entry from before its start");
  }

  /** Checks a leadership check and a barrier whose replies are all sent at this instant. */
  void checkQuorums(List<NodeProcess> processes) {
    Replica[] replicas = new Replica[appliedIndexes.length];
    for (NodeProcess process : processes) {
      if (process.replica.getVotingTerm() != ConsensusGroup.RECOVERING) {
        replicas[process.nodeId] = process.replica;
        appliedIndexes[process.nodeId] = process.replica.getAppliedIndex();
      }
    }
    for (NodeProcess process : processes) {
      long term = process.stateMachine.leaderTerm;
      if (term != 0
          && term < lastPosition.term()
          && !mayBeLost(process.replica.getAppliedIndex())) {
        IntPredicate isConfirming =
            id -> replicas[id] != null && replicas[id].getVotingTerm() <= term;
        checkInvariant(
            !process.replica.getQuorum().isReachedBy(isConfirming),
            "no quorum confirms a leader after a later one has committed");
      }
    }
    if (!isRecovered) {
      checkBarrier(replicas);
    }
  }

  private void checkBarrier(Replica[] replicas) {
    for (long index : appliedIndexes) {
      if (index > stableIndex
          && Quorum.hasMajority(getMembers().voters(), id -> appliedIndexes[id] >= index)) {
        stableIndex = index;
      }
    }
    // Removes each lagging replica that cannot count, until only those of a barrier remain.
    Set<Integer> laggingIds = new HashSet<>();
    for (int id = 0; id < replicas.length; id++) {
      if (replicas[id] != null && appliedIndexes[id] < stableIndex) {
        laggingIds.add(id);
      }
    }
    for (int count = laggingIds.size(); count > 0; count--) {
      laggingIds.removeIf(id -> !replicas[id].getQuorum().isReachedBy(laggingIds::contains));
    }
    checkInvariant(laggingIds.isEmpty(), "each barrier includes a replica with the stable index");
  }
}
