package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftOutput;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The files of one replica. Calls come from the replica's loop, and do not block. Each callback
 * runs on that loop, as a later task. An operation that fails never calls back: the host stops the
 * node.
 *
 * <p>Operations on the term and the log take effect in the order of the calls, as {@link
 * RaftOutput} describes. At most one snapshot is being saved, downloaded or loaded at a time.
 */
public interface ReplicaStorage {
  void saveTerm(long term, int votedFor);

  void appendEntries(List<Entry> entries);

  void truncateSuffix(long lastKeptIndex);

  void truncatePrefix(long firstKeptIndex);

  void resetLog(LogPosition position);

  /** Calls back once all earlier operations on the term and the log are durable. */
  void syncWrites(Runnable callback);

  /** See {@link RaftOutput#readEntries}. The result is empty if the entries have been deleted. */
  void readEntries(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback);

  /**
   * Keeps a durable copy of the log, which ends at {@code lastEntry}, and of the snapshot, before
   * any later write or download changes them. A recovery is about to overwrite both.
   */
  void saveOrphanedCopy(LogPosition lastEntry);

  /**
   * Writes and closes {@code state}, and calls back once it is the durable, current snapshot. If
   * the state was abandoned, nothing changes, and {@code onAbandoned} runs instead.
   */
  void saveSnapshot(
      LogPosition position,
      Membership membership,
      StateMachine.Snapshot state,
      Consumer<SnapshotInfo> callback,
      Runnable onAbandoned);

  /**
   * Calls back with true once {@code snapshot}, which is newer than the current one, has durably
   * replaced it, or with false if {@code nodeId} does not supply it.
   */
  void downloadSnapshot(int nodeId, SnapshotInfo snapshot, Consumer<Boolean> callback);

  /**
   * Calls back with the result of {@link StateMachine#readSnapshot} for the current snapshot.
   *
   * @param releaser queues a task for the state machine. Call it on the loop. It does not wait, and
   *     drops the task if the replica has stopped.
   */
  void loadSnapshot(StateMachine stateMachine, Executor releaser, Consumer<Runnable> callback);

  /** Returns whether any replica of this node is writing a snapshot. */
  default boolean isAnyReplicaSaving() {
    return false;
  }

  /** Returns the uncompressed size of the current snapshot, or 0. */
  long getStateBytes();

  /** The last call. Callbacks may still run afterwards, and are ignored. */
  void close(boolean shouldDeleteFiles);
}
