package dev.factd.bench.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** The socket to which participants connect. Each connection gets its own thread. Thread-safe. */
final class ControlListener implements AutoCloseable {
  private static final int BACKLOG = 1024;

  interface ConnectionHandler {
    void serveConnection(Socket socket) throws IOException;
  }

  private final Run run;
  private final ServerSocket listener = new ServerSocket();

  ControlListener(Run run) throws IOException {
    this.run = run;
    HostAndPort address = run.getOptions().listenAddress;
    InetAddress host =
        address == null
            ? InetAddress.getLoopbackAddress()
            : InetAddress.getByName(address.getHost());
    checkArgument(
        host.isLoopbackAddress() || run.getOptions().isInsecure,
        "refusing to listen on %s without TLS and tokens; use a loopback address and a tunnel, or pass --insecure",
        address);
    listener.bind(new InetSocketAddress(host, address == null ? 0 : address.getPort()), BACKLOG);
  }

  HostAndPort getAddress() {
    return HostAndPort.fromParts(
        listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  void start(ConnectionHandler handler) {
    var _ = run.startThread("bench-accept", _ -> acceptConnections(handler));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(ConnectionHandler handler) throws IOException {
    while (true) {
      Socket socket;
      try {
        socket = listener.accept();
      } catch (IOException e) {
        if (listener.isClosed()) {
          return;
        }
        throw e;
      }
      var _ = run.startThread("bench-control", _ -> handler.serveConnection(socket));
    }
  }
}
