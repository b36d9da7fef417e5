package dev.factd.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.Members;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.storage.GroupStorage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of a {@link Replica}. Passes the calls of any thread to the group thread. */
final class RaftGroup implements ConsensusGroup {
  private final NodeContext context;
  private final GroupDefinition definition;
  private final GroupThread thread;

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
    predecessorTermination = predecessor;
    thread.execute(
        () -> {
          predecessor.join();
          try {
            Replica openReplica = new Replica(context, definition, thread);
            replica = openReplica;
            openReplica.start();
          } catch (IOException | InterruptedException e) {
            thread.fail(e);
          }
        });
  }

  /** Stops the replica without blocking. Only the first call has an effect. */
  synchronized CompletableFuture<Void> stop(boolean shouldDeleteData) {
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

  boolean isStopped() {
    return thread.isStopped();
  }

  /** Returns false, and drops the frame, if the replica is not open. Runs on an I/O thread. */
  boolean deliverFrame(int senderId, Frame frame) {
    Replica openReplica = replica;
    if (openReplica == null) {
      return false;
    }
    if (!thread.tryRunInline(() -> openReplica.tryHandleWithoutBlocking(senderId, frame))) {
      thread.execute(() -> openReplica.handleFrame(senderId, frame));
    }
    return true;
  }

  long getSyncWaitNanos() {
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
  public void transferLeadership(int nodeId) {
    runOnReplica(target -> target.getLeadership().transferTo(nodeId));
  }

  @Override
  public void changeMembers(Members members) {
    Leadership.validateMembers(members);
    runOnReplica(target -> target.getLeadership().changeMembers(members));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // close and openGroup wait for it.
  public void destroy() {
    stop(true);
  }

  private void runOnReplica(Consumer<Replica> action) {
    Replica openReplica = replica;
    if (openReplica != null) {
      thread.execute(() -> action.accept(openReplica));
    }
  }
}
