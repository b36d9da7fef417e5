package dev.factd.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.transport.PeerTransport;
import java.net.ProtocolException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replicas of one node on factd's own Raft core, each on the loop of its state machine.
 * Only blocking disk calls leave those loops. See journal/raft-host.md.
 */
public final class RaftHost extends LocalReplicas<HostedGroup> {
  private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);
  private static final ReplicaState EMPTY_STATE =
      new ReplicaState(
          0,
          false,
          LogPosition.EMPTY,
          new Membership(new Members(List.of(), List.of()), List.of()),
          Set.of());

  private final HostContext context;
  private final PeerMonitor peers;
  private final Function<Executor, ReplicaLoop> loopAdapter;

  /**
   * Starts to handle its channel of {@code transport}.
   *
   * @param loopAdapter returns the loop behind an executor that {@link #openGroup} gets
   * @param fatalErrorHandler gets a disk error, on any thread; the replica has then stopped
   */
  public RaftHost(
      Path dataDirectory,
      PeerTransport transport,
      RaftSettings settings,
      Function<Executor, ReplicaLoop> loopAdapter,
      Consumer<Throwable> fatalErrorHandler) {
    super(dataDirectory, settings.override(), fatalErrorHandler);
    this.loopAdapter = loopAdapter;
    context =
        new HostContext(
            dataDirectory, transport, settings, this::isIgnored, groups::size, fatalErrorHandler);
    peers =
        new PeerMonitor(
            context, input -> groups.values().forEach(group -> group.submitInput(input)));
    transport.setHandler(HostContext.CHANNEL, this::dispatchMessage);
    transport.addPeerListener(peers);
  }

  @Override
  protected HostedGroup startGroup(
      GroupDefinition definition, RecoveryOverride override, CompletableFuture<?> predecessor) {
    HostedGroup group =
        new HostedGroup(context, definition, loopAdapter.apply(definition.executor()), predecessor);
    group.start(override, peers);
    return group;
  }

  @Override
  protected Executor getBackgroundThreads() {
    return context.threads.background;
  }

  @Override
  public boolean hasLostEntries() {
    return context.entryLossExpiryNanos - System.nanoTime() > 0;
  }

  /** The loops of the replicas must run until this returns. */
  @Override
  public void close() {
    peers.close();
    super.close();
    context.threads.close();
  }

  void dispatchMessage(int senderId, byte[] payload) {
    if (isIgnored(senderId)) {
      return;
    }
    peers.watchPeer(senderId);
    try {
      WireCodec.GroupMessage decoded = WireCodec.decodeMessage(payload);
      deliverMessage(senderId, decoded.groupId(), decoded.message());
    } catch (ProtocolException e) {
      LOG.warn("Dropped a Raft message from node {}: {}", senderId, e.getMessage());
    }
  }

  private void deliverMessage(int senderId, int groupId, Object message) {
    HostedGroup group = groups.get(groupId);
    if (message instanceof ChunkMessage.Response response) {
      context.chunks.receiveChunk(response);
    } else if (group != null && !group.isStopped()) {
      group.deliverMessage(senderId, message);
    } else if (message instanceof ChunkMessage.Request request) {
      context.chunks.sendChunk(groupId, senderId, request, null);
    } else if (message instanceof PositionQuery query && group == null && isQuarantined(groupId)) {
      // The group's log may have kept a move that the recovered layout lacks. Its restarted voters
      // then wait for this node, which counts as a voter that has lost its disk.
      new GroupNetwork(groupId, context)
          .sendReply(
              senderId,
              new PositionReply(query.id(), EMPTY_STATE, true, false, false, false, Set.of()));
    }
  }
}
