package dev.factd.raft;

import dev.factd.consensus.BatchLimit;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Calls the state machine on its executor, in the order that its contract requires. Any thread may
 * call the methods; the fields that are not volatile belong to the executor.
 */
final class Delivery {
  /** The limit of unapplied bytes that the executor has, in units of {@link BatchLimit}. */
  private static final int MAX_PENDING_BATCH_COUNT = 16;

  static final long STOP_POLL_MILLIS = 50;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(long index, long term, byte[] payload) {}

  private final StateMachine stateMachine;
  private final boolean needsCurrentFollowers;
  private final Executor executor;
  private final GroupThread thread;
  private final int maxPendingBytes;
  private final Semaphore pendingBytes;

  private volatile long reportedIndex;
  private LogPosition appliedPosition = LogPosition.EMPTY;
  private @Nullable LogPosition catchUpTarget;
  private boolean isLeader;
  private volatile boolean isCaughtUp;
  private volatile @Nullable Members reportedMembers;

  Delivery(GroupDefinition definition, GroupThread thread, long heapBytes) {
    maxPendingBytes = MAX_PENDING_BATCH_COUNT * BatchLimit.selectBytes(heapBytes);
    pendingBytes = new Semaphore(maxPendingBytes);
    stateMachine = definition.stateMachine();
    needsCurrentFollowers = stateMachine.needsCurrentFollowers();
    executor = definition.executor();
    this.thread = thread;
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  @Nullable Members getReportedMembers() {
    return reportedMembers;
  }

  /** Returns the voters, or none if the state machine needs each commit on each of them at once. */
  List<Integer> listBatchableVoters() {
    Members members = reportedMembers;
    return members == null || needsCurrentFollowers ? List.of() : members.voters();
  }

  /** Applies a batch of {@code batchBytes}. Blocks while the executor is too far behind. */
  void applyEntries(List<Entry> entries, int batchBytes) throws InterruptedException {
    int permitCount = Math.min(batchBytes, maxPendingBytes);
    while (!pendingBytes.tryAcquire(permitCount, STOP_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      if (thread.isStopped()) {
        return;
      }
    }
    execute(
        () -> {
          for (Entry entry : entries) {
            if (!thread.isStopped()) {
              stateMachine.applyEntry(entry.index(), entry.term(), entry.payload());
            }
          }
          pendingBytes.release(permitCount);
        });
  }

  /** Records that all entries through {@code position} have been handed over. */
  void reportApplied(LogPosition position) {
    reportedIndex = position.index();
    if (!isCaughtUp) {
      execute(
          () -> {
            appliedPosition = position;
            checkCatchUpTarget();
          });
    }
  }

  /** Any thread may call it. */
  long getReportedIndex() {
    return reportedIndex;
  }

  void setCatchUpTarget(LogPosition target) {
    execute(
        () -> {
          catchUpTarget = target;
          checkCatchUpTarget();
        });
  }

  void reportMembers(CommittedMembers members) {
    execute(
        () -> {
          reportedMembers = members.members();
          stateMachine.onMembersChange(members);
        });
  }

  void reportLeaderStart(long term) {
    execute(this::markCaughtUp);
    execute(
        () -> {
          isLeader = true;
          stateMachine.onLeaderStart(term);
        });
  }

  void reportLeaderStop() {
    execute(
        () -> {
          if (isLeader) {
            isLeader = false;
            stateMachine.onLeaderStop();
          }
        });
  }

  /** Runs {@code task} on the executor, unless the replica has stopped by then. */
  void execute(Runnable task) {
    thread.runUnlessStopped(() -> executor.execute(() -> thread.runUnlessStopped(task)));
  }

  private void checkCatchUpTarget() {
    if (catchUpTarget != null
        && appliedPosition.isAtLeast(catchUpTarget)
        && !RecoveryEpoch.isDue(appliedPosition)) {
      markCaughtUp();
    }
  }

  private void markCaughtUp() {
    if (!isCaughtUp) {
      isCaughtUp = true;
      stateMachine.onCaughtUp();
    }
  }
}
