package dev.factd.raft;

import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The settings of all replicas on a node.
 *
 * @param minimumSnapshotLogBytes a snapshot is taken when the log has grown by this much, or by the
 *     raw size of the last snapshot if that is more
 * @param compactionIntervalMillis the time between checks for an early snapshot, and for log
 *     entries that no member needs
 * @param snapshotBytesPerSecond the rate at which this node downloads snapshots
 * @param isDiskFull fault injection: writes fail while it returns true
 * @param isDiskTrusted an operator override: replicas rejoin without hearing from the others. It
 *     ends an outage in which a restarted replica waits for one that is down. It is off because
 *     acknowledged writes are lost if this disk is old. See journal/rejoin.md.
 * @param survivors an operator override: if not empty, each group drops all other members. It
 *     recovers from the permanent loss of a majority, with the writes that the survivors have. All
 *     of them must start with the same set, and the others must never return.
 */
public record RaftSettings(
    long minimumSnapshotLogBytes,
    long compactionIntervalMillis,
    long snapshotBytesPerSecond,
    BooleanSupplier isDiskFull,
    boolean isDiskTrusted,
    Set<Integer> survivors) {
  private static final long MIN_BYTES = 1024;

  public RaftSettings {
    if (minimumSnapshotLogBytes < MIN_BYTES || snapshotBytesPerSecond < MIN_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "minimumSnapshotLogBytes (%d) and snapshotBytesPerSecond (%d) must be at least %d",
              minimumSnapshotLogBytes,
              snapshotBytesPerSecond,
              MIN_BYTES));
    }
    if (isDiskTrusted && !survivors.isEmpty()) {
      // Without a survey, each survivor would force the members that its own log names.
      throw new IllegalArgumentException("isDiskTrusted excludes survivors " + survivors);
    }
    survivors = Set.copyOf(survivors);
  }

  public static RaftSettings createDefault() {
    return new RaftSettings(64 << 20, 5_000, 200 << 20, () -> false, false, Set.of());
  }

  public RaftSettings withMinimumSnapshotLogBytes(long bytes) {
    return new RaftSettings(
        bytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isDiskFull,
        isDiskTrusted,
        survivors);
  }

  RaftSettings withCompactionIntervalMillis(long millis) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        millis,
        snapshotBytesPerSecond,
        isDiskFull,
        isDiskTrusted,
        survivors);
  }

  public RaftSettings withSnapshotBytesPerSecond(long rate) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        rate,
        isDiskFull,
        isDiskTrusted,
        survivors);
  }

  public RaftSettings withDiskFull(BooleanSupplier isFull) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isFull,
        isDiskTrusted,
        survivors);
  }

  public RaftSettings withTrustedDisk(boolean isTrusted) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isDiskFull,
        isTrusted,
        survivors);
  }

  public RaftSettings withSurvivors(Set<Integer> nodeIds) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isDiskFull,
        isDiskTrusted,
        nodeIds);
  }

  /** The log shrinks by whole segments, so a segment is smaller than a snapshot interval. */
  long getSegmentBytes() {
    return Math.min(32 << 20, minimumSnapshotLogBytes / 2);
  }
}
