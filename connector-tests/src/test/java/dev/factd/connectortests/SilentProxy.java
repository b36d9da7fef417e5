package dev.factd.connectortests;

import com.google.common.io.ByteStreams;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Forwards connections to a loopback port. The first one whose server sends {@link #SILENCE_OFFSET}
 * bytes then forwards nothing more, and stays open, as after the loss of a host.
 */
final class SilentProxy implements Closeable {
  static final int SILENCE_OFFSET = 500_000;

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicBoolean hasSilenced = new AtomicBoolean();

  SilentProxy(int targetPort) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              relayConnection(listener.accept(), new Socket(listener.getInetAddress(), targetPort));
            }
          } catch (IOException _) {
            // The proxy has closed.
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  boolean hasSilenced() {
    return hasSilenced.get();
  }

  private void relayConnection(Socket client, Socket server) {
    sockets.addAll(List.of(client, server));
    Thread.startVirtualThread(
        () -> {
          try (server) {
            client.getInputStream().transferTo(server.getOutputStream());
          } catch (IOException _) {
            // One end has closed the connection.
          }
        });
    Thread.startVirtualThread(
        () -> {
          try {
            InputStream input = server.getInputStream();
            long byteCount =
                ByteStreams.limit(input, SILENCE_OFFSET).transferTo(client.getOutputStream());
            if (byteCount == SILENCE_OFFSET && !hasSilenced.getAndSet(true)) {
              server.close();
              return;
            }
            input.transferTo(client.getOutputStream());
            client.close();
          } catch (IOException _) {
            // One end has closed the connection.
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
