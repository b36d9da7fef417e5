package dev.factd.simulation.consensus;

import dev.factd.consensus.LogPosition;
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
      RaftLog.@Nullable Snapshot snapshot) {}

  private final Replica replica;
  private final int nodeId;
  private final RaftLog log;

  Follower(Replica replica) {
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
    if (request.snapshot != null && !log.containsPosition(request.previous)) {
      replica.trace("installs the snapshot at " + request.previous);
      log.putSnapshot(request.snapshot);
      replica.applier.loadSnapshot();
    }
    boolean isAccepted = log.containsPosition(request.previous);
    long index = request.previous.index();
    if (isAccepted) {
      for (RaftLog.Entry entry : request.entries) {
        log.putEntry(++index, entry);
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
