package dev.factd.launcher;

import java.io.IOException;
import java.net.ServerSocket;

/**
 * A block of free loopback ports that no other reservation, in any process, selects until this one
 * is closed. Its owner may start and stop any number of clusters on the block. Thread-safe.
 */
public final class PortReservation implements AutoCloseable {
  private final int basePort;

  private final ServerSocket lock;

  private PortReservation(int basePort, int nodeCount) throws IOException {
    this.basePort = basePort;
    lock = PortBlock.lockSelection(basePort);
    try {
      PortBlock.checkFree(basePort, nodeCount);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Reserves any block in which the ports of {@code nodeCount} nodes are free. */
  public static PortReservation reserveAny(int nodeCount) throws IOException {
    return PortBlock.selectBlock(basePort -> new PortReservation(basePort, nodeCount));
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
