package dev.factd.raft;

import dev.factd.consensus.Members;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.ReplicationNotice;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.storage.SnapshotDirectory;
import dev.factd.raft.storage.SnapshotFile;
import java.util.stream.Stream;

/**
 * Deletes the log through the newest snapshot once no member needs it. By itself, SOFAJRaft keeps
 * the log since the previous snapshot. Runs on the group thread.
 */
final class LogCompactor {
  private final int nodeId;
  private final RaftNode node;
  private final GroupChannel channel;
  private final SnapshotDirectory snapshots;

  LogCompactor(int nodeId, RaftNode node, GroupChannel channel, SnapshotDirectory snapshots) {
    this.nodeId = nodeId;
    this.node = node;
    this.channel = channel;
    this.snapshots = snapshots;
  }

  /** On the leader, tells every member how much of the log all of them have. */
  void announceReplicatedIndex() {
    long index = node.findReplicatedIndex();
    if (index == 0) {
      return;
    }
    Members members = node.readState().membership().members();
    ReplicationNotice notice = ReplicationNotice.newBuilder().setIndex(index).build();
    Stream.concat(members.voters().stream(), members.learners().stream())
        .filter(memberId -> memberId != nodeId)
        .forEach(memberId -> channel.sendMessage(memberId, notice));
    compactThrough(index);
  }

  /** A wrong {@code replicatedIndex} costs a snapshot transfer, and cannot lose an entry. */
  void compactThrough(long replicatedIndex) {
    SnapshotFile snapshot = snapshots.getCurrent();
    if (snapshot != null
        && snapshot.getIndex() <= replicatedIndex
        && snapshot.getIndex() >= node.getLogManager().getFirstLogIndex()) {
      node.getLogManager().clearBufferedLogs();
    }
  }
}
