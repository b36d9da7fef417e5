package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.simulation.runtime.Scheduler;
import java.util.List;

/**
 * The settings of all simulated groups.
 *
 * @param electionTimeoutNanos a follower campaigns after one to two times this without a leader
 * @param stepDownTimeoutNanos a leader steps down after this long without a majority
 * @param snapshotEntryCount a replica takes a snapshot after this many entries
 * @param isTransferEnabled if false, every leadership transfer fails, so a test keeps its leaders
 */
public record RaftSettings(
    long electionTimeoutNanos,
    long stepDownTimeoutNanos,
    int snapshotEntryCount,
    boolean isTransferEnabled) {
  public static RaftSettings drawSettings(Scheduler scheduler) {
    return new RaftSettings(
        scheduler.drawElement(List.of(150L, 300L)) * MILLISECOND,
        scheduler.drawElement(List.of(300L, 5_000L)) * MILLISECOND,
        scheduler.drawElement(List.of(8, 40, 1_000)),
        true);
  }
}
