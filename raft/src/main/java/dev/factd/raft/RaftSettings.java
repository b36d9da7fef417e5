package dev.factd.raft;

import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/**
 * The settings of all replicas on a node.
 *
 * @param minimumSnapshotLogBytes a snapshot is taken when the log has grown by this much, or by the
 *     raw size of the last snapshot if that is more
 * @param compactionIntervalMillis the time between checks for an early snapshot
 * @param snapshotBytesPerSecond the rate at which this node downloads snapshots
 * @param isDiskFull fault injection: writes fail while it returns true
 * @param override applies to the replicas that the node has at its start
 * @param heapBytes the maximum heap, which determines the size of append requests
 */
public record RaftSettings(
    long minimumSnapshotLogBytes,
    long compactionIntervalMillis,
    long snapshotBytesPerSecond,
    BooleanSupplier isDiskFull,
    RecoveryOverride override,
    long heapBytes) {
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
  }

  public static RaftSettings createDefault() {
    return new RaftSettings(
        64 << 20,
        5_000,
        200 << 20,
        () -> false,
        RecoveryOverride.NONE,
        Runtime.getRuntime().maxMemory());
  }

  public RaftSettings withMinimumSnapshotLogBytes(long bytes) {
    return new RaftSettings(
        bytes, compactionIntervalMillis, snapshotBytesPerSecond, isDiskFull, override, heapBytes);
  }

  RaftSettings withCompactionIntervalMillis(long millis) {
    return new RaftSettings(
        minimumSnapshotLogBytes, millis, snapshotBytesPerSecond, isDiskFull, override, heapBytes);
  }

  public RaftSettings withSnapshotBytesPerSecond(long rate) {
    return new RaftSettings(
        minimumSnapshotLogBytes, compactionIntervalMillis, rate, isDiskFull, override, heapBytes);
  }

  public RaftSettings withDiskFull(BooleanSupplier isFull) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isFull,
        override,
        heapBytes);
  }

  public RaftSettings withOverride(RecoveryOverride newOverride) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isDiskFull,
        newOverride,
        heapBytes);
  }

  RaftSettings withHeapBytes(long bytes) {
    return new RaftSettings(
        minimumSnapshotLogBytes,
        compactionIntervalMillis,
        snapshotBytesPerSecond,
        isDiskFull,
        override,
        bytes);
  }

  /** The log shrinks by whole segments, so a segment is smaller than a snapshot interval. */
  public long getSegmentBytes() {
    return Math.min(32 << 20, minimumSnapshotLogBytes / 2);
  }
}
