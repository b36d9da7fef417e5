package dev.factd.simulation.consensus;

import com.google.protobuf.ByteString;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.transport.incarnation.Incarnation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The durable state of one node, by group id. A new disk is empty. */
public final class Disk {
  final Map<Integer, ReplicaFiles> logs = new TreeMap<>();
  final Set<Integer> quarantinedGroupIds = new TreeSet<>();
  final Map<Integer, Incarnation> incarnations = new TreeMap<>();
  ClusterLayout layout = ClusterLayout.getDefaultInstance();

  /** Returns a disk as a restore writes it, with a layout and no group yet. */
  public static Disk createRestored(ClusterLayout layout) {
    Disk disk = new Disk();
    disk.layout = layout;
    return disk;
  }

  /** Adds a group whose log consists of {@code state}, at the term and index of the restore. */
  public void addRestoredGroup(int groupId, Members members, ByteString state) {
    long base = layout.getRestoreRevision();
    Membership membership = new Membership(members, List.of());
    ReplicaFiles files = new ReplicaFiles();
    files.saveTerm(base, RaftCore.NO_NODE);
    files.saveSnapshot(
        new SnapshotInfo(new LogPosition(base, base), membership, state.size(), state.hashCode()),
        state);
    logs.put(groupId, files);
  }

  /**
   * Replaces one group's log with that of {@code source}, which may have none, and returns this.
   */
  public Disk replaceLog(int groupId, Disk source) {
    logs.compute(groupId, (_, _) -> source.logs.get(groupId));
    return this;
  }

  @Override
  public String toString() {
    return logs.toString();
  }
}
