package dev.factd.simulation.consensus;

import dev.factd.consensus.RecoveryEpoch;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** A leader's side of replication: it appends, sends and commits entries. */
final class Replicator {
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** What a leader knows about another member. */
  private static final class Progress {
    long nextIndex;
    long matchIndex;
    long lastReplyNanos;
    long caughtUpUntilNanos;
  }

  private final LegacyReplica replica;
  private final int nodeId;
  private final RaftLog log;
  private final Map<Integer, Progress> followers = new TreeMap<>();

  Replicator(LegacyReplica replica) {
    this.replica = replica;
    this.nodeId = replica.getNodeId();
    this.log = replica.log;
  }

  void startTerm() {
    followers.clear();
    appendEntry(new RaftLog.Entry(log.term, null, log.getLastMembership()));
  }

  /** Steps down instead if no majority has replied within {@code stepDownTimeoutNanos}. */
  void sendHeartbeats() {
    long nowNanos = replica.loop.getNanoTime();
    long silenceNanos = -findMajorityValue(0, progress -> progress.lastReplyNanos - nowNanos);
    if (silenceNanos > replica.consensus.settings.stepDownTimeoutNanos()) {
      replica.becomeFollower();
    } else {
      followers.keySet().forEach(this::sendEntries);
    }
  }

  /** Returns whether a member has just confirmed every entry that had committed before. */
  boolean isCaughtUp(int followerId) {
    Progress progress = followers.get(followerId);
    return progress != null
        && progress.caughtUpUntilNanos - replica.loop.getNanoTime() > 0
        && log.getMembership(Math.max(progress.matchIndex, log.getSnapshotIndex()))
            .equals(log.getLastMembership());
  }

  void appendEntry(RaftLog.Entry entry) {
    long index = log.getLastIndex() + 1;
    log.putEntry(index, entry);
    Set<Integer> peerIds = new HashSet<>(entry.membership().listAllVoters());
    peerIds.addAll(entry.membership().members().learners());
    peerIds.remove(nodeId);
    followers.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      if (!followers.containsKey(peerId)) {
        Progress progress = new Progress();
        progress.nextIndex = index;
        progress.lastReplyNanos = replica.loop.getNanoTime();
        progress.caughtUpUntilNanos = progress.lastReplyNanos;
        followers.put(peerId, progress);
      }
    }
    followers.keySet().forEach(this::sendEntries);
    advanceLeaderCommit();
  }

  private void sendEntries(int followerId) {
    long nextIndex = Objects.requireNonNull(followers.get(followerId)).nextIndex;
    long firstIndex = Math.max(nextIndex, log.getSnapshotIndex() + 1);
    Follower.AppendRequest request =
        new Follower.AppendRequest(
            nodeId,
            log.term,
            replica.getCommitIndex(),
            log.getPosition(firstIndex - 1),
            log.copyEntriesFrom(firstIndex),
            nextIndex <= log.getSnapshotIndex() ? log.getSnapshot() : null);
    replica.sendMessage(followerId, peer -> peer.follower.handleEntries(request));
  }

  /** {@code commitIndex} is that of the request. */
  void handleAppendReply(
      int followerId, long term, boolean isAccepted, long matchIndex, long commitIndex) {
    Progress progress = followers.get(followerId);
    if (!replica.isLeader() || term != log.term || progress == null) {
      return;
    }
    progress.lastReplyNanos = replica.loop.getNanoTime();
    // A rejection may lower matchIndex: the follower may have lost its disk.
    progress.matchIndex = isAccepted ? Math.max(progress.matchIndex, matchIndex) : matchIndex;
    progress.nextIndex = Math.min(progress.matchIndex, log.getLastIndex()) + 1;
    if (!isAccepted && RecoveryEpoch.isDue(log.getLastPosition())) {
      // The follower may have applied entries that the recovery has lost.
      progress.matchIndex = 0;
    }
    if (!isAccepted || matchIndex >= commitIndex) {
      progress.caughtUpUntilNanos = progress.lastReplyNanos + (isAccepted ? MAX_LAG_NANOS : 0);
    }
    advanceLeaderCommit();
  }

  private void advanceLeaderCommit() {
    long index = findMajorityValue(log.getLastIndex(), progress -> progress.matchIndex);
    if (index > replica.getCommitIndex() && log.getPosition(index).term() == log.term) {
      replica.commitThrough(index);
      // Otherwise the followers learn the commit index from the next entry or heartbeat.
      if (replica.consensus.scheduler.getTiming().shouldAnnounceCommit()) {
        followers.keySet().forEach(this::sendEntries);
      }
      replica.memberChanges.completeVoterChange();
    }
  }

  /** Returns the highest value that a majority of each voter set has reached. */
  private long findMajorityValue(long ownValue, ToLongFunction<Progress> field) {
    return log.getLastMembership().listVoterSets().stream()
        .mapToLong(voters -> findMajorityValue(voters, ownValue, field))
        .min()
        .orElseThrow();
  }

  private long findMajorityValue(
      List<Integer> voters, long ownValue, ToLongFunction<Progress> field) {
    long[] values = new long[voters.size()];
    Arrays.setAll(
        values,
        index -> {
          Progress progress = followers.get(voters.get(index));
          return progress == null ? ownValue : field.applyAsLong(progress);
        });
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
