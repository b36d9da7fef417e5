package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private TestGroup group = TestGroup.startGroup(3, 3);

  @Test
  void readThatMixesTwoLogsIsDiscarded() {
    TestGroup group = TestGroup.startGroup(3, 3);
    group.proposeEntries(0, 1, 10);
    RaftCore core = group.getCore(1);
    List<Entry> entries =
        List.of(new Entry(0, 3, new byte[0], null), new Entry(1, 4, new byte[0], null));
    RaftMessage.AppendRequest request =
        new RaftMessage.AppendRequest(
            1,
            100,
            core.getLastPosition(),
            List.of(new Entry(1, 3, new byte[0], null), entries.getLast()),
            2);
    core.receiveMessage(0, request);

    core.onEntriesRead(CommittedEntries.READER_ID, entries);

    assertThat(core.takeCommittedEntries(Integer.MAX_VALUE)).isEmpty();
  }

  @Test
  void leaderSendsBeforeItsSyncAndCountsItselfAfterIt() {
    group.isolateNodes(2);
    group.getReplica(0).isDiskPaused = true;
    group.proposeEntries(0, 1, 10);
    assertThat(group.getReplica(1).disk.entries).hasSize(2);
    assertThat(group.getCore(0).getCommitIndex()).isEqualTo(1);

    group.getReplica(0).isDiskPaused = false;
    group.runUntilIdle();

    assertThat(group.getReplica(1).applied.index()).isEqualTo(2);
  }

  @Test
  void commitsWaitForALeaderWhoseUnsyncedEntriesFillTheCache() {
    group.getReplica(0).isDiskPaused = true;
    for (int index = 0; index < 3; index++) {
      group.proposeEntries(0, 1, TestGroup.WINDOW_BYTES - Entry.OVERHEAD_BYTES);
    }
    assertThat(group.getCore(0).getCommitIndex()).isEqualTo(3);

    group.getReplica(0).isDiskPaused = false;
    group.runUntilIdle();

    group.assertConverged();
  }

  @Test
  void idleLeaderRepairsAFollowerThatHasLostItsDisk() {
    group.proposeEntries(0, 50, 100);
    group.getReplica(1).disk = new TestDisk();
    group.getReplica(1).restart();

    group.runFor(2_000);

    group.assertConverged();
    assertThat(group.getCore(0).getTerm()).isEqualTo(1);
  }

  @Test
  void lateHeartbeatReplyDelaysNoEntry() {
    group.proposeEntries(0, 1, 10);
    group.getCore(0).receiveMessage(1, new RaftMessage.HeartbeatReply(1, new LogPosition(1, 1)));

    group.proposeEntries(0, 1, 10);

    group.assertConverged();
  }

  @Test
  void majorityDoesNotCommitAnEntryOfAnEarlierTerm() {
    group.isolateNodes(0);
    group.proposeEntries(0, 1, TestGroup.WINDOW_BYTES);
    group.dropFilter =
        envelope ->
            envelope.message() instanceof AppendRequest request
                && request.entries().stream().anyMatch(entry -> entry.term() == 2);

    group.runElection(0);
    group.runFor(500);

    assertThat(group.replicas).allMatch(replica -> replica.disk.hasEntry(new LogPosition(1, 2)));
    assertThat(group.getCore(0).getCommitIndex()).isEqualTo(1);
  }

  @Test
  void duplicateRequestTruncatesNothing() {
    group.isolateNodes(1);
    receiveEntries(1, 1, createEntry(1, 2), createEntry(1, 3));

    receiveEntries(1, 1, createEntry(1, 2));

    assertThat(group.getReplica(1).disk.entries).hasSize(3);
  }

  @Test
  void followerCommitsOnlyWhatTheRequestHasVerified() {
    group.isolateNodes(1);
    receiveEntries(1, 1, createEntry(1, 2));

    receiveEntries(2, 2);
    group.getCore(1).receiveMessage(0, new Heartbeat(2, new LogPosition(2, 2), 0, false));

    assertThat(group.getCore(1).getCommitIndex()).isEqualTo(1);
  }

  @Test
  void acknowledgementOfAnEarlierTermDoesNotCount() {
    group.runElection(0);
    group.isolateNodes(0);
    group.proposeEntries(0, 1, 10);
    RaftCore leader = group.getCore(0);

    // Its sequence would make the replies of this term look outdated.
    leader.receiveMessage(1, new AppendReply(1, 1_000, true, new LogPosition(1, 1)));
    group.isolateNodes(2);
    group.runFor(500);

    assertThat(leader.getCommitIndex()).isEqualTo(3);
  }

  @Test
  void lateSyncDoesNotMakeTheReplacementOfItsEntryDurable() {
    group.isolateNodes(1);
    TestReplica follower = group.getReplica(1);
    follower.isDiskPaused = true;
    receiveEntries(1, 1, createEntry(1, 2));
    receiveEntries(2, 1);
    int earlierWriteCount = follower.disk.pendingWrites.size();
    receiveEntries(2, 1, createEntry(2, 2));
    AppendReply acknowledgement = new AppendReply(2, 0, true, new LogPosition(2, 2));

    follower.disk.completeWrites(earlierWriteCount);
    group.runUntilIdle();
    assertThat(group.sentMessages).noneMatch(sent -> sent.message().equals(acknowledgement));

    follower.isDiskPaused = false;
    group.runUntilIdle();
    assertThat(group.sentMessages).anyMatch(sent -> sent.message().equals(acknowledgement));
  }

  @Test
  void windowBoundsTheBytesToASilentFollower() {
    group.isolateNodes(2);
    group.sentMessages.clear();

    group.proposeEntries(0, 100, 250 - Entry.OVERHEAD_BYTES);
    group.runFor(5_000);
    assertThat(countRequestsWithEntries(2)).isEqualTo(TestGroup.WINDOW_BYTES / 250);

    group.healNetwork();
    group.runFor(200);
    group.assertConverged();
  }

  @Test
  void largeEntryIsNotSentAgainWhileASlowLinkCarriesIt() {
    Predicate<TestGroup.Envelope> isDelayed =
        envelope -> envelope.receiverId() == 2 && envelope.message() instanceof AppendRequest;
    group.dropFilter = isDelayed;
    group.sentMessages.clear();
    group.proposeEntries(0, 1, 7 << 20);
    group.runFor(30_000);

    group.healNetwork();
    group.sentMessages.stream().filter(isDelayed).forEach(group::deliverMessage);
    group.runFor(1_000);

    group.assertConverged();
    assertThat(countRequestsWithEntries(2)).isEqualTo(1);
  }

  @Test
  void largeEntryThatAProbeHasOvertakenIsNotSentAgain() {
    Predicate<TestGroup.Envelope> isRequest =
        envelope -> envelope.receiverId() == 2 && envelope.message() instanceof AppendRequest;
    group.dropFilter = isRequest;
    group.sentMessages.clear();
    group.proposeEntries(0, 1, 7 << 20);
    group.runFor(1_000);
    List<TestGroup.Envelope> requests = group.sentMessages.stream().filter(isRequest).toList();
    assertThat(requests.getLast().hasEntries()).isFalse();

    group.healNetwork();
    group.deliverMessage(requests.getLast());
    group.deliverMessage(requests.getFirst());
    group.runFor(1_000);

    group.assertConverged();
    assertThat(countRequestsWithEntries(2)).isEqualTo(1);
  }

  @Test
  void learnerGetsSmallEntriesInBatches() {
    group = TestGroup.startGroup(4, 3);
    group.sentMessages.clear();

    for (int index = 0; index < 60; index++) {
      group.proposeEntries(0, 1, 1);
      group.runFor(100);
    }

    group.assertConverged();
    assertThat(countRequestsWithEntries(3)).isEqualTo(20);
  }

  private long countRequestsWithEntries(int receiverId) {
    return group.sentMessages.stream()
        .filter(sent -> sent.receiverId() == receiverId && sent.hasEntries())
        .count();
  }

  /** Gives node 1 a request that follows the first entry. */
  private void receiveEntries(long term, long commitIndex, Entry... entries) {
    group
        .getCore(1)
        .receiveMessage(
            0, new AppendRequest(term, 0, new LogPosition(1, 1), List.of(entries), commitIndex));
    group.runUntilIdle();
  }

  private static Entry createEntry(long term, long index) {
    return new Entry(term, index, new byte[1], null);
  }
}
