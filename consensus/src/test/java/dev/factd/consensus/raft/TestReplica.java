package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Membership;
import java.util.ArrayDeque;
import java.util.List;

/** Hosts one {@link RaftCore}. Its rejoin rule trusts the disk unless {@code isRecovering}. */
final class TestReplica implements RaftOutput, RejoinRule {
  final int nodeId;
  final ArrayDeque<Runnable> pendingReads = new ArrayDeque<>();
  TestDisk disk = new TestDisk();
  RaftCore core;
  LogPosition applied;
  LogPosition raisedLowerBound = LogPosition.EMPTY;
  boolean isDiskPaused;
  boolean isRecovering;
  long flushDeadlineNanos;
  private final TestGroup group;

  TestReplica(TestGroup group, int nodeId) {
    this.group = group;
    this.nodeId = nodeId;
    restart();
  }

  void restart() {
    pendingReads.clear();
    RaftConfig config =
        new RaftConfig(
            1,
            nodeId,
            0,
            group.random.nextLong(),
            MILLISECONDS.toNanos(TestGroup.TIMEOUT_MILLIS),
            MILLISECONDS.toNanos(TestGroup.TIMEOUT_MILLIS),
            0,
            TestGroup.WINDOW_BYTES / 4,
            TestGroup.WINDOW_BYTES,
            2 * TestGroup.WINDOW_BYTES);
    core =
        new RaftCore(config, disk.recoverState(), group.initialMembers, this, this, group.nowNanos);
    applied = disk.snapshot == null ? LogPosition.EMPTY : disk.snapshot.position();
    flushDeadlineNanos = group.nowNanos;
  }

  /** Ends an iteration, and returns whether it has applied entries. */
  boolean flush() {
    long term = core.getTerm();
    long commitIndex = core.getCommitIndex();
    Membership membership = core.getMembership();
    long delayNanos = core.flush();
    if (core.getCommitIndex() > commitIndex) {
      group.checker.checkMajority(new LogPosition(term, core.getCommitIndex()), membership);
    }
    assertThat(delayNanos).isPositive();
    flushDeadlineNanos = group.nowNanos + delayNanos;
    List<Entry> entries = core.takeCommittedEntries(Integer.MAX_VALUE);
    for (Entry entry : entries) {
      assertThat(entry.index()).isEqualTo(applied.index() + 1);
      applied = entry.getPosition();
      group.checker.checkCommit(this, entry);
    }
    group.checker.checkLeader(this);
    return !entries.isEmpty();
  }

  boolean propose(int byteCount) {
    return core.propose(core.getTerm(), new byte[byteCount]);
  }

  void saveSnapshot(int keptEntryCount) {
    if (applied.index() > disk.getSnapshotIndex()) {
      disk.snapshot = new SnapshotInfo(applied, core.getMembership(applied.index()), 0, 0);
      core.onSnapshotSaved(disk.snapshot);
    }
    core.compactLog(applied.index() - keptEntryCount);
  }

  @Override
  public void sendMessage(int receiverId, RaftMessage message) {
    group.checker.checkMessage(this, receiverId, message);
    group.sendMessage(new TestGroup.Envelope(nodeId, receiverId, message));
  }

  @Override
  public void saveTerm(long term, int votedFor) {
    disk.pendingWrites.add(
        () -> {
          disk.term = term;
          disk.votedFor = votedFor;
        });
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    entries.forEach(entry -> disk.pendingWrites.add(() -> disk.appendEntry(entry)));
  }

  @Override
  public void truncateSuffix(long lastKeptIndex) {
    disk.pendingWrites.add(() -> disk.entries.tailMap(lastKeptIndex, false).clear());
  }

  @Override
  public void truncatePrefix(long firstKeptIndex) {
    assertThat(firstKeptIndex - 1).isLessThanOrEqualTo(disk.getSnapshotIndex());
    disk.pendingWrites.add(() -> disk.entries.headMap(firstKeptIndex).clear());
  }

  @Override
  public void resetLog(LogPosition position) {
    disk.pendingWrites.add(disk.entries::clear);
  }

  @Override
  public void requestSync(long syncId) {
    disk.pendingWrites.add(() -> core.onSynced(syncId));
  }

  @Override
  public void readEntries(int readerId, long firstIndex, long lastIndex, int maxBytes) {
    pendingReads.add(
        () -> core.onEntriesRead(readerId, disk.readEntries(firstIndex, lastIndex, maxBytes)));
  }

  @Override
  public void downloadSnapshot(int sourceId, SnapshotInfo snapshot) {
    pendingReads.add(
        () -> {
          if (snapshot.equals(group.getReplica(sourceId).disk.snapshot)
              && snapshot.position().index() > disk.getSnapshotIndex()) {
            disk.snapshot = snapshot;
            applied = core.onSnapshotDownloaded(snapshot) ? snapshot.position() : applied;
          } else {
            core.onSnapshotDownloadFailed();
          }
        });
  }

  @Override
  public boolean admitLeader(int leaderId, long term, long commitIndex) {
    return !isRecovering;
  }

  @Override
  public boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    return !isRecovering;
  }

  @Override
  public boolean isRestored() {
    return !isRecovering;
  }

  @Override
  public void raiseLowerBound(LogPosition entry) {
    raisedLowerBound = entry;
  }

  @Override
  public String toString() {
    return "\nnode " + nodeId + " has applied " + applied + " of " + core.readState();
  }
}
