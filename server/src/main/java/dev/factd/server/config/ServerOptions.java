package dev.factd.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.factd.protocol.ShardMap.MAX_SHARD_COUNT;

import com.google.common.base.Joiner;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.core.api.Environment;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardMap;
import dev.factd.raft.RaftSettings;
import dev.factd.transport.Addresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code factd server}. A method throws IllegalArgumentException if one is invalid.
 */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ServerOptions {
  private static final int DEFAULT_SHARDS_PER_NODE = 3;
  private static final int MAX_GROUPS_PER_NODE = 16;
  private static final int MIN_SNAPSHOT_BYTES = 1024;

  private static final int MIN_DEAD_NODE_TIMEOUT_MILLIS = 1000;

  @Option(
      names = ConfigurationDefaults.FILE_OPTION,
      paramLabel = "FILE",
      description =
          "A properties file whose keys are these options without dashes in front. The variable FACTD_NODE_ID overrides its key node-id, and a flag overrides both.")
  @Nullable Path configurationFile;

  @Option(names = "--node-id", required = true, paramLabel = "N", description = "This node's id.")
  public int nodeId;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "Holds the logs and snapshots. It is created if it is missing.")
  public Path dataDirectory;

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "NODE",
      converter = NodeInfoConverter.class,
      description =
          "The nodes that founded the cluster, the same on every node, each as "
              + NodeInfoConverter.SYNTAX
              + ".")
  List<NodeInfo> foundingNodes = new ArrayList<>();

  @Option(
      names = "--address",
      paramLabel = "HOST:CLIENT_PORT:PEER_PORT",
      description = "Replaces --nodes on a node that joins later. It waits for 'factd node add'.")
  @Nullable String address;

  // Off by default: it saves the step 'factd init', but nodes whose volumes are missing then found
  // a new cluster. Turn it on for tests and trials. See journal/founding.md.
  @Option(
      names = "--auto-init",
      fallbackValue = "true",
      description =
          "For tests and trials: founds a cluster without 'factd init' if all founding nodes are empty, even if that is because their volumes are missing.")
  boolean isAutoInit;

  @Option(
      names = "--cluster-id",
      defaultValue = "factd",
      paramLabel = "NAME",
      description = "Nodes and data directories with another id are refused. Default: factd.")
  public String clusterId;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The shard count of a new cluster. Default: 3 for each node.")
  @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "The replica count of a new cluster: 1, 3 or 5. Default: 3, or 1 until a single node has grown to three. Required with two nodes.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--max-root-voters",
      paramLabel = "N",
      defaultValue = "" + ReplicaCounts.MAX_ROOT_VOTER_COUNT,
      description =
          "For a new cluster with 3 replicas: 3 or 5, the root voters once it has five nodes. Default: ${DEFAULT-VALUE}.")
  int maxRootVoterCount;

  @Option(
      names = "--outbox-quota-bytes",
      paramLabel = "N",
      defaultValue = "" + NodeConfig.DEFAULT_OUTBOX_QUOTA_BYTES,
      description =
          "A shard's repairs stop at this size of unacknowledged notices. Default: 1 GiB.")
  long outboxQuotaBytes;

  @Option(
      names = "--max-stale-facts",
      paramLabel = "N",
      description =
          "Defines are refused while this node's leaders have this many stale facts. Default: 1 for each 1024 bytes of the maximum heap.")
  long maxStaleFactCount = Runtime.getRuntime().maxMemory() / HeapBudgets.HEAP_BYTES_PER_TASK;

  @Option(
      names = "--sweep-interval-ms",
      paramLabel = "DURATION",
      converter = MillisConverter.class,
      defaultValue = "" + NodeConfig.DEFAULT_SWEEP_INTERVAL_MILLIS,
      description = "How often tombstones are dropped. Default: 60000.")
  long sweepIntervalMillis;

  @Option(
      names = "--relay-fanout",
      paramLabel = "N",
      description =
          "The most nodes without a root vote that send their barriers to one node. Default: ${DEFAULT-VALUE}.")
  public int relayFanout = Environment.DEFAULT_RELAY_FANOUT;

  @Option(
      names = "--snapshot-log-bytes",
      paramLabel = "N",
      description =
          "A group takes no snapshot before its log has this size. Default: ${DEFAULT-VALUE}.")
  long snapshotLogBytes = RaftSettings.createDefault().minimumSnapshotLogBytes();

  @Option(
      names = "--snapshot-bytes-per-second",
      paramLabel = "N",
      description = "The node's rate of snapshot downloads. Default: ${DEFAULT-VALUE}.")
  long snapshotBytesPerSecond = RaftSettings.createDefault().snapshotBytesPerSecond();

  @Option(
      names = "--dead-node-timeout-ms",
      paramLabel = "DURATION",
      converter = MillisConverter.class,
      defaultValue = "" + NodeConfig.DEFAULT_DEAD_NODE_TIMEOUT_MILLIS,
      description = "A node's replicas are rebuilt elsewhere after this silence. Default: 600000.")
  long deadNodeTimeoutMillis;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description =
          "The address to listen on. Default: loopback. Any other requires --security-directory or --insecure.")
  @Nullable String bindHost;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serves the HTTP API, /metrics, /livez and /readyz. Default: no HTTP.")
  public @Nullable Integer httpPort;

  @Option(
      names = "--http-allowed-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "More names for the Host header, which a node without tokens checks.")
  List<String> httpAllowedHosts = new ArrayList<>();

  @Option(
      names = "--security-directory",
      paramLabel = "DIR",
      description =
          "This node's directory from 'factd credentials generate'. Turns on TLS and tokens.")
  public @Nullable Path securityDirectory;

  @Option(
      names = "--insecure",
      // Otherwise the flag would invert a default from the file or the environment.
      fallbackValue = "true",
      description =
          "Permits listening beyond loopback, or serving secured data, without TLS and tokens.")
  public boolean isInsecure;

  @Option(
      names = "--trust-disk",
      description =
          "Recovery, for one start: ends a wait that 'factd status' reports. Loses acknowledged writes if this disk is old.")
  boolean isDiskTrusted;

  @Option(
      names = "--force-members",
      split = ",",
      paramLabel = "ID",
      description =
          "Recovery from a lost majority, for one start of all listed nodes: every group drops its other members. May lose acknowledged writes.")
  Set<Integer> survivorIds = new HashSet<>();

  @Option(
      names = "--accept-loss",
      split = ",",
      paramLabel = "SHARD",
      description =
          "With --force-members, on all listed nodes: starts these shards without their facts if no listed node has them.")
  SortedSet<Integer> acceptedLossShards = new TreeSet<>();

  @Option(
      names = "--enable-fault-injection",
      fallbackValue = "true",
      description = "For tests: injects the faults in <data directory>/../faults-<id>.properties.")
  public boolean isFaultInjectionEnabled;

  /** Checks every option, before anything is created. */
  public void validate() {
    checkArgument(
        clusterId.matches("[\\w.-]{1,64}"),
        "--cluster-id must be 1 to 64 letters, digits, '.', '_' or '-', but is '%s'",
        clusterId);
    checkArgument(
        httpPort == null || (httpPort >= 1 && httpPort <= 65_535),
        "--http-port must be from 1 to 65535, but is %s",
        httpPort);
    checkArgument(
        survivorIds.isEmpty() || survivorIds.contains(nodeId),
        "--force-members must include this node's id %s",
        nodeId);
    checkArgument(
        !isDiskTrusted || survivorIds.isEmpty(),
        "--trust-disk and --force-members exclude each other; --force-members alone waits for no unlisted node");
    checkArgument(
        acceptedLossShards.isEmpty() || !survivorIds.isEmpty(),
        "--accept-loss needs --force-members, with the ids of all nodes that still exist");
    checkArgument(
        acceptedLossShards.stream().allMatch(id -> id >= 0 && id < ShardMap.MAX_SHARD_COUNT),
        "--accept-loss must list shards from 0 to %s, but is %s",
        ShardMap.MAX_SHARD_COUNT - 1,
        acceptedLossShards);
    checkArgument(
        !isInsecure || securityDirectory == null,
        "--insecure and --security-directory exclude each other");
    checkDistinctNodes(foundingNodes);
    getOwnNode();
    createNodeConfig();
    createRaftSettings();
    resolveBindAddress();
  }

  /** Checks the options that matter only for a start on an empty data directory. */
  public void validateFounding() {
    checkArgument(
        foundingNodes.size() != 2 || replicaCount != null,
        "two nodes keep only one replica of each shard, so the loss of either disk loses data; list three nodes in --nodes, or pass --replicas 1 to start with the empty data directory %s",
        dataDirectory);
  }

  public static void checkDistinctNodes(List<NodeInfo> nodes) {
    Set<Object> seenValues = new HashSet<>();
    for (NodeInfo node : nodes) {
      for (Object value : List.of(node.getId(), node.getClientAddress(), node.getPeerAddress())) {
        checkArgument(seenValues.add(value), "--nodes has the id or address %s twice", value);
      }
    }
  }

  /** {@code nodeCount} is 0 if it is unknown. */
  public static void checkReplicaCount(int replicaCount, int nodeCount) {
    checkArgument(
        ReplicaCounts.PERMITTED_COUNTS.contains(replicaCount)
            && (replicaCount <= nodeCount || nodeCount == 0),
        "--replicas must be 1, 3 or 5, and at most the node count %s, but is %s",
        Math.max(1, nodeCount),
        replicaCount);
  }

  public NodeInfo getOwnNode() {
    if (address != null) {
      checkArgument(foundingNodes.isEmpty(), "--address and --nodes exclude each other");
      return NodeInfoConverter.parseNode(nodeId + "=" + address);
    }
    return foundingNodes.stream()
        .filter(node -> node.getId() == nodeId)
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--node-id %s is not in --nodes; a node that joins later needs --address instead"
                        .formatted(nodeId)));
  }

  public NodeConfig createNodeConfig() {
    // A node that joins later gets the shard and replica counts from the cluster.
    int nodeCount = Math.max(1, foundingNodes.size());
    int replicas =
        Objects.requireNonNullElse(
            replicaCount,
            nodeCount < ReplicaCounts.DEFAULT_COUNT ? 1 : ReplicaCounts.DEFAULT_COUNT);
    checkReplicaCount(replicas, foundingNodes.size());
    checkArgument(
        (maxRootVoterCount == 3 || maxRootVoterCount == 5) && maxRootVoterCount >= replicas,
        "--max-root-voters must be 3 or 5, and at least the replica count %s, but is %s",
        replicas,
        maxRootVoterCount);
    // Every node also replicates the root group.
    int shardsPerNode = Math.min(DEFAULT_SHARDS_PER_NODE, (MAX_GROUPS_PER_NODE - 1) / replicas);
    int shards = Objects.requireNonNullElse(shardCount, nodeCount * shardsPerNode);
    checkArgument(
        shards >= 1 && shards <= MAX_SHARD_COUNT,
        "--shards must be from 1 to %s, but is %s",
        MAX_SHARD_COUNT,
        shards);
    checkArgument(
        outboxQuotaBytes > 0, "--outbox-quota-bytes must be positive, but is %s", outboxQuotaBytes);
    checkArgument(
        maxStaleFactCount > 0, "--max-stale-facts must be positive, but is %s", maxStaleFactCount);
    checkArgument(relayFanout > 0, "--relay-fanout must be positive, but is %s", relayFanout);
    checkArgument(
        sweepIntervalMillis > 0,
        "--sweep-interval-ms must be positive, but is %s",
        sweepIntervalMillis);
    checkArgument(
        deadNodeTimeoutMillis >= MIN_DEAD_NODE_TIMEOUT_MILLIS,
        "--dead-node-timeout-ms must be at least %s, but is %s",
        MIN_DEAD_NODE_TIMEOUT_MILLIS,
        deadNodeTimeoutMillis);
    return new NodeConfig(
        nodeId,
        foundingNodes,
        shards,
        replicas,
        replicaCount != null,
        maxRootVoterCount,
        outboxQuotaBytes,
        maxStaleFactCount,
        sweepIntervalMillis,
        deadNodeTimeoutMillis,
        survivorIds,
        List.copyOf(acceptedLossShards),
        isDiskTrusted,
        isAutoInit);
  }

  /** Returns the recovery flag with its value in a canonical form, or an empty string. */
  public String formatRecoveryFlag() {
    if (survivorIds.isEmpty()) {
      return isDiskTrusted ? "--trust-disk" : "";
    }
    Joiner joiner = Joiner.on(',');
    return "--force-members "
        + joiner.join(new TreeSet<>(survivorIds))
        + (acceptedLossShards.isEmpty() ? "" : " --accept-loss " + joiner.join(acceptedLossShards));
  }

  public RaftSettings createRaftSettings() {
    checkSnapshotBytes("--snapshot-log-bytes", snapshotLogBytes);
    checkSnapshotBytes("--snapshot-bytes-per-second", snapshotBytesPerSecond);
    return RaftSettings.createDefault()
        .withMinimumSnapshotLogBytes(snapshotLogBytes)
        .withSnapshotBytesPerSecond(snapshotBytesPerSecond)
        .withOverride(
            new RecoveryOverride(
                isDiskTrusted,
                survivorIds,
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
  }

  private static void checkSnapshotBytes(String optionName, long byteCount) {
    checkArgument(
        byteCount >= MIN_SNAPSHOT_BYTES,
        "%s must be at least %s, but is %s",
        optionName,
        MIN_SNAPSHOT_BYTES,
        byteCount);
  }

  /** Returns the address of all listening sockets. */
  public InetAddress resolveBindAddress() {
    String host = Objects.requireNonNullElse(bindHost, getOwnHost());
    InetAddress resolved;
    try {
      resolved = InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot resolve the host '" + host + "'", e);
    }
    if (!resolved.isLoopbackAddress()) {
      checkArgument(
          bindHost != null,
          "this node's host %s is not a loopback address; pass --bind to listen beyond loopback",
          host);
      checkArgument(
          securityDirectory != null || isInsecure,
          "refusing to listen on %s without TLS and tokens; pass --security-directory (see 'factd credentials generate') or --insecure",
          host);
    }
    return resolved;
  }

  /** Returns the names, besides IP addresses, that an HTTP request without a token may address. */
  public List<String> getHttpHosts() {
    List<String> hosts = new ArrayList<>(httpAllowedHosts);
    hosts.addAll(List.of("localhost", getOwnHost()));
    return hosts;
  }

  private String getOwnHost() {
    return Addresses.parseAddress(getOwnNode().getClientAddress()).getHostString();
  }
}
