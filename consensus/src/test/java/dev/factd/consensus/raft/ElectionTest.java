package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.TimeoutNow;
import dev.factd.consensus.raft.RaftMessage.VoteReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  private TestGroup group = TestGroup.startGroup(3, 3);

  @Test
  void voteIsSentOnlyAfterItsSyncAndSurvivesARestart() {
    group.isolateNodes(0);
    group.getReplica(2).isDiskPaused = true;
    group.runElection(1);
    assertThat(group.getCore(1).isLeader()).isFalse();

    group.getReplica(2).isDiskPaused = false;
    group.dropFilter = group.dropFilter.or(TestGroup.Envelope::hasEntries);
    group.runUntilIdle();
    group.getReplica(2).restart();
    group.isolateNodes(1);
    group.runElection(0);

    assertThat(group.getCore(0).getTerm()).isEqualTo(group.getCore(1).getTerm());
    assertThat(group.listLeaderIds()).containsExactly(1);
  }

  @Test
  void recoveringReplicaNeitherVotesNorCampaigns() {
    group.getReplica(2).isRecovering = true;
    group.isolateNodes(0);

    group.runFor(10_000);

    assertThat(group.listLeaderIds()).isEmpty();
    assertThat(group.replicas).allMatch(replica -> replica.core.getTerm() == 1);
  }

  @Test
  void votesOfLearnersAndOfEarlierTermsDoNotCount() {
    group = TestGroup.startGroup(4, 3);
    group.isolateNodes(1);
    group.runElection(1);
    RaftCore candidate = group.getCore(1);

    candidate.receiveMessage(3, new VoteReply(candidate.getTerm(), false, true));
    candidate.receiveMessage(2, new VoteReply(candidate.getTerm() - 1, false, true));
    candidate.receiveMessage(2, new VoteReply(candidate.getTerm(), true, true));
    group.runUntilIdle();

    assertThat(candidate.isLeader()).isFalse();
  }

  @Test
  void messageOfTheLeaderCancelsAPreVote() {
    group.isolateNodes(1);
    group.runFor(5_000);
    group.healNetwork();
    group.runFor(1_000);

    group.getCore(1).receiveMessage(2, new VoteReply(2, true, true));
    group.runUntilIdle();

    assertThat(group.getCore(1).getTerm()).isEqualTo(1);
  }

  @Test
  void followerThatDoesNotHearTheLeaderDoesNotDeposeIt() {
    group.dropFilter = envelope -> envelope.senderId() == 0 && envelope.receiverId() == 1;

    group.runFor(30_000);

    assertThat(group.listLeaderIds()).containsExactly(0);
    assertThat(group.replicas).allMatch(replica -> replica.core.getTerm() == 1);
  }

  @Test
  void leaderThatHearsNoFollowerIsReplaced() {
    group.dropFilter = envelope -> envelope.receiverId() == 0;

    group.runFor(4_000);

    assertThat(group.listLeaderIds()).hasSize(1).doesNotContain(0);
  }

  @ParameterizedTest(name = "isLeaderStalled: {0}")
  @ValueSource(booleans = {true, false})
  void replicasThatHaveStalledBeforeMayStallForLongerThanTheTimeout(boolean isLeaderStalled) {
    stallReplicas(isLeaderStalled, 700);

    stallReplicas(isLeaderStalled, 1_800);

    assertThat(group.listLeaderIds()).containsExactly(0);
    assertThat(group.getCore(0).getTerm()).isEqualTo(1);
  }

  @Test
  void leaderThatHasStalledBeforeIsReplacedAtOnceWhenItsNodeIsDown() {
    stallReplicas(true, 900);

    group.isolateNodes(0);
    List.of(1, 2).forEach(nodeId -> group.getCore(nodeId).onPeerDown(0));
    group.runFor(10);

    assertThat(group.listLeaderIds()).containsAnyOf(1, 2);
  }

  @Test
  void leaderThatHasStalledBeforeIsReplacedAfterThreeTimeouts() {
    stallReplicas(true, 900);

    stallReplicas(true, 3_300);

    assertThat(group.listLeaderIds()).hasSize(1).doesNotContain(0);
  }

  /** Either node 0 or both of its followers send nothing. */
  private void stallReplicas(boolean isLeaderStalled, long durationMillis) {
    group.proposeEntries(0, 1, 10);
    group.dropFilter = envelope -> (envelope.senderId() == 0) == isLeaderStalled;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      if (group.getCore(0).isLeader()) {
        group.proposeEntries(0, 1, 0);
      }
      group.runFor(100);
    }
    group.healNetwork();
    group.runFor(400);
  }

  @Test
  void leaderWhoseEntriesAreAllLostIsReplaced() {
    group.dropFilter = envelope -> envelope.senderId() == 0 && envelope.hasEntries();
    group.proposeEntries(0, 1, 10);

    group.runFor(4_000);

    assertThat(group.getCore(0).getEntryLossCount()).isEqualTo(1);
    assertThat(group.listLeaderIds()).hasSize(1).doesNotContain(0);
  }

  /** Entries and probes get lost until the connection's timeout of 4 s, and then only entries. */
  @Test
  void leaderWhoseLargePacketsAreLostIsReplacedBeforeASecondConnectionTimeout() {
    group.dropFilter = envelope -> envelope.message() instanceof RaftMessage.AppendRequest;
    group.proposeEntries(0, 1, 10);
    group.runFor(4_000);
    int firstIndex = group.sentMessages.size();
    group.dropFilter =
        envelope ->
            envelope.senderId() == 0
                && envelope.message() instanceof RaftMessage.AppendRequest
                && group.sentMessages.stream()
                    .skip(firstIndex)
                    .anyMatch(
                        sent -> sent.hasEntries() && sent.receiverId() == envelope.receiverId());

    group.runFor(3_500);

    assertThat(group.listLeaderIds()).hasSize(1).doesNotContain(0);
  }

  @Test
  void votersWhoseSyncsAllTakeOverTenTimeoutsElectALeader() {
    group.isolateNodes(0);
    group.replicas.forEach(replica -> replica.isDiskPaused = true);

    for (int syncCount = 0;
        syncCount < 30 && group.getReplica(1).applied.term() == 1;
        syncCount++) {
      group.runFor(12_000);
      group.replicas.forEach(replica -> replica.disk.completeWrites(Integer.MAX_VALUE));
    }

    assertThat(group.getReplica(1).applied.term()).isGreaterThan(1);
  }

  @Test
  void leaderWhoseDiskHangsTransfersItsLeadership() {
    group.getReplica(0).isDiskPaused = true;
    group.proposeEntries(0, 1, 10);

    group.runFor(12_000);

    assertThat(group.listLeaderIds()).containsExactly(1);
  }

  @Test
  void idleGroupSendsOneHeartbeatASecondAndFailsOverWithoutATimeout() {
    group.runFor(3_000);
    group.sentMessages.clear();
    group.runFor(10_000);
    assertThat(group.sentMessages).hasSize(10 * 2 * 2);

    group.isolateNodes(0);
    List.of(1, 2).forEach(nodeId -> group.getCore(nodeId).onPeerDown(0));
    group.runFor(10);

    assertThat(group.listLeaderIds()).containsAnyOf(1, 2);
    assertThat(group.getCore(1).getTerm()).isEqualTo(2);
  }

  @Test
  void pauseOfAllProcessesCausesNoElection() {
    group.advanceTime(MILLISECONDS.toNanos(60_000));
    group.runFor(5_000);

    assertThat(group.replicas).allMatch(replica -> replica.core.getTerm() == 1);
  }

  @Test
  void syncsThatOutlastTheTimeoutDelayAnElectionButDoNotPreventIt() {
    group.isolateNodes(0);
    group.replicas.forEach(replica -> replica.isDiskPaused = true);

    for (int syncCount = 0; syncCount < 15; syncCount++) {
      group.runFor(3_000);
      group.replicas.forEach(replica -> replica.disk.completeWrites(Integer.MAX_VALUE));
    }

    assertThat(group.getReplica(1).applied.term()).isGreaterThan(1);
  }

  @Test
  void transferWaitsForTheLastEntry() {
    group.getReplica(0).propose(10);
    group.getCore(0).transferLeadership(List.of(2));
    assertThat(group.getReplica(0).propose(10)).isFalse();

    group.runUntilIdle();

    assertThat(group.listLeaderIds()).containsExactly(2);
    assertThat(group.getReplica(2).applied).isEqualTo(new LogPosition(2, 3));
  }

  @Test
  void transferThatTimesOutEndsTheTermAndIsNotRepeatedAtOnce() {
    group.dropFilter = envelope -> envelope.message() instanceof TimeoutNow;
    group.getCore(0).transferLeadership(List.of(2));
    group.runFor(1_100);

    group.getCore(0).transferLeadership(List.of(2));

    assertThat(group.getCore(0).propose(1, new byte[1])).isFalse();
    assertThat(group.getCore(0).propose(2, new byte[1])).isTrue();
  }
}
