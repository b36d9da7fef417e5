package dev.factd.raft;

import dev.factd.transport.PeerTransport;
import dev.factd.transport.TransportConfig;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link RaftConsensus} with its own transport on a loopback port. */
final class TestNode {
  final ExecutorService executor = Executors.newSingleThreadExecutor();
  final PeerTransport transport;
  final RaftConsensus consensus;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Set<Integer> allNodeIds;

  TestNode(
      int nodeId,
      Map<Integer, String> addresses,
      Path dataDirectory,
      RaftSettings settings,
      Consumer<Throwable> errorHandler)
      throws IOException {
    allNodeIds = addresses.keySet();
    String address = addresses.get(nodeId);
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    InetSocketAddress bindAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    transport =
        new PeerTransport(
            new TransportConfig(nodeId, "test", bindAddress, address, null), loops.next());
    consensus = new RaftConsensus(nodeId, dataDirectory, transport, settings, errorHandler);
    transport.start();
    transport.setPeerAddresses(addresses);
  }

  /** Stops the node with no last message, as the end of its process does. */
  void crash() {
    transport.injectFaults(allNodeIds, 0);
    consensus.close();
    transport.close();
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    executor.close();
  }
}
