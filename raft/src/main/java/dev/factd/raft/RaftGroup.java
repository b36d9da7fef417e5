package dev.factd.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.StateMachine;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.storage.GroupStorage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a {@link Replica}. Passes the calls of any thread to the group thread. */
final class RaftGroup implements ConsensusGroup, LocalReplicas.Group {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

  private final NodeContext context;
  private final GroupDefinition definition;

  /** The start of a recovery epoch replaces it. */
  private volatile GroupThread thread;

  /** Null until the files have been verified. */
  private volatile @Nullable Replica replica;

  // Guarded by this.
  private @Nullable CompletableFuture<Void> termination;
  private CompletableFuture<?> predecessorTermination = CompletableFuture.completedFuture(null);

  RaftGroup(NodeContext context, GroupDefinition definition) {
    this.context = context;
    this.definition = definition;
    thread = new GroupThread(definition.groupId(), context.fatalErrorHandler());
  }

  /** Opens the replica once the previous replica of the same group has released its files. */
  synchronized void start(CompletableFuture<?> predecessor) {
    openReplica(predecessor, context, false);
  }

  private synchronized void openReplica(
      CompletableFuture<?> predecessor, NodeContext replicaContext, boolean isDiskCurrent) {
    GroupThread replicaThread = thread;
    predecessorTermination = predecessor;
    replicaThread.execute(
        () -> {
          predecessor.join();
          try {
            Replica openReplica =
                new Replica(replicaContext, definition, replicaThread, this::requestEpoch);
            replica = openReplica;
            openReplica.start(isDiskCurrent);
          } catch (IOException | InterruptedException e) {
            replicaThread.fail(e);
          }
        });
  }

  /**
   * Starts {@code epoch} unless its term has ended. The next leader then starts a later one, which
   * no snapshot of this one may supersede. Call it once the state machine has applied the log.
   */
  private void requestEpoch(long epoch) {
    // Only the group thread accepts entries, so none arrives between this check and the stop.
    runOnReplica(
        leader -> {
          if (leader.readTerm() == epoch) {
            startEpoch(leader, epoch);
          }
        });
  }

  /** Closes the replica, saves its state as the snapshot at index {@code epoch}, and opens it. */
  private synchronized void startEpoch(Replica leader, long epoch) {
    if (termination != null) {
      return;
    }
    LOG.warn("Group {} starts the recovery epoch {}", definition.groupId(), epoch);
    replica = null;
    CompletableFuture<Void> saving = thread.stop(() -> closeWithEpoch(leader, epoch));
    thread = new GroupThread(definition.groupId(), context.fatalErrorHandler());
    openReplica(saving, context.withoutOverride(), true);
  }

  private void closeWithEpoch(Replica leader, long epoch) {
    try {
      // This waits for any regular snapshot, because only one capture may be open at a time.
      leader.close();
      try (StateMachine.Snapshot state =
          CompletableFuture.supplyAsync(() -> captureEpoch(epoch), definition.executor()).join()) {
        if (state != null) {
          leader.saveEpochSnapshot(epoch, state);
        }
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** Returns null if the group has stopped meanwhile. Runs on the state machine's executor. */
  private synchronized StateMachine.@Nullable Snapshot captureEpoch(long epoch) {
    if (termination != null) {
      return null;
    }
    definition.stateMachine().startEpoch(epoch);
    return definition.stateMachine().captureSnapshot();
  }

  @Override
  public ConsensusGroup getConsensusGroup() {
    return this;
  }

  @Override
  public CompletableFuture<Void> stop() {
    return stop(false);
  }

  private synchronized CompletableFuture<Void> stop(boolean shouldDeleteData) {
    if (termination == null) {
      CompletableFuture<?> predecessor = predecessorTermination;
      termination =
          thread.stop(
              () -> {
                predecessor.join();
                closeReplica(shouldDeleteData);
              });
    }
    return termination;
  }

  private void closeReplica(boolean shouldDeleteData) {
    Replica openReplica = replica;
    replica = null;
    try {
      if (openReplica != null) {
        openReplica.close();
      }
      if (shouldDeleteData) {
        GroupStorage.delete(context.dataDirectory(), definition.groupId());
      }
    } catch (IOException | InterruptedException e) {
      context.fatalErrorHandler().accept(e);
    }
  }

  @Override
  public boolean isStopped() {
    return thread.isStopped();
  }

  /** Returns false, and drops the frame, if the replica is not open. Runs on an I/O thread. */
  boolean deliverFrame(int senderId, Frame frame) {
    Replica openReplica = replica;
    if (openReplica == null) {
      return false;
    }
    GroupThread replicaThread = openReplica.getThread();
    if (!replicaThread.tryRunInline(() -> openReplica.tryHandleWithoutBlocking(senderId, frame))) {
      replicaThread.execute(() -> openReplica.handleFrame(senderId, frame));
    }
    return true;
  }

  @Override
  public long getSyncWaitNanos() {
    Replica openReplica = replica;
    return openReplica == null ? 0 : openReplica.getSyncWaitNanos();
  }

  void onPeerDisconnected(int nodeId) {
    runOnReplica(target -> target.onPeerDisconnected(nodeId));
  }

  void onPeerRefused(int nodeId) {
    runOnReplica(target -> target.onPeerRefused(nodeId));
  }

  @Override
  public void append(long term, byte[] payload) {
    Replica openReplica = replica;
    if (openReplica != null) {
      openReplica.getLeadership().append(term, payload);
    }
  }

  @Override
  public long getVotingTerm() {
    Replica openReplica = replica;
    return openReplica == null || isStopped() ? RECOVERING : openReplica.getVotingTerm();
  }

  @Override
  public Quorum getQuorum() {
    Replica openReplica = replica;
    return openReplica == null ? Quorum.UNKNOWN : openReplica.getQuorum();
  }

  @Override
  public long getAppliedIndex() {
    Replica openReplica = replica;
    return openReplica == null ? 0 : openReplica.getAppliedIndex();
  }

  @Override
  public String describeRecovery() {
    Replica openReplica = replica;
    if (isStopped()) {
      return "stopped";
    }
    return openReplica == null
        ? "loading the log and the snapshot"
        : openReplica.describeRecovery();
  }

  @Override
  public void transferLeadership(List<Integer> candidateIds) {
    runOnReplica(target -> target.getLeadership().transferToFirstOf(candidateIds));
  }

  @Override
  public void changeMembers(Members members) {
    Leadership.validateMembers(members);
    runOnReplica(target -> target.getLeadership().changeMembers(members));
  }

  @Override
  public void reportEmptyNode(int nodeId) {
    runOnReplica(target -> target.onEmptyNode(nodeId));
  }

  @Override
  public List<Integer> listOutgoingVoters() {
    Replica openReplica = replica;
    return openReplica == null ? List.of() : openReplica.getLeadership().getOutgoingVoters();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // close and openGroup wait for it.
  public void close() {
    var _ = stop(false);
  }

  @Override
  public void destroy() {
    var _ = stop(true);
  }

  private void runOnReplica(Consumer<Replica> action) {
    Replica openReplica = replica;
    if (openReplica != null) {
      openReplica.getThread().execute(() -> action.accept(openReplica));
    }
  }
}
