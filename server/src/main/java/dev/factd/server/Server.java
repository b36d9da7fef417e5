package dev.factd.server;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.node.Node;
import dev.factd.protocol.NodeInfo;
import dev.factd.raft.RaftConsensus;
import dev.factd.raft.RaftSettings;
import dev.factd.server.config.ServerOptions;
import dev.factd.server.grpc.GrpcServer;
import dev.factd.server.http.HttpConfig;
import dev.factd.server.http.HttpGateway;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.runtime.FatalErrors;
import dev.factd.server.runtime.FaultFile;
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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a node from its parts, which live until the process ends. */
final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final ServerOptions options;
  private final NodeInfo ownNode;
  private final InetAddress bindAddress;
  private final @Nullable NodeCredentials credentials;

  Server(ServerOptions options) throws IOException, GeneralSecurityException {
    this.options = options;
    ownNode = options.getOwnNode();
    bindAddress = options.resolveBindAddress();
    credentials =
        options.securityDirectory == null
            ? null
            : new NodeCredentials(options.securityDirectory, options.nodeId);
  }

  /** Blocks while the node runs. If this throws, the process must exit. */
  void run() throws IOException, GeneralSecurityException, InterruptedException {
    try (DataDirectory directory =
        DataDirectory.open(options.dataDirectory, options.nodeId, options.clusterId)) {
      Node node = startNode(directory);
      startClientInterfaces(node, directory.getPath());
      LOG.info(
          "Node {} of cluster {} listens on {}, {} TLS and tokens; clients: {}, peers: {}, HTTP port: {}",
          options.nodeId,
          options.clusterId,
          bindAddress.getHostAddress(),
          credentials == null ? "without" : "with",
          ownNode.getClientAddress(),
          ownNode.getPeerAddress(),
          options.httpPort == null ? "none" : options.httpPort);
      new CountDownLatch(1).await();
    }
  }

  private Node startNode(DataDirectory directory) throws IOException {
    EventLoops loops = new EventLoops();
    PeerTransport transport = createTransport(loops);
    RaftConsensus consensus =
        new RaftConsensus(
            options.nodeId,
            directory.getPath(),
            transport,
            createRaftSettings(directory.getPath(), transport),
            FatalErrors::haltProcess);
    ServerEnvironment environment =
        new ServerEnvironment(loops, transport, consensus, directory.getScratchDirectory());
    NodeConfig config = options.createNodeConfig();
    Node node = new Node(config, environment);
    transport.start();
    environment.updatePeers(config.initialNodes());
    node.start();
    environment.deliverMessagesTo(node);
    return node;
  }

  private void startClientInterfaces(Node node, Path dataDirectory)
      throws IOException, GeneralSecurityException {
    new GrpcServer(
            getBindAddress(ownNode.getClientAddress()),
            node,
            credentials == null ? Authorizer.ALLOW_ALL : credentials.getAuthorizer(),
            credentials == null ? null : credentials.createGrpcContext())
        .start();
    if (options.httpPort != null) {
      HttpConfig config =
          new HttpConfig(
              new InetSocketAddress(bindAddress, options.httpPort),
              options.getHttpHosts(),
              ownNode.getClientAddress(),
              dataDirectory,
              credentials);
      new HttpGateway(config, node).start();
    }
  }

  private PeerTransport createTransport(EventLoops loops) throws IOException {
    TransportConfig config =
        new TransportConfig(
            options.nodeId,
            options.clusterId,
            getBindAddress(ownNode.getPeerAddress()),
            ownNode.getPeerAddress(),
            credentials == null ? null : credentials.createPeerTls());
    return new PeerTransport(config, loops.getNodeIoLoop());
  }

  private RaftSettings createRaftSettings(Path dataDirectory, PeerTransport transport) {
    AtomicBoolean isDiskFull = new AtomicBoolean();
    if (options.isFaultInjectionEnabled) {
      var _ =
          new FaultFile(
              dataDirectory.resolveSibling("faults-" + options.nodeId + ".properties"),
              faults -> {
                transport.injectFaults(faults.droppedNodeIds(), faults.delayNanos());
                isDiskFull.set(faults.isDiskFull());
              });
    }
    return options.createRaftSettings().withDiskFull(isDiskFull::get);
  }

  private InetSocketAddress getBindAddress(String advertisedAddress) {
    return new InetSocketAddress(bindAddress, Addresses.parseAddress(advertisedAddress).getPort());
  }
}
