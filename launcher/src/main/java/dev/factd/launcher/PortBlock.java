package dev.factd.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The loopback ports of one cluster. Node i has base + i for gRPC, base + 100 + i for peers and
 * base + 200 + i for HTTP. A listening socket on base + 99 reserves the block against other
 * clusters, also while nodes are down. Thread-safe.
 */
final class PortBlock implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final int MAX_NODE_COUNT = 99;
  static final int PEER_OFFSET = 100;

  private static final int HTTP_OFFSET = 200;
  private static final int BLOCK_SIZE = 300;
  static final int MAX_BASE_PORT = 65_536 - BLOCK_SIZE;

  // Below the ephemeral range, so no outgoing connection takes the port of a node that is down.
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_COUNT = (32_768 - FIRST_PORT) / BLOCK_SIZE;

  /** Takes a block, or throws BindException if it is in use. */
  interface Claim<T> {
    T claimBlock(int basePort) throws IOException;
  }

  private final int basePort;
  private final ServerSocket reservation;

  private PortBlock(int basePort) throws IOException {
    this.basePort = basePort;
    this.reservation = listen(basePort + MAX_NODE_COUNT);
  }

  /** Reserves any block in which the ports of {@code nodeCount} nodes are free. */
  static PortBlock reserveAny(int nodeCount) throws IOException {
    return selectBlock(
        basePort -> {
          try (ServerSocket _ = lockSelection(basePort)) {
            return reserve(basePort, nodeCount);
          }
        });
  }

  static <T> T selectBlock(Claim<T> claim) throws IOException {
    int firstIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int i = 0; i < BLOCK_COUNT; i++) {
      try {
        return claim.claimBlock(FIRST_PORT + (firstIndex + i) % BLOCK_COUNT * BLOCK_SIZE);
      } catch (BindException _) {
        // The block is in use: try the next one.
      }
    }
    throw new BindException("All " + BLOCK_COUNT + " loopback port blocks are in use");
  }

  /** Listens on the block's last port, which no node uses. No other claim succeeds meanwhile. */
  static ServerSocket lockSelection(int basePort) throws IOException {
    return listen(basePort + BLOCK_SIZE - 1);
  }

  static PortBlock reserve(int basePort, int nodeCount) throws IOException {
    checkFree(basePort, nodeCount);
    return new PortBlock(basePort);
  }

  /**
   * Throws BindException if the block is reserved or a node's port is in use. The probes do not
   * listen: a process that another thread spawns briefly holds a copy of each socket, and the copy
   * of a listening one would keep its port in use.
   */
  static void checkFree(int basePort, int nodeCount) throws IOException {
    probePort(basePort + MAX_NODE_COUNT);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      probePort(basePort + nodeId);
      probePort(basePort + PEER_OFFSET + nodeId);
      probePort(basePort + HTTP_OFFSET + nodeId);
    }
  }

  int getClientPort(int nodeId) {
    return basePort + nodeId;
  }

  int getPeerPort(int nodeId) {
    return basePort + PEER_OFFSET + nodeId;
  }

  int getHttpPort(int nodeId) {
    return basePort + HTTP_OFFSET + nodeId;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  private static ServerSocket listen(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
    } catch (BindException e) {
      throw describeFailure(port, e);
    }
  }

  private static void probePort(int port) throws IOException {
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
    } catch (BindException e) {
      throw describeFailure(port, e);
    }
  }

  private static BindException describeFailure(int port, BindException cause) {
    return new BindException("Cannot listen on " + HOST + ":" + port + ": " + cause.getMessage());
  }
}
