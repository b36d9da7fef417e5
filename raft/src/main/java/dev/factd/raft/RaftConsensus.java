package dev.factd.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.snapshot.ThroughputSnapshotThrottle;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.raft.jraft.LibrarySetup;
import dev.factd.raft.proto.ReplicaProtos.CallQuery;
import dev.factd.raft.proto.ReplicaProtos.Query;
import dev.factd.raft.proto.ReplicaProtos.Reply;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Responder;
import dev.factd.transport.PeerListener;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, on SOFAJRaft. Any thread may call any method. */
public final class RaftConsensus extends LocalReplicas<RaftGroup> {
  private static final Logger LOG = LoggerFactory.getLogger(RaftConsensus.class);
  private static final int THROTTLE_PERIODS_PER_SECOND = 20;

  // On a link slower than snapshotBytesPerSecond, lookups queue behind the chunks in flight.
  private static final int MAX_CHUNKS_IN_FLIGHT = 3;

  static {
    LibrarySetup.setProperties();
  }

  private final ExecutorService backgroundThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-io-", 0).factory());
  private final NodeContext context;

  /**
   * Starts to handle the Raft channel of {@code transport}.
   *
   * @param fatalErrorHandler gets a disk error or a broken invariant, on any thread; the replica
   *     has then stopped, and the process should exit
   */
  public RaftConsensus(
      int nodeId,
      Path dataDirectory,
      PeerTransport transport,
      RaftSettings settings,
      Consumer<Throwable> fatalErrorHandler) {
    super(dataDirectory, settings.override(), fatalErrorHandler);
    context =
        new NodeContext(
            nodeId,
            dataDirectory,
            transport,
            this::isIgnored,
            settings,
            new ThroughputSnapshotThrottle(
                settings.snapshotBytesPerSecond(), THROTTLE_PERIODS_PER_SECOND),
            new Semaphore(MAX_CHUNKS_IN_FLIGHT, true),
            new Semaphore(1),
            new AtomicLong(System.nanoTime()),
            new TickInterval(),
            groups::size,
            backgroundThreads,
            fatalErrorHandler);
    LibrarySetup.registerNode(nodeId);
    transport.setHandler(GroupChannel.TRANSPORT_CHANNEL, this::dispatchMessage);
    transport.addPeerListener(
        new PeerListener() {
          @Override
          public void onPeerDisconnected(int peerId) {
            groups.values().forEach(group -> group.onPeerDisconnected(peerId));
          }

          @Override
          public void onPeerRefused(int peerId) {
            groups.values().forEach(group -> group.onPeerRefused(peerId));
          }
        });
  }

  @Override
  protected RaftGroup startGroup(
      GroupDefinition definition, RecoveryOverride override, CompletableFuture<?> predecessor) {
    RaftGroup group = new RaftGroup(context.withOverride(override), definition);
    group.start(predecessor);
    return group;
  }

  @Override
  protected Executor getBackgroundThreads() {
    return backgroundThreads;
  }

  @Override
  public boolean hasLostEntries() {
    return context.entryLossExpiryNanos().get() - System.nanoTime() > 0;
  }

  @Override
  public void setMaxReplicaCount(int replicaCount) {
    context.tickInterval().setMaxReplicaCount(replicaCount);
  }

  @Override
  public void close() {
    super.close();
    backgroundThreads.shutdown();
  }

  /** Handles a message of the Raft channel. */
  void dispatchMessage(int senderId, byte[] payload) {
    try {
      Frame frame = Frame.decode(payload);
      RaftGroup group = groups.get(frame.groupId());
      if (isIgnored(senderId) || (group != null && group.deliverFrame(senderId, frame))) {
        return;
      }
      GroupChannel channel =
          new GroupChannel(frame.groupId(), context.transport(), this::isIgnored, Runnable::run);
      if (frame.message() instanceof AppendEntriesRequest || frame.message() instanceof CallQuery) {
        // A restarted node connects before it opens its groups. Without a response, a leader's
        // probe would delay the replica's catch-up by its whole timeout.
        new Responder(channel, senderId, frame.callId()).refuse("the replica is not open");
      } else if (frame.message() instanceof Query query
          && group == null
          && isQuarantined(frame.groupId())) {
        // The group's log may have kept a move that the recovered layout lacks. Its restarted
        // voters then wait for this node, which counts as a voter that has lost its disk.
        channel.sendMessage(
            senderId, Reply.newBuilder().setQueryId(query.getId()).setIsEmpty(true).build());
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("Dropped a Raft message from node {}: {}", senderId, e.getMessage());
    }
  }
}
