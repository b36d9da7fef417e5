package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final long EPOCH = 1_000_000_000_000_000L;

  @Test
  void followerWithAFullWindowCatchesUpAfterACompaction() {
    TestGroup group = startWithCompactedLeader();

    group.runFor(200);
    group.proposeEntries(0, 20, 200);

    group.assertConverged();
    assertThat(group.getReplica(2).disk.snapshot).isEqualTo(group.getReplica(0).disk.snapshot);
  }

  @Test
  void followerSurvivesACrashAfterEachStepOfAnInstallation() {
    for (int stepCount = 0; stepCount < 10; stepCount++) {
      TestGroup group = startWithCompactedLeader();
      group.advanceTime(MILLISECONDS.toNanos(200));
      for (int step = 0; step < stepCount; step++) {
        group.runStep();
      }

      group.getReplica(2).restart();
      group.proposeEntries(0, 1, 10);
      group.runFor(500);

      group.assertConverged();
    }
  }

  /** The placement asks again and again to return the leadership to a preferred replica. */
  @Test
  void leaderKeepsItsTermWhileTheTargetOfATransferDownloadsASnapshot() {
    TestGroup group = startWithCompactedLeader();
    TestReplica follower = group.getReplica(2);
    follower.isDiskPaused = true;
    group.runFor(200);
    assertThat(follower.pendingReads).as("the download").hasSize(1);
    long term = group.getCore(0).getTerm();

    for (int second = 0; second < 40; second++) {
      group.getCore(0).transferLeadership(List.of(2));
      assertThat(group.getReplica(0).propose(10)).isTrue();
      group.runFor(1_000);
    }

    assertThat(group.getCore(0).getTerm()).isEqualTo(term);
    assertThat(group.getCore(0).getCommitIndex())
        .isEqualTo(group.getCore(0).getLastPosition().index());
  }

  @Test
  void leaderReportsNoEntryLossWhileItsMajorityWaitsForDownloads() {
    TestGroup group = TestGroup.startGroup(5, 5);
    group.isolateNodes(3, 4);
    group.proposeEntries(0, 20, 200);
    group.getReplica(0).saveSnapshot(0);
    group.runUntilIdle();
    List.of(3, 4).forEach(nodeId -> group.getReplica(nodeId).isDiskPaused = true);
    group.isolateNodes(2);

    group.runFor(20_000);

    assertThat(group.getCore(0).getEntryLossCount()).isZero();
    assertThat(group.listLeaderIds()).containsExactly(0);
  }

  @Test
  void leaderWhoseEntriesAreLostIsReplacedWhileAFollowerDownloadsASnapshot() {
    TestGroup group = startWithCompactedLeader();
    group.getReplica(2).isDiskPaused = true;
    group.runFor(200);
    group.dropFilter = envelope -> envelope.senderId() == 0 && envelope.hasEntries();
    group.proposeEntries(0, 1, 10);

    group.runFor(6_000);

    assertThat(group.getCore(0).getEntryLossCount()).isEqualTo(1);
  }

  @Test
  void lateDownloadKeepsTheEntriesThatFollowIt() {
    TestGroup group = startWithCompactedLeader();
    TestReplica follower = group.getReplica(2);
    follower.isDiskPaused = true;
    group.runFor(200);
    Runnable download = follower.pendingReads.remove();
    follower.isDiskPaused = false;
    group.runElection(1);
    group.assertConverged();

    download.run();

    group.assertConverged();
    assertThat(follower.core.getLastPosition()).isEqualTo(group.getCore(1).getLastPosition());
  }

  @Test
  void snapshotOfAnEpochReplacesEntriesThatARecoveryHasLost() {
    TestGroup group = TestGroup.startGroup(3, 3);
    group.isolateNodes(2);
    group.proposeEntries(0, 3, 10);
    group.isolateNodes(0);
    group.getCore(2).adoptTerm(EPOCH - 1);
    group.getCore(2).forceMembers(new Members(List.of(2), List.of(1)));
    group.checker.forgetCommits();
    group.runElection(2);
    assertThat(group.getReplica(2).applied).isEqualTo(new LogPosition(EPOCH, 2));
    assertThat(group.getReplica(1).applied).isEqualTo(new LogPosition(1, 4));

    startEpoch(group.getReplica(2));
    group.runFor(3_000);

    group.assertConverged();
    assertThat(group.getReplica(1).applied.index()).isEqualTo(EPOCH + 1);
  }

  @Test
  void replicaThatHelpsToStartALaterEpochStopsSupportingItsOwn() {
    TestGroup group = TestGroup.startGroup(3, 3);
    startEpoch(group.getReplica(2));
    group.getCore(1).adoptTerm(EPOCH);

    group.runElection(1);

    assertThat(group.getReplica(2).raisedLowerBound).isEqualTo(new LogPosition(EPOCH + 1, 2));
  }

  @Test
  void leaderStepsDownWhenItsDownloadOfAnEarlierEpochEnds() {
    TestGroup group = TestGroup.startGroup(3, 3);
    startEpoch(group.getReplica(2));
    group.dropFilter = envelope -> envelope.message() instanceof RaftMessage.SnapshotOffer;
    group.runElection(2);
    TestReplica downloader = group.getReplica(1);
    downloader.core.receiveMessage(
        2, new RaftMessage.SnapshotOffer(EPOCH + 1, 0, group.getReplica(2).disk.snapshot));
    Runnable download = downloader.pendingReads.remove();
    group.isolateNodes(2);
    group.runElection(1);
    assertThat(downloader.core.isLeader()).isTrue();

    download.run();

    assertThat(downloader.core.isLeader()).isFalse();
    assertThat(downloader.raisedLowerBound).isEqualTo(new LogPosition(EPOCH + 2, 2));
  }

  private static void startEpoch(TestReplica replica) {
    replica.disk.snapshot =
        new SnapshotInfo(new LogPosition(EPOCH, EPOCH), replica.core.getMembership(), 0, 0);
    replica.restart();
  }

  /** Node 2 has missed the entries that node 0 has compacted. Node 1 still has them. */
  private static TestGroup startWithCompactedLeader() {
    TestGroup group = TestGroup.startGroup(3, 3);
    group.isolateNodes(2);
    group.proposeEntries(0, 20, 200);
    group.getReplica(0).saveSnapshot(0);
    group.runUntilIdle();
    group.healNetwork();
    return group;
  }
}
