package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.consensus.raft.RaftConfig;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;

/**
 * The settings of all simulated groups.
 *
 * @param electionTimeoutNanos a follower of a busy group campaigns after this long without a leader
 * @param stepDownTimeoutNanos a leader steps down after this long without a majority
 * @param snapshotEntryCount a replica takes a snapshot after this many entries
 * @param isTransferEnabled if false, every leadership transfer fails, so a test keeps its leaders
 * @param batchBytes the size of a request. The window and cache are multiples.
 * @param linkBytesPerSecond the rate at which one node's entries and snapshots reach another
 */
public record RaftSettings(
    long electionTimeoutNanos,
    long stepDownTimeoutNanos,
    int snapshotEntryCount,
    boolean isTransferEnabled,
    int batchBytes,
    long linkBytesPerSecond) {
  private static final int TYPICAL_ENTRY_BYTES = 100;

  public RaftSettings(
      long electionTimeoutNanos,
      long stepDownTimeoutNanos,
      int snapshotEntryCount,
      boolean isTransferEnabled) {
    this(
        electionTimeoutNanos,
        stepDownTimeoutNanos,
        snapshotEntryCount,
        isTransferEnabled,
        1 << 20,
        Long.MAX_VALUE);
  }

  public static RaftSettings drawSettings(Scheduler scheduler) {
    return new RaftSettings(
        scheduler.drawElement(List.of(150L, 300L)) * MILLISECOND,
        scheduler.drawElement(List.of(300L, 5_000L)) * MILLISECOND,
        scheduler.drawElement(List.of(8, 40, 1_000)),
        true,
        scheduler.drawElement(List.of(64, 512, 1 << 20)),
        scheduler.drawElement(List.of(200_000L, 2_000_000L, Long.MAX_VALUE)));
  }

  long getSnapshotLogBytes() {
    return (long) snapshotEntryCount * TYPICAL_ENTRY_BYTES;
  }

  RaftConfig createConfig(RaftConfig defaults) {
    return new RaftConfig(
        defaults.groupId(),
        defaults.nodeId(),
        defaults.preferredLeader(),
        defaults.randomSeed(),
        electionTimeoutNanos,
        stepDownTimeoutNanos,
        defaults.commitNoticeDelayNanos(),
        batchBytes,
        defaults.windowBytes(),
        defaults.cacheBytes());
  }
}
