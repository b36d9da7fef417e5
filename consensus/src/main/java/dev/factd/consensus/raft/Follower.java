package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.raft.RaftMessage.HeartbeatReply;
import dev.factd.consensus.raft.RaftMessage.SnapshotOffer;
import dev.factd.consensus.raft.RaftState.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts a leader's entries, commits and snapshots. */
final class Follower {
  private final RaftState state;
  private final RaftLog log;
  private final ElectionTimer electionTimer;

  /** The newest commit of the current leader. Its notice may overtake its entry. */
  private LogPosition announcedCommit = LogPosition.EMPTY;

  /** The newest commit of any leader. */
  private LogPosition highestCommit = LogPosition.EMPTY;

  /** The last offer, while a download runs. */
  private @Nullable SnapshotOffer pendingOffer;

  Follower(RaftState state, ElectionTimer electionTimer) {
    this.state = state;
    this.log = state.log;
    this.electionTimer = electionTimer;
  }

  private boolean acceptLeader(int senderId, long term, long commitIndex, boolean isIdle) {
    if (!state.rejoin.admitLeader(senderId, term, commitIndex)) {
      return false;
    }
    if (term < state.getTerm()) {
      state.sendMessage(senderId, new HeartbeatReply(state.getTerm(), log.getLastPosition()));
      return false;
    }
    state.adoptTerm(term);
    if (state.leaderId != senderId) {
      announcedCommit = LogPosition.EMPTY;
    }
    state.role = Role.FOLLOWER;
    state.leaderId = senderId;
    electionTimer.onLeaderContact(isIdle);
    return true;
  }

  void handleHeartbeat(int senderId, Heartbeat heartbeat) {
    if (acceptLeader(
        senderId, heartbeat.term(), heartbeat.committed().index(), heartbeat.isIdle())) {
      state.replicatedIndex = heartbeat.replicatedIndex();
      learnCommit(heartbeat.committed());
      state.sendMessage(senderId, new HeartbeatReply(heartbeat.term(), log.getLastPosition()));
    }
  }

  LogPosition getHighestCommit() {
    return highestCommit;
  }

  void learnCommit(LogPosition committed) {
    highestCommit = LogPosition.max(highestCommit, committed);
    announcedCommit = LogPosition.max(announcedCommit, committed);
    if (committed.index() > log.getCommitIndex() && log.containsPosition(committed)) {
      log.commitThrough(committed.index());
    }
  }

  void handleAppend(int senderId, AppendRequest request) {
    if (!acceptLeader(senderId, request.term(), request.commitIndex(), false)) {
      return;
    }
    if (!log.containsPosition(request.previous())) {
      rejectAppend(senderId, request);
      return;
    }
    LogPosition last = request.previous();
    for (Entry entry : request.entries()) {
      last = entry.getPosition();
      if (log.containsPosition(last)) {
        continue;
      }
      if (isLostCommit(last)) {
        return;
      }
      if (entry.index() <= log.getLastIndex()) {
        log.truncateSuffix(entry.index() - 1);
      }
      log.appendEntry(entry);
    }
    // This replica may have started an earlier epoch that nobody else has. The leader needs its
    // acknowledgement to start the next one, after which the earlier one must win no election.
    if (RecoveryEpoch.isDue(last)
        && last.index() < log.getBaseIndex()
        && !log.getLastPosition().isAtLeast(last)) {
      state.rejoin.raiseLowerBound(last);
    }
    log.commitThrough(Math.min(request.commitIndex(), last.index()));
    learnCommit(announcedCommit);
    // Only this leader creates entries of its term, so a log that ends with one matches throughout.
    // They may have arrived after a probe that was rejected, and must not be sent again.
    LogPosition logEnd = log.getLastPosition();
    acknowledge(request.sequence(), logEnd.term() == request.term() ? logEnd : last);
  }

  private void rejectAppend(int senderId, AppendRequest request) {
    if (!isLostCommit(request.previous())) {
      long index = Math.max(log.findLastPossibleMatch(request.previous()), log.getBaseIndex());
      state.sendMessage(
          senderId,
          new AppendReply(request.term(), request.sequence(), false, log.getPosition(index)));
    }
  }

  /**
   * Returns whether the leader has {@code conflict} in place of an entry that is committed here. A
   * recovery has then lost that entry, and only the snapshot of its epoch can replace the state.
   */
  private boolean isLostCommit(LogPosition conflict) {
    return conflict.index() <= log.getCommitIndex();
  }

  void handleOffer(int senderId, SnapshotOffer offer) {
    LogPosition position = offer.snapshot().position();
    if (log.containsPosition(position) || isLostCommit(position)) {
      handleAppend(
          senderId,
          new AppendRequest(offer.term(), offer.sequence(), position, List.of(), position.index()));
    } else if (acceptLeader(senderId, offer.term(), position.index(), false)) {
      highestCommit = LogPosition.max(highestCommit, position);
      if (pendingOffer == null) {
        state.output.downloadSnapshot(senderId, offer.snapshot());
      }
      pendingOffer = offer;
    }
  }

  void onSnapshotDownloaded(SnapshotInfo snapshot) {
    log.recordSnapshot(snapshot);
    // Another leader may have sent the entries meanwhile, and later ones may be acknowledged.
    if (log.containsPosition(snapshot.position())) {
      log.commitThrough(snapshot.position().index());
    } else {
      LogPosition replaced = log.getLastPosition();
      log.resetTo(snapshot, state.output);
      if (state.role != Role.FOLLOWER) {
        state.becomeFollower();
      }
      // During the download, this replica may have led or helped to start a later epoch.
      if (RecoveryEpoch.isDue(replaced) && !snapshot.position().isAtLeast(replaced)) {
        state.rejoin.raiseLowerBound(replaced);
      }
    }
    if (pendingOffer != null
        && pendingOffer.term() == state.getTerm()
        && state.leaderId != RaftCore.NO_NODE) {
      acknowledge(pendingOffer.sequence(), snapshot.position());
    }
    pendingOffer = null;
  }

  void onSnapshotDownloadFailed() {
    pendingOffer = null;
  }

  private void acknowledge(long sequence, LogPosition position) {
    AppendReply reply = new AppendReply(state.getTerm(), sequence, true, position);
    state.sendWhenDurable(state.leaderId, reply, position.index());
  }
}
