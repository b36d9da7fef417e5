package dev.factd.consensus.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.CommitNotice;
import dev.factd.consensus.raft.RaftState.Role;
import dev.factd.consensus.rejoin.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of leadership: it appends, commits and changes the members. */
final class Leader {
  private final RaftState state;
  private final RaftLog log;
  private final int nodeId;

  /** The other members of the last committed configuration and of later ones. */
  private final Map<Integer, Replicator> replicators = new TreeMap<>();

  private final long termStartIndex;
  private long nextSequence;
  private long appendedBytes;
  private long commitWaitStartNanos = Timers.NEVER;

  /** {@code membership} becomes the first entry of the term. */
  Leader(RaftState state, Membership membership) {
    this.state = state;
    log = state.log;
    nodeId = state.config.nodeId();
    state.role = Role.LEADER;
    state.leaderId = nodeId;
    termStartIndex = log.getLastIndex() + 1;
    appendMembership(membership);
  }

  long takeSequence() {
    return nextSequence++;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  @Nullable Replicator findReplicator(int memberId) {
    return replicators.get(memberId);
  }

  boolean isCaughtUp(int memberId) {
    return matchesReplicator(memberId, Replicator::isCaughtUp);
  }

  /** Returns whether the voters that pass {@code filter} form a majority. */
  boolean hasMajority(boolean includesLeader, Predicate<Replicator> filter) {
    return state
        .getMembership()
        .hasMajority(id -> id == nodeId ? includesLeader : matchesReplicator(id, filter));
  }

  boolean hasOtherVoter(Predicate<Replicator> filter) {
    return state.getMembership().listAllVoters().stream()
        .anyMatch(id -> matchesReplicator(id, filter));
  }

  private boolean matchesReplicator(int memberId, Predicate<Replicator> filter) {
    Replicator replicator = replicators.get(memberId);
    return replicator != null && filter.test(replicator);
  }

  void appendPayload(byte[] payload) {
    log.appendEntry(new Entry(state.getTerm(), log.getLastIndex() + 1, payload, null));
    appendedBytes += payload.length;
  }

  /** A term starts with a configuration, so this also waits for a commit in this term. */
  boolean mayChangeMembers() {
    return log.getCommitIndex() >= log.configurations.getLastIndex();
  }

  /** Voters change through a joint configuration, which the rejoin rule relies on. */
  void startChange(Members next) {
    List<Integer> voters = state.getMembership().members().voters();
    appendMembership(new Membership(next, voters.equals(next.voters()) ? List.of() : voters));
  }

  /**
   * Returns whether this term has started a change of voters that is still uncommitted. No log then
   * has the final configuration, so every quorum includes a majority of the previous voters. The
   * joint configuration of an earlier term gives no such guarantee.
   */
  boolean mayWithdrawChange() {
    return !state.getMembership().previousVoters().isEmpty()
        && log.configurations.getLastIndex() > termStartIndex;
  }

  /**
   * Returns the last index that members may get. A joint configuration permits no takeover, so the
   * leader of two voters sends it only once it is durable here. It cannot commit earlier anyway.
   */
  long getLastSendableIndex() {
    long changeIndex = log.configurations.getLastIndex();
    return state.getMembership().previousVoters().size() == 2
            && mayWithdrawChange()
            && log.getDurableIndex() < changeIndex
        ? changeIndex - 1
        : log.getLastIndex();
  }

  /** Returns to the previous voters. Requires {@link #mayWithdrawChange}. */
  void withdrawChange() {
    appendMembership(new Membership(state.getMembership().getEffectiveMembers(), List.of()));
  }

  long getCommitWaitNanos() {
    return Math.max(0, state.timers.getNanos() - commitWaitStartNanos);
  }

  private void appendMembership(Membership membership) {
    log.appendEntry(new Entry(state.getTerm(), log.getLastIndex() + 1, null, membership));
    appendedBytes += ConsensusGroup.LEARNER_BATCH_BYTES; // Learners get the entry at once.
    for (int memberId : listOtherMembers()) {
      replicators.computeIfAbsent(memberId, id -> new Replicator(id, state, this));
    }
  }

  private Set<Integer> listOtherMembers() {
    Set<Integer> memberIds = new TreeSet<>();
    for (Membership membership :
        log.configurations.listFrom(Math.max(log.getCommitIndex(), termStartIndex)).values()) {
      memberIds.addAll(membership.listAllVoters());
      memberIds.addAll(membership.members().learners());
    }
    memberIds.remove(nodeId);
    return memberIds;
  }

  /** Commits what a majority has stored, and sends what is due. */
  void advanceReplication() {
    Membership membership = state.getMembership();
    long previousCommitIndex = log.getCommitIndex();
    long majorityIndex = findMajorityIndex(membership.members().voters());
    if (!membership.previousVoters().isEmpty()) {
      majorityIndex = Math.min(majorityIndex, findMajorityIndex(membership.previousVoters()));
    }
    if (!state.witnessIds.isEmpty()) {
      majorityIndex = Math.min(majorityIndex, findWitnessedIndex());
    }
    // Callers bound the uncommitted bytes, so this bounds the memory of a leader with a slow disk.
    if (log.hasUnsyncedBytesAbove(state.config.cacheBytes())) {
      majorityIndex = Math.min(majorityIndex, log.getDurableIndex());
    }
    // An entry of an earlier term can be replaced although a majority has it.
    if (majorityIndex >= termStartIndex) {
      boolean wasChanging = log.getCommitIndex() < log.configurations.getLastIndex();
      log.commitThrough(majorityIndex);
      if (wasChanging && majorityIndex >= log.configurations.getLastIndex()) {
        onMembershipCommitted(membership);
      }
    }
    if (log.getCommitIndex() == log.getLastIndex()) {
      commitWaitStartNanos = Timers.NEVER;
    } else if (log.getCommitIndex() > previousCommitIndex || commitWaitStartNanos == Timers.NEVER) {
      commitWaitStartNanos = state.timers.getNanos();
    }
    state.replicatedIndex = log.getCommitIndex();
    for (Replicator replicator : replicators.values()) {
      state.replicatedIndex = Math.min(state.replicatedIndex, replicator.getMatchIndex());
    }
    replicators.values().forEach(Replicator::sendDueMessages);
  }

  private void onMembershipCommitted(Membership membership) {
    Set<Integer> removedIds = new TreeSet<>(replicators.keySet());
    removedIds.removeAll(listOtherMembers());
    for (int removedId : removedIds) {
      replicators.remove(removedId);
      state.sendMessage(
          removedId, new CommitNotice(state.getTerm(), log.getPosition(log.getCommitIndex())));
    }
    if (!membership.previousVoters().isEmpty()) {
      appendMembership(new Membership(membership.members(), List.of()));
    }
  }

  private long findMajorityIndex(List<Integer> voters) {
    long[] indexes = new long[voters.size()];
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = getStoredIndex(voters.get(index));
    }
    Arrays.sort(indexes);
    return indexes[(indexes.length - 1) / 2];
  }

  private long findWitnessedIndex() {
    return state.witnessIds.stream()
        .filter(id -> id == nodeId || replicators.containsKey(id))
        .mapToLong(this::getStoredIndex)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private long getStoredIndex(int voterId) {
    if (voterId == nodeId) {
      return log.getDurableIndex();
    }
    return Objects.requireNonNull(replicators.get(voterId)).getMatchIndex();
  }

  long findCatchUpIndex() {
    return replicators.values().stream()
        .filter(Replicator::isCatchingUp)
        .mapToLong(Replicator::getMatchIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the last index that no responsive member will need from the memory. */
  long findUnneededIndex() {
    long index = log.getLastIndex();
    for (Replicator replicator : replicators.values()) {
      if (replicator.isResponsive()) {
        index = Math.min(index, Math.max(replicator.getMatchIndex(), log.getBaseIndex()));
      }
    }
    return index;
  }
}
