package dev.factd.server;

import static java.util.stream.Collectors.toSet;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.node.Node;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import dev.factd.raft.RaftHost;
import dev.factd.raft.RaftSettings;
import dev.factd.raft.storage.DurableFiles;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.SnapshotFile;
import dev.factd.server.backup.PendingRestore;
import dev.factd.server.config.ServerOptions;
import dev.factd.server.grpc.BackupService;
import dev.factd.server.grpc.BufferLimits;
import dev.factd.server.grpc.ClientDelay;
import dev.factd.server.grpc.ConnectionLimiter;
import dev.factd.server.grpc.GatewayService;
import dev.factd.server.grpc.GrpcServer;
import dev.factd.server.grpc.RelayInterceptor;
import dev.factd.server.http.HttpConfig;
import dev.factd.server.http.HttpGateway;
import dev.factd.server.recovery.EpochAnnouncer;
import dev.factd.server.recovery.ForcedMembersCheck;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.runtime.FatalErrors;
import dev.factd.server.runtime.FaultFile;
import dev.factd.server.runtime.IncarnationFile;
import dev.factd.server.runtime.LayoutFile;
import dev.factd.server.runtime.NonBlockingLogStream;
import dev.factd.server.runtime.RecoveryMarker;
import dev.factd.server.runtime.ServerEnvironment;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.NodeCredentials;
import dev.factd.transport.Addresses;
import dev.factd.transport.PeerTransport;
import dev.factd.transport.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a node from its parts, which live until the process ends. */
final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final int HANDOVER_TIMEOUT_SECONDS = 5;
  private static final int DROPPED_EXIT_STATUS = 3;
  private static final int PEER_DESCRIPTOR_DIVISOR = 16;

  private final CountDownLatch removal = new CountDownLatch(1);
  private final ServerOptions options;
  private final NodeInfo ownNode;
  private final InetAddress bindAddress;
  private final @Nullable NodeCredentials credentials;

  /** The nodes from which an injected fault separates this one. */
  private volatile Set<Integer> droppedNodeIds = Set.of();

  Server(ServerOptions options) throws IOException, GeneralSecurityException {
    this.options = options;
    ownNode = options.getOwnNode();
    bindAddress = options.resolveBindAddress();
    credentials =
        options.securityDirectory == null
            ? null
            : new NodeCredentials(options.securityDirectory, options.nodeId);
  }

  /**
   * Blocks until the node is no longer a member. If this throws, the process must exit.
   *
   * @return the exit status
   */
  int run() throws IOException, GeneralSecurityException, InterruptedException {
    try (DataDirectory directory =
        DataDirectory.open(options.dataDirectory, options.nodeId, options.clusterId)) {
      if (credentials != null) {
        DataDirectory.markSecured(directory.getPath());
        credentials.startCopyingCaFile(directory.getScratchDirectory());
      } else if (!options.isInsecure) {
        directory.checkIsNotSecured();
      }
      RecoveryMarker recoveryMarker =
          new RecoveryMarker(directory.getPath(), options.formatRecoveryFlag());
      recoveryMarker.checkIsNotRepeated();
      SnapshotFile.loadCompressionLibrary(
          List.of(directory.getScratchDirectory(), Path.of(System.getProperty("java.io.tmpdir"))));
      EventLoops loops = new EventLoops();
      if (PendingRestore.isPending(directory.getPath())) {
        try (PeerTransport restoreTransport = createTransport(loops)) {
          PendingRestore.completeRestore(directory.getPath(), restoreTransport, Instant.now());
        }
      }
      LayoutFile layoutFile = new LayoutFile(directory.getPath());
      checkForcedMembers(layoutFile.getLoadedLayout());
      PeerTransport transport = createTransport(loops);
      RaftHost consensus = createConsensus(directory.getPath(), transport);
      ServerEnvironment environment =
          new ServerEnvironment(
              loops,
              transport,
              consensus,
              layoutFile,
              options.createNodeConfig().survivorIds(),
              directory.getScratchDirectory(),
              options.relayFanout,
              removal::countDown);
      Node node = startNode(environment, transport);
      PendingRestore.answerProposals(transport, node::getRestoreRevision);
      startClientInterfaces(
          node,
          loops,
          directory,
          transport,
          new BufferLimits(environment::getOffHeapHeadroomBytes));
      recoveryMarker.recordStart();
      if (!options.formatRecoveryFlag().isEmpty()) {
        EpochAnnouncer.announceWhenStable(node);
      }
      Runtime.getRuntime().addShutdownHook(new Thread(() -> handOverLeaderships(node), "handover"));
      LOG.info(
          "Node {} of cluster {} listens on {}, {} TLS and tokens; clients: {}, peers: {}, HTTP port: {}",
          options.nodeId,
          options.clusterId,
          bindAddress.getHostAddress(),
          credentials == null ? "without" : "with",
          ownNode.getClientAddress(),
          ownNode.getPeerAddress(),
          options.httpPort == null ? "none" : options.httpPort);
      removal.await();
      consensus.close(); // Waits until the replicas are deleted.
      return reportDeparture(layoutFile.finishWrites());
    }
  }

  private void checkForcedMembers(ClusterLayout savedLayout) throws IOException {
    NodeConfig config = options.createNodeConfig();
    if (!config.survivorIds().isEmpty()) {
      ForcedMembersCheck.checkSurvivors(
          options.nodeId,
          config.survivorIds(),
          ForcedMembersCheck.selectLayout(
              savedLayout,
              config.initialNodes(),
              !GroupStorage.listGroupIds(options.dataDirectory).isEmpty()));
    }
  }

  private int reportDeparture(ClusterLayout layout) {
    if (!layout.getLostNodesList().contains(options.nodeId)) {
      LOG.info("Node {} is no longer a member of its cluster, and stops", options.nodeId);
      return 0;
    }
    LOG.error(
        "Node {} is no longer a member of its cluster, because --force-members has dropped it. {} may have acknowledged writes that the cluster has lost. To use this machine again, add it with a new id and an empty data directory",
        options.nodeId,
        options.dataDirectory);
    return DROPPED_EXIT_STATUS;
  }

  private Node startNode(ServerEnvironment environment, PeerTransport transport)
      throws IOException {
    NodeConfig config = options.createNodeConfig();
    logFoundingWarning(config, environment.getSavedLayout());
    Node node = new Node(config, environment);
    transport.getClusterUid().learnValue(environment.getSavedLayout().getClusterUid());
    transport
        .getClusterUid()
        .setFounderIds(config.initialNodes().stream().map(NodeInfo::getId).collect(toSet()));
    transport.start(
        new ConnectionLimiter(PEER_DESCRIPTOR_DIVISOR, transport::getExpectedConnectionCount));
    node.start();
    environment.deliverMessagesTo(node);
    return node;
  }

  private void logFoundingWarning(NodeConfig config, ClusterLayout savedLayout) {
    boolean hasCluster = Layouts.isCommitted(savedLayout);
    if (hasCluster && config.isAutoInit()) {
      LOG.warn(
          "This node belongs to a cluster. Remove --auto-init or FACTD_AUTO_INIT, which would found a new cluster if the data directories were missing");
    } else if (!hasCluster && !config.isAutoInit() && !config.initialNodes().isEmpty()) {
      LOG.warn(
          "The data directory {} holds no cluster, so this node waits for a member that has data. For a new cluster, start all founding nodes and run 'factd init' once. Otherwise check that the volume is mounted",
          options.dataDirectory);
    }
  }

  private void startClientInterfaces(
      Node node,
      EventLoops loops,
      DataDirectory directory,
      PeerTransport transport,
      BufferLimits bufferLimits)
      throws IOException, GeneralSecurityException {
    GatewayService gatewayService = new GatewayService(node);
    new GrpcServer(
            getBindAddress(ownNode.getClientAddress()),
            loops,
            node,
            transport.getClusterUid()::getValue,
            node::getTermHistory,
            credentials == null ? Authorizer.ALLOW_ALL : credentials.getAuthorizer(),
            new RelayInterceptor(
                options.nodeId,
                node::getTopology,
                credentials == null ? null : credentials.getCaFile(),
                nodeId -> droppedNodeIds.contains(nodeId),
                bufferLimits),
            bufferLimits,
            credentials == null ? null : credentials.createGrpcContext(),
            gatewayService,
            new BackupService(node, directory.getScratchDirectory()))
        .start();
    if (options.httpPort != null) {
      HttpConfig config =
          new HttpConfig(
              new InetSocketAddress(bindAddress, options.httpPort),
              options.getHttpHosts(),
              ownNode.getClientAddress(),
              directory.getPath(),
              credentials);
      new HttpGateway(config, node, node::getTermHistory, gatewayService).start();
    }
  }

  private void handOverLeaderships(Node node) {
    if (removal.getCount() == 0) {
      return;
    }
    try {
      node.prepareToStop().get(HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      LOG.info("Node {} has handed over its leaderships, and stops", options.nodeId);
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      LOG.warn(
          "Node {} stops while it still leads a group or votes in one: {}",
          options.nodeId,
          e.toString());
    }
    NonBlockingLogStream.STANDARD_ERROR.drainBuffer();
  }

  private PeerTransport createTransport(EventLoops loops) throws IOException {
    TransportConfig config =
        new TransportConfig(
            options.nodeId,
            options.clusterId,
            getBindAddress(ownNode.getPeerAddress()),
            ownNode.getPeerAddress(),
            credentials == null ? null : credentials.createPeerTls());
    return new PeerTransport(
        config,
        loops.getNodeIoLoop(),
        new IncarnationFile(options.dataDirectory),
        this::haltReplacedProcess,
        this::haltRevertedProcess);
  }

  private void haltRevertedProcess(int peerId) {
    IOException error =
        new IOException(
            "Node "
                + peerId
                + " knows a later state of this process, so its machine was reverted to a snapshot of its memory. Its replicas count as damaged at the next start");
    try {
      GroupStorage.markReverted(options.dataDirectory);
    } catch (IOException e) {
      error.addSuppressed(e);
    }
    FatalErrors.haltProcess(error);
  }

  private void haltReplacedProcess() {
    LOG.error(
        "Another process has replaced this one as node {}. Start this one again only if the other has stopped",
        options.nodeId);
    NonBlockingLogStream.STANDARD_ERROR.drainBuffer();
    Runtime.getRuntime().halt(DROPPED_EXIT_STATUS);
  }

  private RaftHost createConsensus(Path dataDirectory, PeerTransport transport) {
    RaftSettings settings = createRaftSettings(dataDirectory, transport);
    return new RaftHost(dataDirectory, transport, settings, FatalErrors::haltProcess);
  }

  private RaftSettings createRaftSettings(Path dataDirectory, PeerTransport transport) {
    AtomicBoolean isDiskFull = new AtomicBoolean();
    if (options.isFaultInjectionEnabled) {
      var _ =
          new FaultFile(
              dataDirectory.resolveSibling("faults-" + options.nodeId + ".properties"),
              faults -> {
                droppedNodeIds = faults.droppedNodeIds();
                transport.limitDelayTo(faults.delayedNodeIds());
                transport.injectFaults(faults.droppedNodeIds(), faults.delayNanos());
                transport.injectRelayFailure(faults.isRelayDisabled());
                ClientDelay.injectDelay(faults.clientDelayNanos());
                DurableFiles.injectSyncDelay(Duration.ofNanos(faults.syncDelayNanos()));
                isDiskFull.set(faults.isDiskFull());
              });
    }
    return options.createRaftSettings().withDiskFull(isDiskFull::get);
  }

  private InetSocketAddress getBindAddress(String advertisedAddress) {
    return new InetSocketAddress(bindAddress, Addresses.parseAddress(advertisedAddress).getPort());
  }
}
