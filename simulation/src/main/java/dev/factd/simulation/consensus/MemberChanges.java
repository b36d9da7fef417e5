package dev.factd.simulation.consensus;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.MemberSteps;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import java.util.List;

/** A leader's changes of the group's members. */
final class MemberChanges {
  private final LegacyReplica replica;
  private final int nodeId;
  private final RaftLog log;

  MemberChanges(LegacyReplica replica) {
    this.replica = replica;
    this.nodeId = replica.getNodeId();
    this.log = replica.log;
  }

  /** See {@link ConsensusGroup#changeMembers}. */
  void changeMembers(Members target) {
    Membership membership = log.getLastMembership();
    if (replica.isLeader()
        && replica.applier.getPosition().term() == log.term
        && membership.previousVoters().isEmpty()
        && log.getMembership(replica.getCommitIndex()).equals(membership)
        && replica.applier.hasReportedMembers(membership.members())) {
      startStep(membership.members(), target);
    }
  }

  /** See {@link ConsensusGroup#transferLeadership}. */
  void transferToFirstOf(List<Integer> candidateIds) {
    if (replica.isLeader()) {
      candidateIds.stream()
          .filter(log.getLastMembership().members().voters()::contains)
          .filter(replica.replicator::isCaughtUp)
          .findFirst()
          .ifPresent(voter -> replica.sendMessage(voter, peer -> peer.election.campaign()));
    }
  }

  private void startStep(Members current, Members target) {
    Members next =
        MemberSteps.planNextStep(current, target, nodeId, replica.replicator::isCaughtUp);
    if (!next.voters().contains(nodeId)) {
      transferToFirstOf(target.voters());
    } else if (!next.equals(current)) {
      // Voters change through a joint configuration, as in the production library.
      List<Integer> previousVoters =
          next.voters().equals(current.voters()) ? List.of() : current.voters();
      replica.replicator.appendEntry(
          new RaftLog.Entry(log.term, null, new Membership(next, previousVoters)));
    }
  }

  /** Leaves a committed joint configuration, and steps down once this replica is no voter. */
  void completeVoterChange() {
    Membership membership = log.getLastMembership();
    if (!membership.equals(log.getMembership(replica.getCommitIndex()))) {
      return;
    }
    if (!membership.previousVoters().isEmpty()) {
      replica.replicator.appendEntry(
          new RaftLog.Entry(log.term, null, new Membership(membership.members(), List.of())));
    } else if (!membership.members().voters().contains(nodeId)) {
      replica.becomeFollower();
    }
  }
}
