package dev.factd.server;

import com.google.common.io.Closer;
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
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a running node from its parts. */
final class Server implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final Closer closer = Closer.create();
  private final ServerOptions options;
  private final NodeInfo ownNode;
  private final InetAddress bindAddress;

  private Server(ServerOptions options) {
    this.options = options;
    ownNode = options.getOwnNode();
    bindAddress = options.resolveBindAddress();
  }

  /** Returns once all ports listen. The node then recovers in the background. */
  static Server start(ServerOptions options) throws IOException, GeneralSecurityException {
    Server server = new Server(options);
    try {
      server.startParts();
    } catch (IOException | GeneralSecurityException e) {
      server.close();
      throw e;
    }
    return server;
  }

  private void startParts() throws IOException, GeneralSecurityException {
    NodeCredentials credentials =
        options.securityDirectory == null
            ? null
            : closer.register(new NodeCredentials(options.securityDirectory, options.nodeId));
    DataDirectory directory =
        closer.register(
            DataDirectory.open(options.dataDirectory, options.nodeId, options.clusterId));
    EventLoops loops = closer.register(new EventLoops());
    PeerTransport transport = createTransport(loops, credentials);
    RaftConsensus consensus =
        new RaftConsensus(
            options.nodeId,
            directory.getPath(),
            transport,
            createRaftSettings(directory.getPath(), transport),
            FatalErrors::haltProcess);
    closer.register(consensus::close);
    ServerEnvironment environment =
        new ServerEnvironment(loops, transport, consensus, directory.getScratchDirectory());
    NodeConfig config = options.createNodeConfig();
    Node node = new Node(config, environment);

    transport.start();
    environment.updatePeers(config.initialNodes());
    node.start();
    environment.deliverMessagesTo(node);

    InetSocketAddress clientAddress = getBindAddress(ownNode.getClientAddress());
    closer
        .register(
            credentials == null
                ? new GrpcServer(clientAddress, node, Authorizer.ALLOW_ALL, null)
                : new GrpcServer(
                    clientAddress,
                    node,
                    credentials.getAuthorizer(),
                    credentials.createGrpcContext()))
        .start();
    if (options.httpPort != null) {
      HttpConfig httpConfig =
          new HttpConfig(
              new InetSocketAddress(bindAddress, options.httpPort),
              options.getHttpHosts(),
              ownNode.getClientAddress(),
              directory.getPath(),
              credentials);
      closer.register(new HttpGateway(httpConfig, node));
    }
    LOG.info(
        "Node {} of cluster {} listens on {} for clients of {} and peers of {}, {} TLS and tokens",
        options.nodeId,
        options.clusterId,
        bindAddress.getHostAddress(),
        ownNode.getClientAddress(),
        ownNode.getPeerAddress(),
        credentials == null ? "without" : "with");
  }

  private PeerTransport createTransport(EventLoops loops, @Nullable NodeCredentials credentials)
      throws IOException {
    TransportConfig config =
        new TransportConfig(
            options.nodeId,
            options.clusterId,
            getBindAddress(ownNode.getPeerAddress()),
            ownNode.getPeerAddress(),
            credentials == null ? null : credentials.createPeerTls());
    return closer.register(new PeerTransport(config, loops.getNodeIoLoop()));
  }

  private RaftSettings createRaftSettings(Path dataDirectory, PeerTransport transport) {
    AtomicBoolean isDiskFull = new AtomicBoolean();
    if (options.isFaultInjectionEnabled) {
      closer.register(
          new FaultFile(
              dataDirectory.resolveSibling("faults-" + options.nodeId + ".properties"),
              faults -> {
                transport.injectFaults(faults.droppedNodeIds(), faults.delayNanos());
                isDiskFull.set(faults.isDiskFull());
              }));
    }
    return RaftSettings.createDefault()
        .withDiskFull(isDiskFull::get)
        .withTrustedDisk(options.isDiskTrusted)
        .withSurvivors(options.survivorIds);
  }

  private InetSocketAddress getBindAddress(String advertisedAddress) {
    return new InetSocketAddress(bindAddress, Addresses.parseAddress(advertisedAddress).getPort());
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
