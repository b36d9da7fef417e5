package dev.factd.simulation.consensus;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A leader's changes of the group's members. */
final class MemberChanges {
  private final Replica replica;
  private final int nodeId;
  private final RaftLog log;

  MemberChanges(Replica replica) {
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

  private void startStep(Members current, Members target) {
    List<Integer> voters = new ArrayList<>(current.voters());
    // A future voter first catches up as a learner.
    List<Integer> joining = target.voters().stream().filter(id -> !voters.contains(id)).toList();
    List<Integer> leaving = voters.stream().filter(id -> !target.voters().contains(id)).toList();
    if (!joining.isEmpty()) {
      if (replica.replicator.hasCommittedEntries(joining.getFirst())) {
        voters.add(joining.getFirst());
      }
    } else if (leaving.contains(nodeId)) {
      replica.sendMessage(
          replica.consensus.scheduler.drawElement(target.voters()),
          peer -> peer.election.campaign());
    } else if (!leaving.isEmpty()) {
      voters.remove(/* element */ leaving.getFirst());
    }
    Stream<Integer> learners = Stream.concat(target.learners().stream(), joining.stream());
    Members next = new Members(voters, learners.filter(id -> !voters.contains(id)).toList());
    if (!next.equals(current)) {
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
