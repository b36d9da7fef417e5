package dev.factd.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.snapshot.ThroughputSnapshotThrottle;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.raft.jraft.LibrarySetup;
import dev.factd.raft.proto.ReplicaProtos.CallQuery;
import dev.factd.raft.proto.ReplicaProtos.Query;
import dev.factd.raft.proto.ReplicaProtos.Reply;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Responder;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.transport.PeerListener;
import dev.factd.transport.PeerTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, on SOFAJRaft. Any thread may call any method. */
public final class RaftConsensus implements ConsensusFactory, AutoCloseable {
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
  private final Map<Integer, RaftGroup> groups = new ConcurrentHashMap<>();
  private final Set<Integer> quarantinedGroupIds = ConcurrentHashMap.newKeySet();
  private volatile IntPredicate isNodeIgnored = _ -> false;

  // Guarded by this.
  private final Set<Integer> newGroupIds = new HashSet<>();
  private final Set<Integer> neverOpenedGroupIds = new HashSet<>();
  private final Set<Integer> refoundableGroupIds = new HashSet<>();
  private final Map<Integer, RecoveryOverride> nextOverrides = new HashMap<>();
  private CompletableFuture<Void> deletion = CompletableFuture.completedFuture(null);
  private boolean isClosed;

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

    context =
        new NodeContext(
            nodeId,
            dataDirectory,
            transport,
            peerId -> isNodeIgnored.test(peerId),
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
  public synchronized ConsensusGroup openGroup(
      int groupId,
      CommittedMembers knownMembers,
      int preferredLeader,
      StateMachine stateMachine,
      Executor executor) {
    RaftGroup previous = groups.get(groupId);
    if (isClosed || (previous != null && !previous.isStopped())) {
      throw new IllegalStateException(
          "cannot open group " + groupId + (isClosed ? " after close" : " twice"));
    }
    // The operator's overrides concern the files at the start, not a replica that moves here later.
    boolean isNewReplica = previous != null || newGroupIds.contains(groupId);
    NodeContext groupContext = isNewReplica ? context.withoutOverride() : context;
    RecoveryOverride override = nextOverrides.remove(groupId);
    if (groupId == 0 && listStoredGroupIds().stream().anyMatch(id -> id != 0)) {
      // Only an epoch of the root group makes the dependents of a shard's lost facts stale.
      override = groupContext.settings().override().requireEpoch();
    }
    RaftGroup group =
        new RaftGroup(
            override == null ? groupContext : context.withOverride(override),
            new GroupDefinition(
                groupId,
                knownMembers,
                preferredLeader,
                stateMachine,
                executor,
                neverOpenedGroupIds.remove(groupId),
                refoundableGroupIds.remove(groupId)));
    groups.put(groupId, group);
    group.start(previous == null ? deletion : previous.stop(false));
    return group;
  }

  @Override
  public synchronized void deleteGroup(int groupId) {
    if (groups.containsKey(groupId)) {
      throw new IllegalStateException("cannot delete group " + groupId + ", which was opened");
    }
    // The recovered layout may lack the move that brought the only surviving copy here.
    queueRemoval(groupId, context.settings().override().isActive());
  }

  @Override
  public synchronized void quarantineGroup(int groupId) {
    RaftGroup previous = groups.remove(groupId);
    if (previous != null) {
      deletion = CompletableFuture.allOf(deletion, previous.stop(false));
    }
    queueRemoval(groupId, true);
  }

  private void queueRemoval(int groupId, boolean shouldKeepCopy) {
    newGroupIds.add(groupId);
    deletion = deletion.thenRunAsync(() -> removeFiles(groupId, shouldKeepCopy), backgroundThreads);
  }

  @Override
  public synchronized void markNewGroup(int groupId) {
    newGroupIds.add(groupId);
    neverOpenedGroupIds.add(groupId);
    ignoreDamagedCopies(groupId);
  }

  @Override
  public synchronized void ignoreDamagedCopies(int groupId) {
    refoundableGroupIds.add(groupId);
  }

  @Override
  public List<Integer> listStoredGroupIds() {
    try {
      return GroupStorage.listGroupIds(context.dataDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void forceMembersAtOpen(int groupId, Set<Integer> survivorIds) {
    long clockMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    nextOverrides.put(groupId, new RecoveryOverride(false, survivorIds, clockMicros));
  }

  private void removeFiles(int groupId, boolean shouldKeepCopy) {
    try {
      if (shouldKeepCopy) {
        GroupStorage.quarantineGroup(context.dataDirectory(), groupId);
        if (GroupStorage.hasQuarantinedCopy(context.dataDirectory(), groupId)) {
          quarantinedGroupIds.add(groupId);
        }
      } else {
        GroupStorage.delete(context.dataDirectory(), groupId);
      }
    } catch (IOException e) {
      context.fatalErrorHandler().accept(e);
    }
  }

  /** Returns how long the oldest unfinished sync of a log has been running, or 0. */
  public long getSyncWaitNanos() {
    return groups.values().stream().mapToLong(RaftGroup::getSyncWaitNanos).max().orElse(0);
  }

  /** Returns whether a leader has recently stepped down because its entries were lost. */
  public boolean hasLostEntries() {
    return context.entryLossExpiryNanos().get() - System.nanoTime() > 0;
  }

  /** Drops all later messages from and to the nodes whose ids match {@code condition}. */
  public void ignoreNodes(IntPredicate condition) {
    isNodeIgnored = condition;
  }

  /**
   * Sets the most shard replicas that any node of the cluster has. All nodes must get the same
   * value, because a follower's timeout must match its leader's heartbeat interval.
   */
  public void setMaxReplicaCount(int replicaCount) {
    context.tickInterval().setMaxReplicaCount(replicaCount);
  }

  /** Stops all replicas and waits for that. A leader first asks a follower to campaign. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      deletion.join();
    }
    groups.values().stream()
        .map(group -> group.stop(false))
        .toList()
        .forEach(CompletableFuture::join);
    backgroundThreads.shutdown();
  }

  /** Handles a message of the Raft channel. */
  void dispatchMessage(int senderId, byte[] payload) {
    try {
      Frame frame = Frame.decode(payload);
      RaftGroup group = groups.get(frame.groupId());
      if (isNodeIgnored.test(senderId) || (group != null && group.deliverFrame(senderId, frame))) {
        return;
      }
      GroupChannel channel =
          new GroupChannel(frame.groupId(), context.transport(), isNodeIgnored, Runnable::run);
      if (frame.message() instanceof AppendEntriesRequest || frame.message() instanceof CallQuery) {
        // A restarted node connects before it opens its groups. Without a response, a leader's
        // probe would delay the replica's catch-up by its whole timeout.
        new Responder(channel, senderId, frame.callId()).refuse("the replica is not open");
      } else if (frame.message() instanceof Query query
          && group == null
          && quarantinedGroupIds.contains(frame.groupId())) {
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
