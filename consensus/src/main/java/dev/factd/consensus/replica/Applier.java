package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.SnapshotInfo;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Makes the calls to a {@link StateMachine}, in the order that its contract requires. */
final class Applier {
  /** A long replay yields the loop after each batch. */
  private static final int BATCH_BYTES = 256 << 10;

  private final RaftCore core;
  private final StateMachine stateMachine;
  private final MemberView members;
  private final ReplicaListener listener;
  private final Executor calls;
  private final BooleanSupplier isStopped;

  private volatile LogPosition position = LogPosition.EMPTY;
  private volatile boolean isCaughtUp;
  private long appliedBytes;
  private boolean isWaitingForSnapshot;
  private boolean isCatchUpQueued;

  /** The term in which the state machine leads, or 0. */
  private long leaderTerm;

  Applier(
      RaftCore core,
      StateMachine stateMachine,
      MemberView members,
      ReplicaListener listener,
      Executor calls,
      BooleanSupplier isStopped) {
    this.core = core;
    this.stateMachine = stateMachine;
    this.members = members;
    this.listener = listener;
    this.calls = calls;
    this.isStopped = isStopped;
  }

  /** Returns the last position that was handed to the state machine. Any thread may call it. */
  LogPosition getPosition() {
    return position;
  }

  /** Any thread may call it. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  long getAppliedBytes() {
    return appliedBytes;
  }

  boolean isLeading() {
    return leaderTerm != 0;
  }

  boolean isEpochDue() {
    return hasAppliedOwnEntry() && RecoveryEpoch.isDue(position);
  }

  /** Runs {@code call} after all earlier calls to the state machine. */
  void queueCall(Runnable call) {
    calls.execute(call);
  }

  /** Applies no entry until {@link #installSnapshot}. */
  void waitForSnapshot(SnapshotInfo snapshot) {
    isWaitingForSnapshot = true;
    members.recordAcceptedSnapshot(snapshot.position().index());
    reportLeaderStop();
  }

  void installSnapshot(SnapshotInfo snapshot, Runnable installer) {
    isWaitingForSnapshot = false;
    position = snapshot.position();
    queueCall(installer);
    queueCall(() -> members.deliverSnapshot(snapshot));
  }

  /** Applies one batch, reports changes of the role, and returns whether another batch is ready. */
  boolean applyCommittedEntries(RejoinDriver rejoin) {
    reportLeaderStop();
    if (isWaitingForSnapshot) {
      rejoin.clearPeerWait();
      return false;
    }
    List<Entry> entries = core.takeCommittedEntries(BATCH_BYTES);
    if (!entries.isEmpty()) {
      listener.onCommitted(entries);
      position = entries.getLast().getPosition();
      queueCall(() -> deliverEntries(entries));
    }
    if (!RecoveryEpoch.isDue(position)) {
      reportCatchUp(rejoin);
      reportLeaderStart();
    }
    if (!isCaughtUp) {
      rejoin.publishDescription();
      if (position.index() < core.getCommitIndex()) {
        rejoin.clearPeerWait();
      } else {
        rejoin.publishPeerWait();
      }
    }
    return !entries.isEmpty() && position.index() < core.getCommitIndex();
  }

  private void deliverEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (isStopped.getAsBoolean()) {
        return;
      }
      appliedBytes += entry.getByteCount();
      if (entry.payload() != null) {
        stateMachine.applyEntry(entry.index(), entry.term(), entry.payload());
      } else if (entry.membership() != null) {
        members.deliverConfiguration(entry.membership(), entry.getPosition());
      }
    }
    members.recordDeliveredIndex(entries.getLast().index());
  }

  private void reportCatchUp(RejoinDriver rejoin) {
    if (!isCatchUpQueued && (hasAppliedOwnEntry() || rejoin.isCaughtUpAt(position))) {
      isCatchUpQueued = true;
      queueCall(
          () -> {
            isCaughtUp = true;
            stateMachine.onCaughtUp();
          });
    }
  }

  private void reportLeaderStart() {
    if (!isLeading() && hasAppliedOwnEntry()) {
      long term = core.getTerm();
      leaderTerm = term;
      queueCall(() -> stateMachine.onLeaderStart(term));
    }
  }

  private void reportLeaderStop() {
    if (isLeading() && !(core.isLeader() && core.getTerm() == leaderTerm)) {
      leaderTerm = 0;
      queueCall(stateMachine::onLeaderStop);
    }
  }

  private boolean hasAppliedOwnEntry() {
    return core.isLeader() && position.term() == core.getTerm();
  }
}
