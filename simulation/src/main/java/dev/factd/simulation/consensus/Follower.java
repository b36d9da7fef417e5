package dev.factd.simulation.consensus;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A follower's side of replication: it stores a leader's entries and snapshots. */
final class Follower {
  record AppendRequest(
      int leaderId,
      long term,
      long commitIndex,
      LogPosition previous,
      List<RaftLog.Entry> entries,
      RaftLog.@Nullable Snapshot snapshot) {
    /** {@code index} must be that of {@code previous} or of one of the entries. */
    LogPosition getPosition(long index) {
      int offset = (int) (index - previous.index());
      return offset == 0 ? previous : new LogPosition(entries.get(offset - 1).term(), index);
    }
  }

  private final LegacyReplica replica;
  private final int nodeId;
  private final RaftLog log;

  Follower(LegacyReplica replica) {
    this.replica = replica;
    this.nodeId = replica.getNodeId();
    this.log = replica.log;
  }

  void handleEntries(AppendRequest request) {
    if (!replica.rejoin.admitLeader(request.leaderId, request.term, request.commitIndex)) {
      return;
    }
    replica.adoptTerm(request.term);
    long term = log.term;
    if (request.term < term) {
      replica.sendMessage(request.leaderId, peer -> peer.adoptTerm(term));
      return;
    }
    replica.becomeFollower();
    replica.election.recordLeaderContact();
    long appliedIndex = replica.getCommitIndex();
    if (request.snapshot != null
        && request.previous.index() > appliedIndex
        && !log.containsPosition(request.previous)) {
      replica.trace("installs the snapshot at " + request.previous);
      log.putSnapshot(request.snapshot);
      log.forcedMembership = null;
      replica.applier.loadSnapshot();
    }
    long index = request.previous.index();
    LogPosition last = request.getPosition(index + request.entries.size());
    if (!request.entries.isEmpty() && RecoveryEpoch.isDue(last) && last.index() <= appliedIndex) {
      replica.rejoin.raiseLowerBound(last);
    }
    // Applied entries equal the leader's, unless a recovery has lost them.
    LogPosition lastSkipped = request.getPosition(Math.clamp(appliedIndex, index, last.index()));
    boolean isAccepted = log.containsPosition(lastSkipped) && !log.conflictsWith(lastSkipped);
    if (isAccepted) {
      for (RaftLog.Entry entry : request.entries) {
        if (++index > appliedIndex) {
          log.putEntry(index, entry);
        }
      }
      replica.commitThrough(Math.min(index, request.commitIndex));
    }
    long matchIndex = isAccepted ? index : replica.getCommitIndex();
    replica.sendMessage(
        request.leaderId,
        peer ->
            peer.replicator.handleAppendReply(
                nodeId, term, isAccepted, matchIndex, request.commitIndex));
  }
}
