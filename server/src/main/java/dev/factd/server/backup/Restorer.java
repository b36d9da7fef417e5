package dev.factd.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.node.InitialLayout;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.server.config.ServerOptions;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.runtime.LayoutFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the data directories of a new cluster from a backup. One thread uses an instance. */
public final class Restorer {
  /**
   * Describes the restored cluster.
   *
   * @param baseVersion every new revision, fact version and term is higher
   */
  public record Result(String clusterId, long baseVersion, BackupSummary backup) {}

  private final Path outputDirectory;
  private final List<NodeInfo> nodes;
  private final @Nullable Integer requestedReplicaCount;

  /** {@code replicaCount} is null to keep that of the backup. */
  public Restorer(Path outputDirectory, List<NodeInfo> nodes, @Nullable Integer replicaCount) {
    checkArgument(!nodes.isEmpty(), "--nodes must name at least one node");
    ServerOptions.checkDistinctNodes(nodes);
    this.outputDirectory = outputDirectory;
    this.nodes = nodes;
    this.requestedReplicaCount = replicaCount;
  }

  public Path resolveDataDirectory(int nodeId) {
    return outputDirectory.resolve("node-" + nodeId);
  }

  /**
   * Verifies {@code backup}, then writes every node's directory.
   *
   * @param now determines the base version
   */
  public Result restoreBackup(BackupDirectory backup, Instant now) throws IOException {
    for (NodeInfo node : nodes) {
      DataDirectory.checkIsEmpty(resolveDataDirectory(node.getId()));
    }
    BackupDirectory.Contents contents = backup.readContents();
    long base = contents.chooseBaseVersion(now);
    ClusterLayout layout = createLayout(contents.root().getHeader().getLayout(), base);
    for (NodeInfo node : nodes) {
      DataDirectory.createPrivateDirectory(resolveDataDirectory(node.getId()));
      new LayoutFile(resolveDataDirectory(node.getId())).writeLayout(layout);
      if (contents.manifest().wasSecured()) {
        DataDirectory.markSecured(resolveDataDirectory(node.getId()));
      }
    }
    writeGroup(
        LeaderDirectory.ROOT_GROUP,
        Layouts.getRootMembers(layout),
        base,
        () -> contents.root().captureRestoredState(base, layout));
    Set<String> names = contents.summary().subscriptionNames();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      ShardBackup state = backup.readShard(contents.manifest(), shard);
      state.prepareRestore(base, contents.danglingHashes(), names);
      Members members = new Members(layout.getShards(shard).getReplicasList(), List.of());
      writeGroup(LeaderDirectory.getGroupId(shard), members, base, state::captureSnapshot);
    }
    // The identities come last, so that no node starts on the files of an interrupted restore.
    String clusterId = "restored-" + base;
    for (NodeInfo node : nodes) {
      DataDirectory.writeIdentity(resolveDataDirectory(node.getId()), node.getId(), clusterId);
    }
    return new Result(clusterId, base, contents.summary());
  }

  private ClusterLayout createLayout(ClusterLayout original, long base) {
    int replicaCount =
        Objects.requireNonNullElse(requestedReplicaCount, original.getReplicaCount());
    ServerOptions.checkReplicaCount(replicaCount, nodes.size());
    ClusterLayout layout = InitialLayout.createRestoredLayout(original, nodes, replicaCount, base);
    boolean isExplicit = requestedReplicaCount != null || original.getIsReplicaCountExplicit();
    return isExplicit || original.hasIsReplicaCountExplicit()
        ? layout.toBuilder().setIsReplicaCountExplicit(isExplicit).build()
        : layout;
  }

  private void writeGroup(
      int groupId, Members members, long base, Supplier<StateMachine.Snapshot> capturer)
      throws IOException {
    for (NodeInfo node : nodes) {
      if (members.voters().contains(node.getId()) || members.learners().contains(node.getId())) {
        try (StateMachine.Snapshot state = capturer.get()) {
          GroupStorage.createFromSnapshot(
              resolveDataDirectory(node.getId()),
              groupId,
              members,
              new LogPosition(base, base),
              state::writeTo);
        }
      }
    }
  }
}
