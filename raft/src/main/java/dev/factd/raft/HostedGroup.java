package dev.factd.raft;

import dev.factd.consensus.BatchLimit;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.consensus.replica.Replica;
import dev.factd.consensus.replica.ReplicaHost;
import dev.factd.consensus.replica.ReplicaListener;
import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.consensus.replica.ReplicaOptions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles one {@link Replica} from its loop, its files and the transport. Thread-safe. */
final class HostedGroup implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

  /** After this time, the node tests with large pings whether the fault has ended. */
  private static final long ENTRY_LOSS_REPORT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final HostContext context;
  private final GroupDefinition definition;
  private final ReplicaLoop loop;
  private final FileStorage storage;
  private final Replica replica;

  HostedGroup(
      HostContext context,
      GroupDefinition definition,
      ReplicaLoop loop,
      CompletableFuture<?> predecessor,
      CompletableFuture<Optional<SnapshotPreloads.Result>> preload) {
    this.context = context;
    this.definition = definition;
    this.loop = loop;
    storage =
        new FileStorage(definition.groupId(), context, loop, predecessor, preload, this::fail);
    GroupNetwork network = new GroupNetwork(definition.groupId(), context);
    replica =
        new Replica(
            new ReplicaHost(loop, network, storage, this, Runnable::run),
            definition.stateMachine());
  }

  void start(RecoveryOverride override, PeerMonitor peers) {
    storage.openFiles(
        definition.isReplaceable(context.transport.getNodeId(), override),
        (state, hasDamagedCopy) -> {
          peers.reportDownPeers(replica);
          replica.start(
              createOptions(override, hasDamagedCopy && !definition.ignoresDamagedCopies()), state);
        });
  }

  void submitInput(Consumer<Replica> input) {
    if (!replica.isStopped()) {
      loop.execute(() -> input.accept(replica));
    }
  }

  void deliverMessage(int senderId, Object message) {
    switch (message) {
      case RaftMessage raftMessage ->
          loop.execute(() -> replica.receiveMessage(senderId, raftMessage));
      case PositionQuery query -> loop.execute(() -> replica.receiveQuery(senderId, query));
      case PositionReply reply -> loop.execute(() -> replica.receiveReply(senderId, reply));
      case ChunkMessage.Request request ->
          storage.sendChunk(senderId, request, replica::replaceSnapshot);
      default -> throw new IllegalArgumentException(message.getClass() + " is not for a replica");
    }
  }

  ConsensusGroup getConsensusGroup() {
    return replica;
  }

  /** Stops without blocking, and completes once the files are released. */
  CompletableFuture<Void> stop() {
    replica.close();
    return getTermination();
  }

  /** Completes once the replica has stopped, and has released its files. */
  CompletableFuture<Void> getTermination() {
    return storage.termination;
  }

  boolean isStopped() {
    return replica.isStopped();
  }

  long getSyncWaitNanos() {
    return storage.getSyncWaitNanos();
  }

  @Override
  public void onWarning(String message) {
    LOG.warn("Group {} {}", definition.groupId(), message);
  }

  @Override
  public void onEntryLoss() {
    context.entryLossExpiryNanos = System.nanoTime() + ENTRY_LOSS_REPORT_NANOS;
    onWarning("steps down: its followers get its heartbeats, but not its entries");
  }

  private ReplicaOptions createOptions(RecoveryOverride override, boolean hasDamagedCopy) {
    RaftConfig config =
        RaftConfig.createDefault(
            definition.groupId(),
            context.transport.getNodeId(),
            definition.preferredLeader(),
            ThreadLocalRandom.current().nextLong(),
            definition.stateMachine().needsCurrentFollowers(),
            BatchLimit.selectBytes(context.settings.heapBytes()));
    CommittedMembers known = definition.knownMembers();
    return new ReplicaOptions(
        config,
        hasDamagedCopy ? known.requireLog() : known,
        override,
        definition.isNewGroup(),
        context.settings.minimumSnapshotLogBytes(),
        TimeUnit.MILLISECONDS.toNanos(context.settings.compactionIntervalMillis()),
        hasDamagedCopy);
  }

  private void fail(Throwable error) {
    if (!replica.isStopped()) {
      replica.close();
      context.fatalErrorHandler.accept(error);
    }
  }
}
