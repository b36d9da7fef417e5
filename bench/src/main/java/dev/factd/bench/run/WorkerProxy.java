package dev.factd.bench.run;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.Supplier;

/**
 * An HTTP CONNECT proxy between the local workers and the local nodes. It isolates a node by
 * forwarding nothing, as TCP behaves when packets are dropped. Thread-safe.
 */
final class WorkerProxy implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final int BUFFER_BYTES = 64 << 10;

  private final ServerSocket listener =
      new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
  private final Supplier<List<String>> nodeEndpoints;
  private final Multiset<String> isolatedEndpoints = HashMultiset.create();
  private volatile boolean isInUse;

  /** Connects only to {@code nodeEndpoints}. */
  WorkerProxy(Supplier<List<String>> nodeEndpoints) throws IOException {
    this.nodeEndpoints = nodeEndpoints;
  }

  void start() {
    startThread(this::acceptConnections);
  }

  /** Returns the options that make a JVM's gRPC channels use this proxy. */
  List<String> listJvmOptions() {
    return List.of(
        "-Dhttps.proxyHost=" + listener.getInetAddress().getHostAddress(),
        "-Dhttps.proxyPort=" + listener.getLocalPort(),
        "-Dhttp.nonProxyHosts=");
  }

  synchronized void beginIsolation(String endpoint) {
    checkState(isInUse, "Cannot isolate %s: no worker has connected through the proxy", endpoint);
    isolatedEndpoints.add(endpoint);
  }

  synchronized void endIsolation(String endpoint) {
    isolatedEndpoints.remove(endpoint);
    notifyAll();
  }

  /** An open tunnel ends when its worker or its node exits. */
  @Override
  public synchronized void close() throws IOException {
    isolatedEndpoints.clear();
    notifyAll();
    listener.close();
  }

  private synchronized void waitUntilReachable(String endpoint) throws InterruptedException {
    while (isolatedEndpoints.contains(endpoint)) {
      wait();
    }
  }

  private static void startThread(Runnable action) {
    Thread.ofPlatform().daemon().name("bench-proxy").start(action);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket worker = listener.accept();
        startThread(() -> serveTunnel(worker));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveTunnel(Socket worker) {
    try (worker) {
      String endpoint = readConnectRequest(worker);
      isInUse = true;
      waitUntilReachable(endpoint);
      HostAndPort address = HostAndPort.fromString(endpoint);
      try (Socket node = new Socket(address.getHost(), address.getPort())) {
        worker.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
        startThread(() -> forwardBytes(node, worker, endpoint));
        forwardBytes(worker, node, endpoint);
      }
    } catch (IOException | UncheckedIOException | InterruptedException _) {
      // The worker sees a closed connection, and reconnects.
    }
  }

  private String readConnectRequest(Socket worker) throws IOException {
    // The client sends nothing further before the response, so the reader buffers only the request.
    List<String> lines =
        new BufferedReader(new InputStreamReader(worker.getInputStream(), UTF_8))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList();
    return nodeEndpoints.get().stream()
        .filter(endpoint -> lines.contains("CONNECT " + endpoint + " HTTP/1.1"))
        .findFirst()
        .orElseThrow(() -> new IOException("The request names no node: " + lines));
  }

  private void forwardBytes(Socket source, Socket target, String endpoint) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        waitUntilReachable(endpoint);
        target.getOutputStream().write(buffer, 0, length);
      }
      // The end of the stream is withheld too.
      waitUntilReachable(endpoint);
    } catch (IOException | InterruptedException _) {
      // Closing both sockets passes the failure on.
    }
  }
}
