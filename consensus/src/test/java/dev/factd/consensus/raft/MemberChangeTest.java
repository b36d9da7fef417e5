package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.rejoin.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberChangeTest {
  private static final Members FIRST_TWO = new Members(List.of(0, 1), List.of());

  private TestGroup group = TestGroup.startGroup(3, 3);

  @Test
  void changeWaitsForACommitInTheCurrentTerm() {
    group.dropFilter = TestGroup.Envelope::hasEntries;
    group.runElection(0);

    group.getCore(0).changeMembers(FIRST_TWO);

    assertThat(group.getCore(0).isLeader()).isTrue();
    assertThat(group.getCore(0).getMembership().members()).isEqualTo(group.initialMembers);
  }

  @Test
  void truncatedConfigurationIsReverted() {
    group.isolateNodes(0);
    group.proposeEntries(0, 1, 10);
    group.getCore(0).changeMembers(FIRST_TWO);
    group.runElection(1);
    assertThat(group.getCore(0).getMembership().members()).isEqualTo(FIRST_TWO);

    group.healNetwork();
    group.runFor(500);

    assertThat(group.getCore(0).getQuorum(1).voterSets()).containsExactly(List.of(0, 1, 2));
  }

  @Test
  void jointConfigurationNeedsAMajorityOfTheOldVoters() {
    group = TestGroup.startGroup(2, 2);
    group.isolateNodes(1);

    group.getCore(0).changeMembers(new Members(List.of(0), List.of()));
    group.runUntilIdle();

    assertThat(group.getCore(0).getCommitIndex()).isEqualTo(1);
    assertThat(group.getCore(0).getQuorum(1).isReachedBy(id -> id == 0)).isFalse();
  }

  @Test
  void newSingleVoterConfirmsNothingAloneUntilItsStateMachineHasTheChange() {
    group = TestGroup.startGroup(2, 2);
    RaftCore leader = group.getCore(0);

    leader.changeMembers(new Members(List.of(0), List.of()));
    group.runUntilIdle();

    assertThat(leader.getQuorum(1).isReachedBy(id -> id == 0)).isFalse();
    assertThat(leader.getQuorum(leader.getCommitIndex()).isReachedBy(id -> id == 0)).isTrue();
    assertThat(group.getReplica(1).applied).isEqualTo(leader.getLastPosition());
  }

  @Test
  void learnerIsPromotedOnlyOnceItHasCaughtUp() {
    group = TestGroup.startGroup(2, 1);
    group.getReplica(1).isDiskPaused = true;
    group.proposeEntries(0, 1, 10);
    group.runFor(1_000);
    group.getCore(0).changeMembers(FIRST_TWO);
    assertThat(group.getCore(0).getMembership().members()).isEqualTo(group.initialMembers);

    group.getReplica(1).isDiskPaused = false;
    group.runUntilIdle();
    group.getCore(0).changeMembers(FIRST_TWO);
    group.runUntilIdle();

    assertThat(group.getCore(1).getMembership()).isEqualTo(new Membership(FIRST_TWO, List.of()));
  }

  @Test
  void learnerWithSlowSyncsIsPromotedWhileEntriesArrive() {
    group = TestGroup.startGroup(2, 1);
    group.getReplica(1).isDiskPaused = true;

    for (int syncCount = 0; syncCount < 5; syncCount++) {
      group.getReplica(1).disk.completeWrites(Integer.MAX_VALUE);
      group.proposeEntries(0, 1, 10);
      group.runFor(1_500);
      group.getCore(0).changeMembers(FIRST_TWO);
    }

    assertThat(group.getCore(0).getMembership().members()).isEqualTo(FIRST_TWO);
  }

  @Test
  void demotionThatCannotCommitIsWithdrawn() {
    group.dropFilter = _ -> true;
    group.getCore(0).changeMembers(new Members(List.of(0, 1), List.of(2)));
    group.runFor(5_000);

    group.isolateNodes(1);
    group.runFor(5_000);

    assertThat(group.listLeaderIds()).containsExactly(0);
    assertThat(group.getCore(2).getMembership().members()).isEqualTo(group.initialMembers);
  }

  @Test
  void changeIsNotWithdrawnAgainBecauseAllSyncsAreSlow() {
    group.replicas.forEach(replica -> replica.isDiskPaused = true);

    for (int syncCount = 0; syncCount < 8; syncCount++) {
      group.getCore(0).changeMembers(FIRST_TWO);
      group.runFor(12_000);
      group.replicas.forEach(replica -> replica.disk.completeWrites(Integer.MAX_VALUE));
      group.runUntilIdle();
    }

    assertThat(group.getCore(0).getMembership(group.getCore(0).getCommitIndex()))
        .isEqualTo(new Membership(FIRST_TWO, List.of()));
  }

  /** The earlier leader may have committed the joint entry, and appended the final one. */
  @Test
  void inheritedChangeIsNotWithdrawn() {
    group.dropFilter = envelope -> envelope.message() instanceof AppendReply;
    group.getCore(0).changeMembers(FIRST_TWO);
    group.runUntilIdle();
    group.runElection(1);
    assertThat(group.listLeaderIds()).containsExactly(1);

    group.isolateNodes(1);
    group.runFor(5_000);

    assertThat(group.getCore(1).getMembership().previousVoters()).containsExactly(0, 1, 2);
  }

  @Test
  void groupElectsALeaderIfOnlyTheLearnerHasTheWithdrawalOfItsPromotion() {
    group = TestGroup.startGroup(4, 3);
    group.dropFilter = envelope -> envelope.message() instanceof AppendReply;
    group.getCore(0).changeMembers(new Members(List.of(0, 1, 2, 3), List.of()));
    group.runUntilIdle();
    group.isolateNodes(0, 3);
    for (int stepCount = 0; group.getCore(0).isLeader(); stepCount++) {
      assertThat(stepCount).isLessThan(50);
      group.runFor(100);
    }
    assertThat(group.getCore(3).getMembership().members()).isEqualTo(group.initialMembers);

    group.isolateNodes(0);
    group.runFor(5_000);

    assertThat(group.listLeaderIds()).hasSize(1).containsAnyOf(1, 2);
  }

  @Test
  void voterThatHasMissedItsRemovalStopsAskingForVotes() {
    group.isolateNodes(2);
    group.getCore(0).changeMembers(FIRST_TWO);
    group.runFor(5_000);
    group.healNetwork();
    group.runFor(1_000);

    group.sentMessages.clear();
    group.runFor(60_000);

    assertThat(group.sentMessages).noneMatch(envelope -> envelope.senderId() == 2);
  }

  @Test
  void promotedLearnerVotesBeforeItLearnsOfItsPromotion() {
    group = TestGroup.startGroup(3, 2);
    group.isolateNodes(2);
    group.getCore(0).changeMembers(new Members(List.of(0, 1, 2), List.of()));
    group.runUntilIdle();
    assertThat(group.getCore(2).getMembership().members().learners()).containsExactly(2);

    group.isolateNodes(0);
    group.runFor(3_000);

    assertThat(group.listLeaderIds()).containsExactly(1);
  }

  @Test
  void leaderThatFinishesItsOwnRemovalStepsDown() {
    electOutgoingVoter();

    group.dropFilter = envelope -> envelope.message() instanceof RaftMessage.TimeoutNow;
    group.runFor(300);

    assertThat(group.listLeaderIds()).isEmpty();
    assertThat(group.sentMessages).anyMatch(group.dropFilter);
    assertThat(group.getCore(1).getQuorum(0).isReachedBy(id -> id == 1)).isFalse();
  }

  @Test
  void groupElectsALeaderIfOnlyTheOutgoingVoterHasItsRemoval() {
    electOutgoingVoter();
    assertThat(group.getReplica(1).propose(10)).isFalse();
    group.getReplica(1).restart();

    group.healNetwork();
    group.runFor(3_000);

    assertThat(group.listLeaderIds()).containsExactly(0);
    group.assertConverged();
  }

  /** Node 1 of two inherits its removal, and appends the last entry of it, which is lost. */
  private void electOutgoingVoter() {
    group = TestGroup.startGroup(2, 2);
    Membership removal = new Membership(new Members(List.of(0), List.of()), List.of());
    group.dropFilter = envelope -> envelope.message() instanceof AppendReply;
    group.getCore(0).changeMembers(removal.members());
    group.runUntilIdle();
    group.dropFilter =
        envelope ->
            envelope.message() instanceof AppendRequest request
                && request.entries().stream().anyMatch(entry -> removal.equals(entry.membership()));
    group.runElection(1);
    assertThat(group.listLeaderIds()).containsExactly(1);
    assertThat(group.getCore(1).getMembership()).isEqualTo(removal);
  }
}
