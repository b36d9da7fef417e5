package dev.factd.bench.partition;

import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.checker.CheckResult;
import dev.factd.checker.Checker;
import dev.factd.checker.Oracle;
import dev.factd.checker.Partition;
import dev.factd.checker.history.History;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Receives one partition of the history, checks it, and tells the other partitions which commits of
 * its facts were announced. Each connection has a thread. The creating thread calls the methods.
 */
public final class PartitionServer implements AutoCloseable {
  private static final int BACKLOG = 1024;

  private final Path directory;
  private final ServerSocket listener;
  private final CompletableFuture<Checker> checker = new CompletableFuture<>();

  /** Listens on a free port of {@code address}, and stores files in {@code directory}. */
  public PartitionServer(InetAddress address, Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    listener = new ServerSocket(0, BACKLOG, address);
    Thread.ofPlatform().daemon().name("bench-partition").start(this::acceptConnections);
  }

  public Message.PartitionAddress getAddress() {
    return new Message.PartitionAddress(
        listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  /** Requires that every process has sent its history. */
  public CheckResult checkPartition(
      int index, List<Message.PartitionAddress> addresses, Oracle oracle) throws IOException {
    try (PartitionClients others = new PartitionClients(addresses, oracle.getFactCount())) {
      Partition partition = new Partition(others.getPartitioning(), index, others::fetchCommits);
      checker.complete(new Checker(directory, oracle, partition));
      return checker.join().checkFacts();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    var _ = checker.thenAccept(Checker::close);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().name("bench-partition").start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  /** A failure closes the connection, which fails the client and so the run. */
  private void serveConnection(Socket socket) {
    try (Connection connection = new Connection(socket)) {
      while (true) {
        switch (connection.receiveMessage()) {
          case Message.HistoryFile file ->
              Files.write(
                  Files.createTempFile(directory, "part-", History.FILE_SUFFIX), file.content());
          case Message.Flush _ -> connection.sendMessage(new Message.Done(0));
          case Message.FetchCommits fetch ->
              connection.sendMessage(
                  new Message.RangeCommits(checker.join().getAnnouncedCommits(fetch.range())));
          case Message other ->
              throw new IOException("unexpected message " + other.getClass().getSimpleName());
        }
      }
    } catch (EOFException _) {
      // The client has finished.
    } catch (IOException e) {
      System.err.println(
          "The connection from " + socket.getRemoteSocketAddress() + " failed: " + e);
    }
  }
}
