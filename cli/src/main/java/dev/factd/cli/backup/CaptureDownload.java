package dev.factd.cli.backup;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdException;
import dev.factd.client.internal.ChannelFactory;
import dev.factd.client.internal.Statuses;
import dev.factd.protocol.BackupGrpc;
import dev.factd.protocol.CaptureChunk;
import dev.factd.protocol.CaptureRequest;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.server.backup.BackupDirectory;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One attempt to capture and download every group of a cluster. One thread uses it. */
final class CaptureDownload implements AutoCloseable {
  /** After this silence, a node must answer another call within the same time. */
  private static final long SILENCE_SECONDS = 10;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("backup-io", true), NioIoHandler.newFactory());
  private final Map<String, ManagedChannel> channelsByAddress = new HashMap<>();
  private final ChannelFactory channelFactory;
  private final Topology topology;

  CaptureDownload(ClientOptions options, Topology topology) {
    this.channelFactory = new ChannelFactory(options.caFile(), options.token(), loops.next());
    this.topology = topology;
  }

  /**
   * Captures all groups before it downloads any, so that the captures are close in time. A failed
   * call throws a {@link dev.factd.client.FactdException}.
   */
  void downloadAll(BackupDirectory backup) throws IOException, InterruptedException {
    List<Capture> shards = new ArrayList<>();
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      ShardInfo info = topology.getShards(shard);
      int nodeId = info.hasLeader() ? info.getLeader() : info.getReplicas(0);
      shards.add(new Capture(nodeId, CaptureRequest.newBuilder().setShard(shard).build()));
    }
    for (Capture shard : shards) {
      shard.waitUntilCaptured();
    }
    // The root group comes last, so that its evidence is at least as new as every fact.
    Capture root = new Capture(topology.getNodeId(), CaptureRequest.getDefaultInstance());
    root.waitUntilCaptured();
    for (int shard = 0; shard < shards.size(); shard++) {
      shards.get(shard).download(backup.resolveShardFile(shard));
    }
    root.download(backup.resolveRootFile());
  }

  @Override
  public void close() {
    channelsByAddress.values().forEach(ManagedChannel::shutdownNow);
    var _ = loops.shutdownGracefully();
  }

  private final class Capture {
    private final String address;
    private final ManagedChannel channel;
    private final BlockingClientCall<?, CaptureChunk> call;

    Capture(int nodeId, CaptureRequest request) {
      address =
          topology.getNodesList().stream()
              .filter(node -> node.getId() == nodeId)
              .map(NodeInfo::getClientAddress)
              .findAny()
              .orElseThrow(
                  () ->
                      FactdException.fromStatus(
                          Status.UNAVAILABLE.withDescription(
                              "node " + nodeId + " is not a member")));
      channel = channelsByAddress.computeIfAbsent(address, channelFactory::createChannel);
      call = BackupGrpc.newBlockingV2Stub(channel).capture(request);
    }

    void waitUntilCaptured() throws IOException, InterruptedException {
      int formatVersion = Objects.requireNonNull(readChunk()).getFormatVersion();
      BackupDirectory.checkFormatVersion("the node at " + address, formatVersion);
    }

    void download(Path file) throws IOException, InterruptedException {
      try (OutputStream output = Files.newOutputStream(file)) {
        for (CaptureChunk chunk = readChunk(); chunk != null; chunk = readChunk()) {
          chunk.getData().writeTo(output);
        }
      }
    }

    /** Returns null at the end of the stream. */
    private @Nullable CaptureChunk readChunk() throws InterruptedException {
      try {
        while (true) {
          try {
            return call.read(SILENCE_SECONDS, TimeUnit.SECONDS);
          } catch (TimeoutException _) {
            var _ =
                FactdGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(SILENCE_SECONDS, TimeUnit.SECONDS)
                    .getTopology(GetTopologyRequest.getDefaultInstance());
          }
        }
      } catch (StatusException e) {
        throw FactdException.fromStatus(Statuses.addContext(address, e.getStatus()));
      }
    }
  }
}
