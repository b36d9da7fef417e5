package dev.factd.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A block of free loopback ports that no other reservation, in any process, selects until this one
 * is closed. Its owner may start and stop any number of clusters on the block. Thread-safe.
 */
public final class PortReservation implements AutoCloseable {
  // Below the ephemeral range, so no outgoing connection takes the port of a node that is down.
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_COUNT = (32_768 - FIRST_PORT) / PortBlock.BLOCK_SIZE;

  private final int basePort;

  /** Listens on the last port of the block, which no node uses. */
  private final ServerSocket lock;

  private PortReservation(int basePort, int nodeCount) throws IOException {
    this.basePort = basePort;
    lock = PortBlock.listen(basePort + PortBlock.BLOCK_SIZE - 1);
    try {
      PortBlock.reserve(basePort, nodeCount).close();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Reserves any block in which the ports of {@code nodeCount} nodes are free. */
  public static PortReservation reserveAny(int nodeCount) throws IOException {
    int firstIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int i = 0; i < BLOCK_COUNT; i++) {
      try {
        return new PortReservation(
            FIRST_PORT + (firstIndex + i) % BLOCK_COUNT * PortBlock.BLOCK_SIZE, nodeCount);
      } catch (BindException _) {
        // The block is in use: try the next one.
      }
    }
    throw new BindException("All " + BLOCK_COUNT + " loopback port blocks are in use");
  }

  /** Returns a value for {@link LocalCluster.Builder#setBasePort}. */
  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
