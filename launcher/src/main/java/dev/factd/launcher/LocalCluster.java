package dev.factd.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.client.ClientOptions;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node processes on loopback. Node i keeps its data in {@code node-i} and its log
 * in {@code node-i.log}, under one directory that the caller deletes. Thread-safe.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.builder(directory).setNodeCount(3).start()) {
 *   cluster.waitUntilReady(Duration.ofMinutes(1));
 *   cluster.waitForRootLeader(Duration.ofMinutes(1)).kill();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private static final int MAX_START_ATTEMPT_COUNT = 3;

  private final PortBlock ports;
  private final Builder builder;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();

  private LocalCluster(PortBlock ports, Builder builder) {
    this.ports = ports;
    this.builder = builder;
  }

  public static Builder builder(Path directory) {
    return new Builder(directory);
  }

  /**
   * Returns a value for {@link Builder#setBasePort} whose ports are free now. Use a {@link
   * PortReservation} unless the cluster starts at once.
   */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    try (PortBlock ports = PortBlock.reserveAny(checkNodeCount(nodeCount))) {
      return ports.getClientPort(0);
    }
  }

  private static int checkNodeCount(int nodeCount) {
    checkArgument(
        nodeCount >= 1 && nodeCount <= PortBlock.MAX_NODE_COUNT,
        "The node count must be from 1 to %s, but is %s",
        PortBlock.MAX_NODE_COUNT,
        nodeCount);
    return nodeCount;
  }

  /** Returns whether {@code directory} has the data directory of a node below {@code nodeCount}. */
  public static boolean hasDataDirectory(Path directory, int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(builder(directory)::getDataDirectory)
        .anyMatch(Files::exists);
  }

  /** Returns the value of the server's --nodes flag. */
  public static String formatNodeAddresses(int basePort, int nodeCount) {
    return formatNodeAddresses(basePort, nodeCount, _ -> "");
  }

  private static String formatNodeAddresses(
      int basePort, int nodeCount, IntFunction<String> getZone) {
    StringJoiner addresses = new StringJoiner(",");
    for (int id = 0; id < nodeCount; id++) {
      String zone = getZone.apply(id);
      addresses.add(
          "%s=%s:%s:%s"
                  .formatted(
                      id, PortBlock.HOST, basePort + id, basePort + PortBlock.PEER_OFFSET + id)
              + (zone.isEmpty() ? "" : "/" + zone));
    }
    return addresses.toString();
  }

  /** The default is three nodes on free ports, with fault injection and without HTTP. */
  public static final class Builder {
    private final Path directory;
    private final List<String> serverArguments = new ArrayList<>();
    private final List<String> jvmOptions = new ArrayList<>();
    private int nodeCount = 3;
    private int basePort;
    private int zoneCount;
    private @Nullable Path serverBuild;
    private @Nullable Path credentialsDirectory;
    private boolean isHttpEnabled;
    private boolean isDetached;
    private @Nullable Boolean isAutoInit;

    // From then on, a founding node with an empty disk may have no other founding node to rejoin.
    volatile boolean hasRemovedNode;

    private Builder(Path directory) {
      this.directory = directory.toAbsolutePath().normalize();
    }

    public Builder setNodeCount(int value) {
      nodeCount = checkNodeCount(value);
      return this;
    }

    /** Puts node n into zone n modulo {@code value}. With 0, the default, nodes have no zone. */
    public Builder setZoneCount(int value) {
      zoneCount = value;
      return this;
    }

    /** Runs the nodes of a built checkout or an unpacked release. Null selects this build. */
    public Builder setServerBuild(@Nullable Path value) {
      serverBuild = checkBuild(value);
      return this;
    }

    @Nullable Path getServerBuild() {
      return serverBuild;
    }

    static @Nullable Path checkBuild(@Nullable Path value) {
      checkArgument(
          value == null
              || Files.isDirectory(value.resolve("lib"))
              || Files.isDirectory(value.resolve("cli/target/lib")),
          "%s is neither an unpacked release nor a checkout that bin/factd has built",
          value);
      return value;
    }

    /** Adds flags of {@code factd server}, such as {@code "--replicas", "3"}. */
    public Builder addServerArguments(String... values) {
      serverArguments.addAll(List.of(values));
      return this;
    }

    public Builder addJvmOptions(String... values) {
      jvmOptions.addAll(List.of(values));
      return this;
    }

    /** Node i gets gRPC port base + i, peer port base + 100 + i and HTTP port base + 200 + i. */
    public Builder setBasePort(int value) {
      checkArgument(
          value >= 1 && value <= PortBlock.MAX_BASE_PORT,
          "The base port must be from 1 to %s, but is %s",
          PortBlock.MAX_BASE_PORT,
          value);
      basePort = value;
      return this;
    }

    /** Requires TLS and tokens. {@code factd credentials generate} fills the directory. */
    public Builder setCredentialsDirectory(Path value) {
      credentialsDirectory = value.toAbsolutePath();
      return this;
    }

    public Builder setHttpEnabled(boolean value) {
      isHttpEnabled = value;
      return this;
    }

    /** Detached nodes keep running after this JVM ends, and have no fault injection. */
    public Builder setDetached(boolean value) {
      isDetached = value;
      return this;
    }

    /**
     * Whether each node's first process gets FACTD_AUTO_INIT. Default: if no data directory exists.
     */
    public Builder setAutoInit(boolean value) {
      isAutoInit = value;
      return this;
    }

    /** Starts the processes. Does not wait until they are ready. */
    public LocalCluster start() throws IOException {
      Files.createDirectories(directory);
      PortBlock ports =
          basePort == 0 ? PortBlock.reserveAny(nodeCount) : PortBlock.reserve(basePort, nodeCount);
      LocalCluster cluster = new LocalCluster(ports, this);
      boolean isFounding =
          isAutoInit == null ? !hasDataDirectory(directory, nodeCount) : isAutoInit;
      try {
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
          cluster.startNewNode(isFounding);
        }
        return cluster;
      } catch (IOException e) {
        cluster.close();
        throw e;
      }
    }

    /**
     * Starts the processes, and kills them unless all are ready within {@code timeout}. A new
     * cluster without a base port moves to other ports if a process takes one before its node.
     */
    public LocalCluster startAndWait(Duration timeout)
        throws IOException, InterruptedException, TimeoutException {
      boolean isMovable = basePort == 0 && !hasDataDirectory(directory, nodeCount);
      for (int attempt = 1; ; attempt++) {
        LocalCluster cluster = start();
        try {
          cluster.waitUntilReady(timeout);
          return cluster;
        } catch (IOException | InterruptedException | TimeoutException e) {
          cluster.close();
          if (!isMovable
              || attempt == MAX_START_ATTEMPT_COUNT
              || !(e instanceof IOException
                  && String.valueOf(e.getMessage()).contains("Address already in use"))) {
            throw e;
          }
          // The data directories contain the old addresses.
          for (LocalNode node : cluster.nodes) {
            node.wipe();
            Files.delete(node.getLogFile());
          }
        }
      }
    }

    String getZone(int nodeId) {
      return zoneCount == 0 ? "" : "zone-" + nodeId % zoneCount;
    }

    Path getDataDirectory(int nodeId) {
      return directory.resolve("node-" + nodeId);
    }

    /** Adds the CA certificate and the admin token, if the cluster has credentials. */
    ClientOptions createClientOptions(String endpoint) throws IOException {
      ClientOptions options = ClientOptions.of(endpoint);
      return credentialsDirectory == null
          ? options
          : options
              .withCaFile(credentialsDirectory.resolve("ca.pem"))
              .withToken(Files.readString(credentialsDirectory.resolve("admin.token")).strip());
    }

    Path getDirectory() {
      return directory;
    }

    JavaProcess.Builder describeProcess(LocalNode node, PortBlock ports) {
      int nodeId = node.getId();
      String nodeAddresses = formatNodeAddresses(ports.getClientPort(0), nodeCount, this::getZone);
      JavaProcess.Builder process =
          LocalNode.describeServer(nodeId, node.getDataDirectory(), node.getLogFile())
              .setDetached(isDetached)
              .addJvmOptions(jvmOptions)
              .addArguments(
                  nodeId < nodeCount && !hasRemovedNode
                      ? "--nodes=" + nodeAddresses
                      : "--address=" + node.getAddress())
              .addArguments(serverArguments);
      if (node.getBuild() != null) {
        process.setVariable(
            "CLASSPATH",
            "%1$s/lib/*:%1$s/cli/target/factd-cli.jar:%1$s/cli/target/lib/*"
                .formatted(node.getBuild()));
      }
      if (isHttpEnabled) {
        process.addArguments("--http-port", Integer.toString(ports.getHttpPort(nodeId)));
      }
      if (credentialsDirectory != null) {
        process.addArguments(
            "--security-directory", credentialsDirectory.resolve("node-" + nodeId).toString());
      }
      if (!isDetached) {
        process.addArguments("--enable-fault-injection");
      }
      return process;
    }
  }

  /** Starts a node with the next id. After the founding nodes, each waits until it is added. */
  public LocalNode startNewNode() throws IOException {
    return startNewNode(false);
  }

  private synchronized LocalNode startNewNode(boolean isAutoInit) throws IOException {
    if (nodes.size() >= PortBlock.MAX_NODE_COUNT) {
      throw new IOException("All " + PortBlock.MAX_NODE_COUNT + " node ids have been used");
    }
    LocalNode node = new LocalNode(nodes.size(), ports, builder);
    node.startFirstProcess(isAutoInit);
    nodes.add(node);
    return node;
  }

  /** Indexed by node id. Includes removed nodes. */
  public List<LocalNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public List<LocalNode> getMemberNodes() {
    return nodes.stream().filter(node -> !node.isRemoved()).toList();
  }

  public LocalNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** host:port of each node's gRPC API, indexed by node id. */
  public List<String> getEndpoints() {
    return nodes.stream().map(LocalNode::getEndpoint).toList();
  }

  /** Waits until every node is ready and knows a leader of every group. */
  public void waitUntilReady(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    waitUntilReady(getMemberNodes(), timeout);
  }

  /**
   * Waits until each of {@code expectedNodes} is ready and knows a leader of every group.
   *
   * @throws IOException if one of them has exited
   */
  public void waitUntilReady(List<LocalNode> expectedNodes, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    StatusPolling.waitForStatuses(() -> expectedNodes, LocalCluster::isReady, timeout);
  }

  /** Like {@link #waitUntilReady}, but marks a node that exits with status 0 as removed. */
  public void waitUntilReadyOrRemoved(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    StatusPolling.waitForStatuses(this::updateMemberNodes, LocalCluster::isReady, timeout);
    if (getMemberNodes().isEmpty()) {
      throw new IOException(
          "Every node in " + builder.directory + " has been removed from its cluster");
    }
  }

  private List<LocalNode> updateMemberNodes() {
    nodes.stream()
        .filter(node -> !node.isAlive() && node.getProcess().getExitCode() == 0)
        .forEach(LocalNode::markRemoved);
    return getMemberNodes();
  }

  /** Waits until every node is ready, and no replica move or leadership transfer is due. */
  public void waitUntilBalanced(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    StatusPolling.waitForStatuses(
        this::getMemberNodes,
        status -> isReady(status) && isBalanced(status.getTopology()),
        timeout);
  }

  /** Returns the answering node that leads the root group in the highest term, if any. */
  public Optional<LocalNode> findRootLeader() {
    return nodes.stream()
        .flatMap(node -> node.fetchStatus().stream())
        .filter(status -> status.getRoot().getIsLeader())
        .max(Comparator.comparingLong(status -> status.getRoot().getTerm()))
        .map(status -> getNode(status.getTopology().getNodeId()));
  }

  public LocalNode waitForRootLeader(Duration timeout)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      Optional<LocalNode> leader = findRootLeader();
      if (leader.isPresent()) {
        return leader.get();
      }
      Thread.sleep(StatusPolling.POLL_INTERVAL);
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new TimeoutException("No root leader after " + timeout.toSeconds() + " s");
  }

  /** Drops peer messages between {@code nodeIds} and the other nodes. Partitions accumulate. */
  public void partition(Collection<Integer> nodeIds) throws IOException {
    partitionOneWay(nodeIds);
    partitionOneWay(getOtherNodeIds(nodeIds));
  }

  /** Drops peer messages from {@code senderIds} to the other nodes, but not in reverse. */
  public void partitionOneWay(Collection<Integer> senderIds) throws IOException {
    for (int senderId : senderIds) {
      getNode(senderId).getFaultFile().dropMessagesTo(getOtherNodeIds(senderIds));
    }
  }

  /** Ends all partitions. Delays and full disks stay. */
  public void healPartitions() throws IOException {
    for (LocalNode node : nodes) {
      node.setUnreachablePeers(List.of());
    }
  }

  /** Ends the reservation of the ports, and leaves the nodes running. */
  public void releasePorts() throws IOException {
    ports.close();
  }

  /** Kills every node. The files stay. */
  @Override
  public void close() throws IOException {
    nodes.forEach(LocalNode::kill);
    releasePorts();
  }

  private List<Integer> getOtherNodeIds(Collection<Integer> nodeIds) {
    return nodes.stream().map(LocalNode::getId).filter(id -> !nodeIds.contains(id)).toList();
  }

  private static boolean isReady(NodeStatus status) {
    return status.getIsReady()
        && status.getTopology().hasRootLeader()
        && status.getTopology().getShardsList().stream().allMatch(ShardInfo::hasLeader);
  }

  /** Returns whether no replica moves, and each shard's preferred replica, the first, leads it. */
  public static boolean isBalanced(Topology topology) {
    return !topology.getIsRebalancing()
        && topology.getShardsList().stream()
            .allMatch(shard -> shard.hasLeader() && shard.getLeader() == shard.getReplicas(0));
  }
}
