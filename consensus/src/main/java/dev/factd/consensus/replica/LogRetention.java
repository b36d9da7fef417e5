package dev.factd.consensus.replica;

import dev.factd.consensus.raft.RaftCore;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the log that snapshots cover, one snapshot interval at a time. A silent member keeps the
 * last interval alive. One that is catching up keeps earlier ones too, or the entries that follow
 * its download would be gone when that ends.
 */
final class LogRetention {
  private record IntervalEnd(long index, long appliedBytes) {}

  private final RaftCore core;
  private final ReplicaStorage storage;

  /** The snapshots through which the log has not been deleted, oldest first. */
  private final List<IntervalEnd> intervalEnds = new ArrayList<>();

  LogRetention(RaftCore core, ReplicaStorage storage) {
    this.core = core;
    this.storage = storage;
  }

  void recordSnapshot(long index, long appliedBytes) {
    intervalEnds.add(new IntervalEnd(index, appliedBytes));
  }

  void compactIfDue() {
    while (!intervalEnds.isEmpty() && mayDeleteOldestInterval()) {
      core.compactLog(intervalEnds.removeFirst().index());
    }
  }

  private boolean mayDeleteOldestInterval() {
    IntervalEnd oldest = intervalEnds.getFirst();
    if (intervalEnds.size() == 1) {
      return core.getReplicatedIndex() >= oldest.index();
    }
    // Beyond the size of the state, another download is cheaper than the log.
    long remainingExtraBytes =
        intervalEnds.get(intervalEnds.size() - 2).appliedBytes() - oldest.appliedBytes();
    return core.findCatchUpIndex() >= oldest.index()
        || remainingExtraBytes >= storage.getStateBytes();
  }
}
