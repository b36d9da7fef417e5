package dev.factd.systemtests.scenarios;

import dev.factd.protocol.Limits;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.util.List;

/** Plaintext gRPC channels to all nodes, for tests that control single messages. */
final class Channels implements AutoCloseable {
  private final List<ManagedChannel> channels;

  Channels(TestCluster cluster) {
    channels = cluster.getProcesses().getEndpoints().stream().map(Channels::openChannel).toList();
  }

  private static ManagedChannel openChannel(String endpoint) {
    return Grpc.newChannelBuilder(endpoint, InsecureChannelCredentials.create())
        .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .build();
  }

  /** Indexed by node id. */
  List<ManagedChannel> getAll() {
    return channels;
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
