package dev.factd.raft;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.SnapshotPreloader;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.replica.OpenOptions;
import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.transport.PeerTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replicas of one node on factd's own Raft core, each on the loop of its state machine.
 * Only blocking disk calls leave those loops. See journal/raft-host.md.
 */
public final class RaftHost implements ConsensusFactory, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);

  final PeerMonitor peers;

  private final HostContext context;
  private final Path dataDirectory;
  private final RecoveryOverride startOverride;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Map<Integer, HostedGroup> groups = new ConcurrentHashMap<>();
  private final Set<Integer> quarantinedGroupIds = ConcurrentHashMap.newKeySet();
  private volatile IntPredicate isNodeIgnored = _ -> false;

  // Guarded by this.
  private final OpenOptions openOptions;
  private final SnapshotPreloads preloads;
  private final Set<Integer> refoundableGroupIds = new HashSet<>();
  private CompletableFuture<Void> deletion = CompletableFuture.completedFuture(null);
  private boolean isClosed;

  /**
   * Starts to handle its channel of {@code transport}.
   *
   * @param fatalErrorHandler gets a disk error, on any thread; the replica has then stopped
   */
  public RaftHost(
      Path dataDirectory,
      PeerTransport transport,
      RaftSettings settings,
      Consumer<Throwable> fatalErrorHandler) {
    this.dataDirectory = dataDirectory;
    startOverride = settings.override();
    this.fatalErrorHandler = fatalErrorHandler;
    openOptions = new OpenOptions(startOverride);
    context =
        new HostContext(
            dataDirectory,
            transport,
            settings,
            nodeId -> isNodeIgnored.test(nodeId),
            groups::size,
            fatalErrorHandler);
    preloads = new SnapshotPreloads(dataDirectory, context.threads.preloaders);
    peers =
        new PeerMonitor(
            context, input -> groups.values().forEach(group -> group.submitInput(input)));
    transport.setHandler(HostContext.CHANNEL, this::dispatchMessage);
    transport.addPeerListener(peers);
  }

  @Override
  public synchronized ConsensusGroup openGroup(
      int groupId,
      CommittedMembers knownMembers,
      int preferredLeader,
      StateMachine stateMachine,
      ReplicaLoop loop) {
    HostedGroup previous = groups.get(groupId);
    if (isClosed || (previous != null && !previous.isStopped())) {
      throw new IllegalStateException(
          "cannot open group " + groupId + (isClosed ? " after close" : " twice"));
    }
    GroupDefinition definition =
        new GroupDefinition(
            groupId,
            knownMembers,
            preferredLeader,
            stateMachine,
            openOptions.takeNewGroupMark(groupId),
            refoundableGroupIds.remove(groupId));
    HostedGroup group =
        new HostedGroup(
            context,
            definition,
            loop,
            previous == null ? deletion : previous.stop(),
            preloads.takePreload(groupId));
    group.start(openOptions.takeOverride(groupId, this::listStoredGroupIds), peers);
    groups.put(groupId, group);
    var _ = group.getTermination().thenRun(() -> forgetGroup(groupId, group));
    return group.getConsensusGroup();
  }

  /**
   * The off-heap tables of a state machine are freed only once it is unreachable. This takes no
   * lock, since {@link #close} waits for terminations while it holds that.
   */
  private void forgetGroup(int groupId, HostedGroup group) {
    groups.computeIfPresent(
        groupId,
        (_, current) -> {
          if (!current.equals(group)) {
            return current;
          }
          // The group's files are newer than any copy that was quarantined.
          quarantinedGroupIds.remove(groupId);
          return null;
        });
  }

  @Override
  public synchronized void preloadSnapshot(int groupId, SnapshotPreloader preloader) {
    if (!isClosed && !groups.containsKey(groupId)) {
      preloads.startPreload(groupId, preloader);
    }
  }

  @Override
  public synchronized void discardPreloadedSnapshot(int groupId) {
    preloads.discardPreload(groupId);
  }

  @Override
  public synchronized void deleteGroup(int groupId) {
    if (groups.containsKey(groupId)) {
      throw new IllegalStateException("cannot delete group " + groupId + ", which is open");
    }
    // The recovered layout may lack the move that brought the only surviving copy here.
    queueRemoval(groupId, startOverride.isActive());
  }

  @Override
  public synchronized void quarantineGroup(int groupId) {
    HostedGroup previous = groups.remove(groupId);
    if (previous != null) {
      deletion = CompletableFuture.allOf(deletion, previous.stop());
    }
    queueRemoval(groupId, true);
  }

  private void queueRemoval(int groupId, boolean shouldKeepCopy) {
    openOptions.recordDeletion(groupId);
    preloads.discardPreload(groupId);
    deletion =
        deletion.thenRunAsync(
            () -> removeFiles(groupId, shouldKeepCopy), context.threads.background);
  }

  @Override
  public synchronized void markNewGroup(int groupId) {
    openOptions.markNewGroup(groupId);
    ignoreDamagedCopies(groupId);
  }

  @Override
  public synchronized void ignoreDamagedCopies(int groupId) {
    refoundableGroupIds.add(groupId);
  }

  @Override
  public List<Integer> listStoredGroupIds() {
    try {
      return GroupStorage.listGroupIds(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void forceMembersAtOpen(int groupId, Set<Integer> survivorIds) {
    long clockMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    openOptions.setNextOverride(groupId, new RecoveryOverride(false, survivorIds, clockMicros));
  }

  @Override
  public synchronized void trustDiskAtOpen(long term) {
    openOptions.trustDisk(term);
  }

  private void removeFiles(int groupId, boolean shouldKeepCopy) {
    try {
      if (shouldKeepCopy) {
        GroupStorage.quarantineGroup(dataDirectory, groupId);
        if (GroupStorage.hasQuarantinedCopy(dataDirectory, groupId)) {
          quarantinedGroupIds.add(groupId);
        }
      } else {
        GroupStorage.delete(dataDirectory, groupId);
      }
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
    }
  }

  /** Returns how long the oldest unfinished sync of a log has been running, or 0. */
  public long getSyncWaitNanos() {
    return groups.values().stream().mapToLong(HostedGroup::getSyncWaitNanos).max().orElse(0);
  }

  /** Returns whether a leader has recently stepped down because its entries were lost. */
  public boolean hasLostEntries() {
    return context.entryLossExpiryNanos - System.nanoTime() > 0;
  }

  /** Drops all later messages from and to the nodes whose ids match {@code condition}. */
  public void ignoreNodes(IntPredicate condition) {
    isNodeIgnored = condition;
  }

  /** Stops all replicas and waits for that. Their loops must run until it returns. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      preloads.discardAll();
      deletion.join();
    }
    groups.values().stream().map(HostedGroup::stop).toList().forEach(CompletableFuture::join);
    context.threads.close();
  }

  void dispatchMessage(int senderId, byte[] payload) {
    if (isNodeIgnored.test(senderId)) {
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
    } else if (message instanceof PositionQuery query
        && group == null
        && quarantinedGroupIds.contains(groupId)) {
      // The group's log may have kept a move that the recovered layout lacks. Its restarted voters
      // then wait for this node, which counts as a voter that has lost its disk.
      new GroupNetwork(groupId, context).sendReply(senderId, PositionReply.createEmpty(query.id()));
    }
  }
}
