package dev.factd.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.node.InitialLayout;
import dev.factd.core.placement.Layouts;
import dev.factd.core.root.RootBackup;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import dev.factd.server.config.ServerOptions;
import dev.factd.server.recovery.MemberProbe;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.runtime.LayoutFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Writes the data directories of a new cluster from a backup. One thread uses an instance. */
public final class Restorer {
  /** A double, as in JSON, holds every lower integer exactly. */
  private static final long EXACT_INTEGER_LIMIT = 1L << 53;

  /**
   * Describes the restored cluster.
   *
   * @param baseVersion a lower bound of the one that the nodes choose, unless this host's clock is
   *     minutes ahead of theirs
   */
  public record Result(String clusterId, long baseVersion, BackupSummary backup) {}

  private final Path outputDirectory;
  private final List<NodeInfo> nodes;
  private final @Nullable Integer requestedReplicaCount;
  private long minBaseVersion;
  private boolean isSeparateCopy;
  private List<String> endpoints = List.of();
  private BiFunction<List<NodeInfo>, Long, MemberProbe.Result> probe = MemberProbe::probeNodes;

  /** {@code replicaCount} is null to keep that of the backup. */
  public Restorer(Path outputDirectory, List<NodeInfo> nodes, @Nullable Integer replicaCount) {
    checkArgument(!nodes.isEmpty(), "--nodes must name at least one node");
    ServerOptions.checkDistinctNodes(nodes);
    this.outputDirectory = outputDirectory;
    this.nodes = nodes;
    this.requestedReplicaCount = replicaCount;
  }

  public Restorer setMinBaseVersion(long version) {
    checkArgument(
        version >= 0 && version < EXACT_INTEGER_LIMIT,
        "--min-base-version must be from 0 to %s, got %s",
        EXACT_INTEGER_LIMIT - 1,
        version);
    minBaseVersion = version;
    return this;
  }

  /** A separate copy has a new cluster uid, so no client of the original accepts it. */
  public Restorer setSeparateCopy(boolean isSeparateCopy) {
    this.isSeparateCopy = isSeparateCopy;
    return this;
  }

  /** Adds client addresses to probe, because the members may have changed since the backup. */
  public Restorer setEndpoints(List<String> endpoints) {
    this.endpoints = endpoints;
    return this;
  }

  /** Contacts no node. The addresses in a test's stored backup may belong to other programs. */
  @VisibleForTesting
  public Restorer skipProbe() {
    probe = (_, _) -> new MemberProbe.Result(List.of(), List.of());
    return this;
  }

  public Path resolveDataDirectory(int nodeId) {
    return outputDirectory.resolve("node-" + nodeId);
  }

  /** Verifies {@code backup}, then writes every node's directory. See {@link PendingRestore}. */
  public Result restoreBackup(BackupDirectory backup, Instant now) throws IOException {
    for (NodeInfo node : nodes) {
      DataDirectory.checkIsEmpty(resolveDataDirectory(node.getId()));
    }
    BackupDirectory.Contents contents = backup.readContents();
    long base = estimateBaseVersion(contents, now);
    // The nodes replace it at their first start, so it must not depend on this host's clock.
    long storedBase =
        Longs.max(
            contents.highestVersion() + 1,
            toMicros(contents.summary().creationTime()),
            minBaseVersion);
    ClusterLayout original = contents.rootHeader().getLayout();
    ClusterLayout layout = createLayout(original, storedBase);
    if (isSeparateCopy) {
      layout =
          layout.toBuilder()
              .setClusterUid(new SecureRandom().nextLong(1, EXACT_INTEGER_LIMIT))
              .build();
    } else {
      checkOriginalIsStopped(original);
    }
    RootBackup root = backup.readRoot(contents.manifest());
    for (NodeInfo node : nodes) {
      DataDirectory.createPrivateDirectory(resolveDataDirectory(node.getId()));
      new LayoutFile(resolveDataDirectory(node.getId())).writeLayout(layout);
      PendingRestore.markPending(resolveDataDirectory(node.getId()), base);
      if (contents.manifest().wasSecured()) {
        DataDirectory.markSecured(resolveDataDirectory(node.getId()));
      }
    }
    RestoredGroups groups =
        new RestoredGroups(
            layout, Maps.toMap(Layouts.listNodeIds(layout), this::resolveDataDirectory));
    groups.writeRoot(root);
    Set<String> names = contents.summary().subscriptionNames();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      ShardBackup state = backup.readShard(contents.manifest(), shard);
      groups.writeShard(shard, state, contents.danglingHashes(), names);
    }
    // The identities come last, so that no node starts on the files of an interrupted restore.
    String clusterId = "restored-" + base;
    for (NodeInfo node : nodes) {
      DataDirectory.writeIdentity(resolveDataDirectory(node.getId()), node.getId(), clusterId);
    }
    return new Result(clusterId, base, contents.summary());
  }

  /**
   * Only a clock can exceed the versions that were issued after the backup, also by the clusters of
   * earlier restores: no counter gains a million a second.
   */
  private long estimateBaseVersion(BackupDirectory.Contents contents, Instant now)
      throws IOException {
    contents.checkClock(now);
    long base = Math.max(toMicros(now), minBaseVersion);
    if (base <= contents.highestVersion()) {
      throw new IOException(
          "this host's clock (%s) is behind the backup, which has version %s; set the clock, or give a --min-base-version above every version and token term that the cluster has issued"
              .formatted(now, contents.highestVersion()));
    }
    return base;
  }

  private static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** An earlier restore may run at the new addresses, and has the same uid. */
  private void checkOriginalIsStopped(ClusterLayout original) throws IOException {
    Map<String, NodeInfo> nodesByAddress = new LinkedHashMap<>();
    Iterables.concat(original.getNodesList(), nodes)
        .forEach(node -> nodesByAddress.putIfAbsent(node.getClientAddress(), node));
    MemberProbe.Result result =
        probe.apply(List.copyOf(nodesByAddress.values()), original.getClusterUid());
    if (result.isClusterAlive(original.getVotersList())) {
      throw createRunningClusterError(result.describeRunningNodes());
    }
    List<NodeInfo> unknownNodes =
        endpoints.stream()
            .filter(address -> !nodesByAddress.containsKey(address))
            .map(address -> NodeInfo.newBuilder().setClientAddress(address).build())
            .toList();
    List<NodeInfo> readyNodes = probe.apply(unknownNodes, original.getClusterUid()).readyNodes();
    if (!readyNodes.isEmpty()) {
      throw createRunningClusterError("at " + readyNodes.getFirst().getClientAddress());
    }
  }

  private static IOException createRunningClusterError(String location) {
    return new IOException(
        "the cluster of this backup still runs (%s), and would go on serving its clients; stop its nodes, or give --separate-copy for an independent cluster"
            .formatted(location));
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
}
