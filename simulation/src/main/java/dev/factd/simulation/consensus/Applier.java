package dev.factd.simulation.consensus;

import static dev.factd.simulation.consensus.Snapshots.writeSnapshot;
import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.core.api.EventLoop;
import dev.factd.simulation.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes one replica's calls to its state machine: in order, possibly late, with snapshots. */
final class Applier {
  private final Scheduler scheduler;
  private final RaftSettings settings;
  private final RaftLog log;
  private final EventLoop loop;
  private final StateMachine stateMachine;
  private final DelayQueue calls;
  private LogPosition position = LogPosition.EMPTY;
  private Members members;
  private @Nullable Members reportedMembers;
  private final ArrayDeque<Members> unreportedMembers = new ArrayDeque<>();
  private int pendingSnapshotCount;
  private boolean isCapturing;
  private boolean isCaughtUpQueued;
  private boolean hasCaughtUp;
  private boolean isLeading;
  private boolean isStopped;

  Applier(
      Scheduler scheduler,
      RaftSettings settings,
      RaftLog log,
      EventLoop loop,
      StateMachine stateMachine,
      Executor executor) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.log = log;
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.calls = new DelayQueue(loop, executor);
    this.members = log.getSnapshot().membership().getEffectiveMembers();
  }

  /** Returns the last position that has been queued for the state machine. */
  LogPosition getPosition() {
    return position;
  }

  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  @Nullable Members getReportedMembers() {
    return reportedMembers;
  }

  boolean hasReportedMembers(Members expected) {
    return unreportedMembers.isEmpty() && members.equals(expected);
  }

  Quorum getQuorum() {
    if (reportedMembers == null || pendingSnapshotCount > 0) {
      return Quorum.UNKNOWN;
    }
    List<List<Integer>> voterSets = new ArrayList<>(List.of(reportedMembers.voters()));
    unreportedMembers.forEach(next -> voterSets.add(next.voters()));
    for (long index = position.index(); index <= log.getLastIndex(); index++) {
      voterSets.addAll(log.getMembership(index).listVoterSets());
    }
    return Quorum.createDistinct(voterSets);
  }

  void loadSnapshot() {
    RaftLog.Snapshot snapshot = log.getSnapshot();
    position = snapshot.position();
    if (position.index() > 0) {
      try {
        queueCall(stateMachine.readSnapshot(snapshot.state().newInput(), this::queueRelease));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
    reportMembers(snapshot.membership().getEffectiveMembers());
    pendingSnapshotCount++;
    queueCall(() -> pendingSnapshotCount--);
  }

  /** The replica then has no state for as long as a snapshot may take to load. */
  private void queueRelease(Runnable release) {
    queueCall(release);
    calls.delayTasks(scheduler.drawLogUniform(10 * MILLISECOND, 300 * MILLISECOND));
  }

  void applyNextEntry() {
    long index = position.index() + 1;
    RaftLog.Entry entry = log.getEntry(index);
    position = new LogPosition(entry.term(), index);
    ByteString payload = entry.payload();
    if (payload != null) {
      queueCall(() -> stateMachine.applyEntry(index, entry.term(), payload.toByteArray()));
    } else if (!entry.membership().getEffectiveMembers().equals(members)) {
      reportMembers(entry.membership().getEffectiveMembers());
    }
    if (!isCapturing && index - log.getSnapshotIndex() >= settings.snapshotEntryCount()) {
      isCapturing = true;
      LogPosition capturedPosition = position;
      queueCall(() -> captureSnapshot(capturedPosition, entry.membership()));
    }
  }

  void reportCaughtUp() {
    if (!isCaughtUpQueued) {
      isCaughtUpQueued = true;
      queueCall(
          () -> {
            hasCaughtUp = true;
            stateMachine.onCaughtUp();
          });
    }
  }

  void reportLeaderStart(long term) {
    if (!isLeading) {
      isLeading = true;
      reportCaughtUp();
      queueCall(() -> stateMachine.onLeaderStart(term));
    }
  }

  /**
   * Starts {@code epoch} in the state machine, and saves its state as the snapshot at that index.
   * This applier then stops, and {@code reopener} runs. Does nothing once that term has ended.
   */
  void startEpoch(long epoch, Runnable reopener) {
    queueCall(
        () -> {
          if (log.term != epoch) {
            return;
          }
          stateMachine.startEpoch(epoch);
          ByteString state = writeSnapshot(stateMachine.captureSnapshot());
          LogPosition epochPosition = new LogPosition(epoch, epoch);
          log.putSnapshot(new RaftLog.Snapshot(epochPosition, log.getLastMembership(), state));
          stop();
          reopener.run();
        });
  }

  void reportLeaderStop() {
    if (isLeading) {
      isLeading = false;
      queueCall(stateMachine::onLeaderStop);
    }
  }

  void delayCalls(long durationNanos) {
    calls.delayTasks(durationNanos);
  }

  void stop() {
    isStopped = true;
  }

  private void reportMembers(Members next) {
    members = next;
    CommittedMembers committed = new CommittedMembers(next, position);
    unreportedMembers.add(next);
    queueCall(
        () -> {
          unreportedMembers.remove();
          reportedMembers = next;
          stateMachine.onMembersChange(committed);
        });
  }

  private void captureSnapshot(LogPosition capturedPosition, Membership membership) {
    StateMachine.Snapshot capture = stateMachine.captureSnapshot();
    loop.schedule(
        scheduler.drawLogUniform(100 * MICROSECOND, 300 * MILLISECOND),
        () -> {
          ByteString state = writeSnapshot(capture);
          log.putSnapshot(new RaftLog.Snapshot(capturedPosition, membership, state));
          isCapturing = false;
        });
  }

  private void queueCall(Runnable call) {
    calls.submitTask(
        () -> {
          if (!isStopped) {
            call.run();
          }
        });
  }
}
