package dev.factd.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Forwards connections to a loopback port, and closes one that carries much data at once. On a path
 * that drops large packets, the read timeout closes it.
 */
final class SmallPacketProxy implements Closeable {
  static final int MAX_READ_BYTES = 16 << 10;

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

  SmallPacketProxy(int targetPort) throws IOException {
    Thread.ofPlatform().daemon().start(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(listener.getInetAddress(), targetPort);
        Thread.ofPlatform().daemon().start(() -> forwardBytes(client, server));
        Thread.ofPlatform().daemon().start(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy or its target has closed.
    }
  }

  private static void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[MAX_READ_BYTES];
    try (source;
        target) {
      for (int length;
          (length = source.getInputStream().read(buffer)) >= 0 && length < MAX_READ_BYTES; ) {
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
