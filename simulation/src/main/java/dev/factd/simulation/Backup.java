package dev.factd.simulation;

import static dev.factd.simulation.consensus.Snapshots.writeSnapshot;

import com.google.protobuf.ByteString;
import dev.factd.consensus.Members;
import dev.factd.core.backup.BackupAnalyzer;
import dev.factd.core.backup.InconsistentBackupException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.node.InitialLayout;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootBackup;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A verified backup in memory. It takes the steps of the server's restore, without files. */
final class Backup {
  private final RootBackup root;
  private final List<ShardBackup> shards = new ArrayList<>();
  private final BackupAnalyzer analyzer;

  Backup(ByteString rootCapture, List<ByteString> shardCaptures)
      throws IOException, InconsistentBackupException {
    root = new RootBackup(rootCapture.newInput());
    analyzer = new BackupAnalyzer(root.getHeader());
    analyzer.checkShardCount(shardCaptures.size());
    for (int shard = 0; shard < analyzer.getShardCount(); shard++) {
      shards.add(new ShardBackup(shardCaptures.get(shard).newInput()));
      analyzer.addShard(shard, shards.getLast());
    }
  }

  long getHighestVersion() {
    return analyzer.getHighestVersion();
  }

  Map<String, Long> getFactVersions() {
    return shards.stream()
        .flatMap(shard -> shard.collectHashes().longStream().mapToObj(shard::getFact))
        .collect(Collectors.toMap(FactRecord::getKeyText, FactRecord::getVersion));
  }

  /** Returns the disk of each node. It consumes this backup. */
  Map<Integer, Disk> createDisks(List<Integer> nodeIds, long baseVersion) {
    ClusterLayout original = root.getHeader().getLayout();
    ClusterLayout layout =
        InitialLayout.createRestoredLayout(
                original,
                nodeIds.stream().map(ClusterSettings::createNodeInfo).toList(),
                original.getReplicaCount(),
                baseVersion)
            .toBuilder()
            .setIsReplicaCountExplicit(original.getIsReplicaCountExplicit())
            .build();
    Map<Integer, Disk> disks = new TreeMap<>();
    nodeIds.forEach(nodeId -> disks.put(nodeId, Disk.createRestored(layout)));
    addGroup(
        disks,
        LeaderDirectory.ROOT_GROUP,
        Layouts.getRootMembers(layout),
        writeSnapshot(root.captureRestoredState(baseVersion, layout)));
    LongSet danglingHashes = analyzer.findDanglingFacts();
    for (int shard = 0; shard < shards.size(); shard++) {
      shards
          .get(shard)
          .prepareRestore(baseVersion, danglingHashes, analyzer.getSubscriptionNames());
      Members members = new Members(layout.getShards(shard).getReplicasList(), List.of());
      addGroup(
          disks,
          LeaderDirectory.getGroupId(shard),
          members,
          writeSnapshot(shards.get(shard).captureSnapshot()));
    }
    return disks;
  }

  private static void addGroup(
      Map<Integer, Disk> disks, int groupId, Members members, ByteString state) {
    Stream.concat(members.voters().stream(), members.learners().stream())
        .map(disks::get)
        .forEach(disk -> disk.addRestoredGroup(groupId, members, state));
  }
}
