package dev.factd.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.rpc.Peers;
import dev.factd.raft.storage.SnapshotFileReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns SOFAJRaft's callbacks into calls to {@link Delivery}. Runs on its FSMCaller thread. */
final class Applier extends StateMachineAdapter {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** The memory that an entry takes besides its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 256;

  private final RaftNode node;
  private final Delivery delivery;
  private final Snapshotter snapshotter;
  private final Leadership leadership;
  private final GroupThread thread;
  private final LongConsumer epochStarter;

  /** The nodes that get the next commit notice: the members, and any that were just removed. */
  private final Set<Integer> noticeRecipients = new TreeSet<>();

  private @Nullable Members members;
  private long handledIndex;
  private long lastLeaderTerm;
  private boolean isLeaderStartPending;

  /**
   * {@code epochStarter} gets the term of a leadership that must start a recovery epoch, on the
   * state machine's executor.
   */
  Applier(
      RaftNode node,
      Delivery delivery,
      Snapshotter snapshotter,
      Leadership leadership,
      GroupThread thread,
      LongConsumer epochStarter) {
    this.node = node;
    this.delivery = delivery;
    this.snapshotter = snapshotter;
    this.leadership = leadership;
    this.thread = thread;
    this.epochStarter = epochStarter;
  }

  @Override
  public void onApply(Iterator iterator) {
    reportConfigurationsThrough(iterator.getIndex() - 1);
    while (iterator.hasNext()) {
      List<Delivery.Entry> batch = new ArrayList<>();
      int batchBytes = 0;
      while (iterator.hasNext() && batchBytes < MAX_BATCH_BYTES) {
        // Every source of entries wraps an array that holds exactly the payload.
        byte[] payload = iterator.getData().array();
        handledIndex = iterator.getIndex();
        batch.add(new Delivery.Entry(handledIndex, iterator.getTerm(), payload));
        batchBytes += payload.length + ENTRY_OVERHEAD_BYTES;
        iterator.next();
      }
      snapshotter.addLogBytes(batchBytes);
      try {
        delivery.applyEntries(batch, batchBytes);
      } catch (InterruptedException e) {
        thread.fail(e);
      }
    }
  }

  /** Runs after each run of committed entries. */
  void onAppliedThrough(long index) {
    if (index > 0) {
      thread.runUnlessStopped(() -> completeRun(index));
    }
  }

  private void completeRun(long index) {
    reportConfigurationsThrough(index);
    LogPosition position = readPosition(index);
    leadership.announceCommit(position, noticeRecipients);
    noticeRecipients.removeIf(
        nodeId ->
            members != null
                && !members.voters().contains(nodeId)
                && !members.learners().contains(nodeId));
    delivery.reportApplied(position);
    if (isLeaderStartPending) {
      isLeaderStartPending = false;
      if (RecoveryEpoch.isDue(new LogPosition(lastLeaderTerm, index))) {
        long epoch = lastLeaderTerm;
        delivery.execute(() -> epochStarter.accept(epoch));
      } else {
        leadership.open(lastLeaderTerm);
        delivery.reportLeaderStart(lastLeaderTerm);
      }
    }
    snapshotter.saveIfDue(node);
  }

  /** SOFAJRaft reports only joint configurations, and without learners, so this reads the log. */
  private void reportConfigurationsThrough(long index) {
    while (handledIndex < index) {
      handledIndex++;
      Members newMembers =
          Peers.toMembership(node.getLogManager().getConfiguration(handledIndex))
              .getEffectiveMembers();
      if (!newMembers.equals(members)) {
        reportMembers(newMembers, readPosition(handledIndex));
      }
    }
  }

  private LogPosition readPosition(long index) {
    return new LogPosition(node.getLogManager().getTerm(index), index);
  }

  private void reportMembers(Members newMembers, LogPosition position) {
    members = newMembers;
    noticeRecipients.addAll(newMembers.voters());
    noticeRecipients.addAll(newMembers.learners());
    delivery.reportMembers(new CommittedMembers(newMembers, position));
    delivery.execute(() -> node.getQuorumTracker().recordReportedMembers(position.index()));
  }

  @Override
  public void onLeaderStart(long term) {
    if (term > lastLeaderTerm) {
      lastLeaderTerm = term;
      isLeaderStartPending = true;
    } else {
      // A leadership transfer has timed out. The state machine cannot lead twice in one term.
      thread.execute(() -> leadership.onTransferTimeout(term));
    }
  }

  @Override
  public void onLeaderStop(Status status) {
    delivery.reportLeaderStop();
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    snapshotter.saveSnapshot(writer.getCurrentMeta(), done);
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    if (!snapshotter.loadSnapshot(((SnapshotFileReader) reader).getFile())) {
      return false;
    }
    SnapshotMeta meta = reader.load();
    handledIndex = meta.getLastIncludedIndex();
    LogPosition position = new LogPosition(meta.getLastIncludedTerm(), handledIndex);
    node.getQuorumTracker().recordLoadedSnapshot(handledIndex, Peers.toMembership(meta));
    reportMembers(Peers.toMembership(meta).getEffectiveMembers(), position);
    delivery.reportApplied(position);
    return true;
  }

  @Override
  public void onError(RaftException error) {
    thread.fail(new IllegalStateException(node + " failed: " + error.getStatus(), error));
  }
}
