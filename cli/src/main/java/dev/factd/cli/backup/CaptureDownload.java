package dev.factd.cli.backup;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdException;
import dev.factd.client.internal.Statuses;
import dev.factd.protocol.BackupGrpc;
import dev.factd.protocol.CaptureChunk;
import dev.factd.protocol.CaptureRequest;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.Topology;
import dev.factd.server.backup.BackupDirectory;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One attempt to capture and download every group of a cluster. One thread uses it. */
final class CaptureDownload implements AutoCloseable {
  /** After this silence, a node must answer another call within the same time. */
  private static final long SILENCE_SECONDS = 10;

  private final NodeChannels channels;
  private final Topology topology;

  CaptureDownload(ClientOptions options, Topology topology) {
    this.channels = new NodeChannels(options, topology);
    this.topology = topology;
  }

  /**
   * Captures all groups before it downloads any, so that the captures are close in time. A failed
   * call throws a {@link dev.factd.client.FactdException}.
   */
  void downloadAll(BackupDirectory backup, int rootSourceId)
      throws IOException, InterruptedException {
    // An address that does not answer would otherwise separate the captures.
    topology.getShardsList().forEach(info -> channels.getChannel(getSourceId(info)));
    channels.getChannel(rootSourceId);
    List<Capture> shards = new ArrayList<>();
    for (int shard = 0; shard < topology.getShardsCount(); shard++) {
      int nodeId = getSourceId(topology.getShards(shard));
      shards.add(new Capture(nodeId, CaptureRequest.newBuilder().setShard(shard).build()));
    }
    for (Capture shard : shards) {
      shard.waitUntilCaptured();
    }
    // The root group comes last, so that its evidence is at least as new as every fact.
    Capture root = new Capture(rootSourceId, CaptureRequest.getDefaultInstance());
    root.waitUntilCaptured();
    for (int shard = 0; shard < shards.size(); shard++) {
      shards.get(shard).download(backup.resolveShardFile(shard));
    }
    root.download(backup.resolveRootFile());
  }

  private static int getSourceId(ShardInfo shard) {
    return shard.hasLeader() ? shard.getLeader() : shard.getReplicas(0);
  }

  @Override
  public void close() {
    channels.close();
  }

  private final class Capture {
    private final String name;
    private final Channel channel;
    private final BlockingClientCall<?, CaptureChunk> call;

    Capture(int nodeId, CaptureRequest request) {
      name = "node " + nodeId;
      channel = channels.getChannel(nodeId);
      call = BackupGrpc.newBlockingV2Stub(channel).capture(request);
    }

    void waitUntilCaptured() throws IOException, InterruptedException {
      int formatVersion = Objects.requireNonNull(readChunk()).getFormatVersion();
      BackupDirectory.checkFormatVersion(name, formatVersion);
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
            NodeStatus status =
                FactdGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(SILENCE_SECONDS, TimeUnit.SECONDS)
                    .getNodeStatus(GetNodeStatusRequest.getDefaultInstance());
            if (status.getIsDiskStalled()) {
              throw Status.UNAVAILABLE.withDescription("its disk is stalled").asException();
            }
          }
        }
      } catch (StatusException e) {
        throw FactdException.fromStatus(Statuses.addContext(name, e.getStatus()));
      }
    }
  }
}
