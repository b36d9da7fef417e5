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
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The replicas of a node, with their own transport on a loopback port. */
final class TestNode {
  final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  final PeerTransport transport;
  final RaftHost consensus;
  final ExecutorLoop loop;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Set<Integer> allNodeIds;

  TestNode(
      String clusterId,
      int nodeId,
      Map<Integer, String> addresses,
      Path dataDirectory,
      RaftSettings settings,
      Consumer<Throwable> errorHandler)
      throws IOException {
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    allNodeIds = addresses.keySet();
    String address = addresses.get(nodeId);
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    InetSocketAddress bindAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    transport =
        new PeerTransport(
            new TransportConfig(nodeId, clusterId, bindAddress, address, null), loops.next());
    loop = new ExecutorLoop(executor, errorHandler);
    consensus = new RaftHost(dataDirectory, transport, settings, errorHandler);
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
