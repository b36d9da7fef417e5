package dev.factd.bench.partition;

import com.google.common.base.Suppliers;
import com.google.common.io.Closer;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.AnnouncedCommits;
import dev.factd.checker.history.HistorySplitter;
import dev.factd.checker.history.Partitioning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Connections to the {@link PartitionServer} of every partition. Thread-safe. */
public final class PartitionClients implements AutoCloseable {
  private final Partitioning partitioning;
  private final List<Connection> connections = new ArrayList<>();
  private final Closer resources = Closer.create();

  PartitionClients(List<Message.PartitionAddress> addresses, int factCount) throws IOException {
    partitioning = Partitioning.create(factCount, addresses.size());
    try {
      for (Message.PartitionAddress address : addresses) {
        Connection connection = new Connection(new Socket(address.host(), address.port()));
        resources.register(connection::close);
        connections.add(connection);
      }
    } catch (IOException e) {
      resources.close();
      throw e;
    }
  }

  /** Returns when every partition has stored its events of the history in {@code directory}. */
  public static void sendHistory(
      Path directory, List<Message.PartitionAddress> addresses, Graph graph) throws IOException {
    try (PartitionClients clients = new PartitionClients(addresses, graph.getFactCount())) {
      // Only the coordinator has writes.
      Supplier<EvidenceReaders> readers =
          Suppliers.memoize(() -> new EvidenceReaders(graph, clients.partitioning));
      HistorySplitter.splitHistory(
          directory,
          clients.partitioning,
          evidence -> readers.get().findPartition(evidence),
          clients::sendFile);
      for (Connection connection : clients.connections) {
        connection.exchangeMessages(new Message.Flush(), Message.Done.class);
      }
    }
  }

  Partitioning getPartitioning() {
    return partitioning;
  }

  AnnouncedCommits fetchCommits(int range) {
    int partition = partitioning.getRangeOwner(range);
    try {
      return connections
          .get(partition)
          .exchangeMessages(new Message.FetchCommits(range), Message.RangeCommits.class)
          .commits();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot fetch commits from partition " + partition, e);
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void sendFile(byte[] content, int partition) {
    try {
      connections.get(partition).sendMessage(new Message.HistoryFile(content));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot send the history to partition " + partition, e);
    }
  }
}
