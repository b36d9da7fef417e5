package dev.factd.experiments;

import com.sun.management.ThreadMXBean;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.RaftOutput;
import dev.factd.consensus.raft.RejoinRule;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the CPU time and the allocation of three Raft cores that commit one entry at a time,
 * with no disk or network.
 */
public final class CoreCost implements RaftOutput, RejoinRule {
  private static final int ENTRY_COUNT = 2_000_000;
  private static final int BATCH_BYTES = 1 << 20;
  private static final List<CoreCost> HOSTS = new ArrayList<>();

  private final int nodeId;
  private final RaftCore core;
  private boolean hasInput = true;
  private long pendingSyncId;

  private CoreCost(int nodeId) {
    this.nodeId = nodeId;
    RaftConfig config = RaftConfig.createDefault(1, nodeId, 0, nodeId, true, BATCH_BYTES);
    Members members = new Members(List.of(0, 1, 2), List.of());
    core = new RaftCore(config, StoredState.EMPTY, members, this, this, 0);
  }

  public static void main(String[] arguments) {
    List.of(0, 1, 2).forEach(nodeId -> HOSTS.add(new CoreCost(nodeId)));
    runUntilIdle();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] payload = new byte[350];
    for (int round = 1; round <= 4; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int index = 0; index < ENTRY_COUNT; index++) {
        HOSTS.getFirst().hasInput = HOSTS.getFirst().core.propose(1, payload);
        runUntilIdle();
      }
      System.out.printf(
          "%d ns and %d bytes for each entry; a follower has committed %d%n",
          (threads.getCurrentThreadCpuTime() - startNanos) / ENTRY_COUNT,
          (threads.getCurrentThreadAllocatedBytes() - startBytes) / ENTRY_COUNT,
          HOSTS.getLast().core.getCommitIndex());
    }
  }

  private static void runUntilIdle() {
    for (boolean isBusy = true; isBusy; ) {
      isBusy = false;
      for (CoreCost host : HOSTS) {
        isBusy |= host.runIteration();
      }
    }
  }

  private boolean runIteration() {
    if (!hasInput) {
      return false;
    }
    hasInput = false;
    core.onSynced(pendingSyncId);
    core.flush();
    core.takeCommittedEntries(BATCH_BYTES);
    return true;
  }

  @Override
  public void sendMessage(int receiverId, RaftMessage message) {
    HOSTS.get(receiverId).core.receiveMessage(nodeId, message);
    HOSTS.get(receiverId).hasInput = true;
  }

  @Override
  public void requestSync(long syncId) {
    pendingSyncId = syncId;
    hasInput = true;
  }

  @Override
  public void saveTerm(long term, int votedFor) {}

  @Override
  public void appendEntries(List<Entry> entries) {}

  @Override
  public void truncateSuffix(long lastKeptIndex) {}

  @Override
  public void truncatePrefix(long firstKeptIndex) {}

  @Override
  public void resetLog(LogPosition position) {}

  @Override
  public void readEntries(int readerId, long firstIndex, long lastIndex, int maxBytes) {
    throw new IllegalStateException("entry " + firstIndex + " has left the memory");
  }

  @Override
  public void downloadSnapshot(int sourceId, SnapshotInfo snapshot) {}

  @Override
  public boolean admitLeader(int leaderId, long term, long commitIndex) {
    return true;
  }

  @Override
  public boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    return true;
  }

  @Override
  public boolean isRestored() {
    return true;
  }

  @Override
  public void raiseLowerBound(LogPosition entry) {}
}
