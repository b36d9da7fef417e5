package dev.factd.server.backup;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootBackup;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.server.runtime.FatalErrors;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Writes the first snapshots of a restored cluster, at the layout's restore revision. */
record RestoredGroups(ClusterLayout layout, Map<Integer, Path> dataDirectoriesByNodeId) {
  void writeRoot(RootBackup root) throws IOException {
    writeGroup(
        LeaderDirectory.ROOT_GROUP,
        Layouts.getRootMembers(layout),
        () -> root.captureRestoredState(layout.getRestoreRevision(), layout));
  }

  /** See {@link ShardBackup#prepareRestore}. */
  void writeShard(int shard, ShardBackup state, LongSet staleHashes, Set<String> subscriptionNames)
      throws IOException {
    state.prepareRestore(layout.getRestoreRevision(), staleHashes, subscriptionNames);
    Members members = new Members(layout.getShards(shard).getReplicasList(), List.of());
    writeGroup(LeaderDirectory.getGroupId(shard), members, state::captureSnapshot);
  }

  /** Moves snapshots that no node has started on to the restore revision. It is idempotent. */
  void rewriteGroups(Path dataDirectory) throws IOException {
    for (int groupId : GroupStorage.listGroupIds(dataDirectory)) {
      try (InputStream input = openSnapshot(dataDirectory, groupId)) {
        if (groupId == LeaderDirectory.ROOT_GROUP) {
          writeRoot(new RootBackup(input));
        } else {
          writeShard(
              LeaderDirectory.getShard(groupId), new ShardBackup(input), LongSet.of(), Set.of());
        }
      }
    }
  }

  private static InputStream openSnapshot(Path dataDirectory, int groupId) throws IOException {
    Disk disk = new Disk(() -> false, FatalErrors::haltProcess);
    GroupStorage storage = GroupStorage.open(disk, dataDirectory, groupId, Long.MAX_VALUE, false);
    storage.log().shutdown();
    return requireNonNull(storage.snapshots().getCurrent()).openState();
  }

  private void writeGroup(int groupId, Members members, Supplier<StateMachine.Snapshot> capturer)
      throws IOException {
    long base = layout.getRestoreRevision();
    for (Map.Entry<Integer, Path> node : dataDirectoriesByNodeId.entrySet()) {
      if (members.voters().contains(node.getKey()) || members.learners().contains(node.getKey())) {
        try (StateMachine.Snapshot state = capturer.get()) {
          GroupStorage.createFromSnapshot(
              node.getValue(), groupId, members, new LogPosition(base, base), state::writeTo);
        }
      }
    }
  }
}
