package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.consensus.raft.RaftConfig;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;

/**
 * The settings of all simulated groups.
 *
 * @param electionTimeoutNanos a follower campaigns after one to two times this without a leader
 * @param stepDownTimeoutNanos a leader steps down after this long without a majority
 * @param snapshotEntryCount a replica takes a snapshot after this many entries
 * @param isTransferEnabled if false, every leadership transfer fails, so a test keeps its leaders
 * @param batchBytes the size of a request of the Raft core. Its window and cache are multiples.
 * @param linkBytesPerSecond the rate at which the Raft core's entries and snapshots reach one node
 */
public record RaftSettings(
    long electionTimeoutNanos,
    long stepDownTimeoutNanos,
    int snapshotEntryCount,
    boolean isTransferEnabled,
    int batchBytes,
    long linkBytesPerSecond) {
  /**
   * Runs {@code dev.factd.consensus.raft}, over disks that lose unsynced writes and links with a
   * bandwidth, in place of {@link LegacyReplica}. It is off until every scenario test and mutation
   * passes with it. Set {@code FACTD_SIMULATED_RAFT=core} to test a change of that package. See
   * journal/raft-gate.md.
   */
  static final boolean USES_RAFT_CORE = "core".equals(System.getenv("FACTD_SIMULATED_RAFT"));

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
        USES_RAFT_CORE ? scheduler.drawElement(List.of(64, 512, 1 << 20)) : 1 << 20,
        USES_RAFT_CORE
            ? scheduler.drawElement(List.of(200_000L, 2_000_000L, Long.MAX_VALUE))
            : Long.MAX_VALUE);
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
        defaults.commitNoticeDelayNanos(),
        batchBytes,
        defaults.windowBytes(),
        defaults.cacheBytes());
  }
}
