package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Saves, downloads and loads snapshots, one at a time, and deletes the log that they cover. */
final class Snapshotter {
  /** Each threshold is raised by a random fraction up to this, so that replicas differ. */
  private static final double MAX_JITTER = 0.5;

  /** The size of the log, relative to its maximum, above which an early snapshot is taken. */
  private static final double EARLY_LOG_FRACTION = 0.25;

  /**
   * An early snapshot needs a sample interval that added less than this fraction of the log: either
   * a burst of writes has ended, or the last snapshot is 16 intervals old.
   */
  private static final double MAX_EARLY_GROWTH_FRACTION = 1.0 / 16;

  /** A state up to this size takes little time to save, and gets no longer log. */
  private static final long CHEAP_STATE_BYTES = 8 << 20;

  private final RaftCore core;
  private final ReplicaStorage storage;
  private final StateMachine stateMachine;
  private final Applier applier;
  private final Executor inputs;
  private final long minLogBytes;
  private final long growthSampleNanos;
  private final SplittableRandom random;
  private final LogRetention retention;

  private long snapshotIndex;
  private long startAppliedBytes;
  private long dueLogBytes;
  private long earlyLogBytes;
  private long sampledLogBytes;
  private @Nullable Long lastSampleNanos;
  private boolean isEarlySnapshotDue;
  private boolean isBusy;
  private boolean isRequested;
  private @Nullable Runnable queuedDownload;

  /** {@code inputs} runs a task that changes the core, unless the replica has stopped. */
  Snapshotter(
      ReplicaOptions options,
      RaftCore core,
      ReplicaStorage storage,
      StateMachine stateMachine,
      Applier applier,
      Executor inputs) {
    this.core = core;
    this.storage = storage;
    this.stateMachine = stateMachine;
    this.applier = applier;
    this.inputs = inputs;
    retention = new LogRetention(core, storage);
    minLogBytes = options.minSnapshotLogBytes();
    growthSampleNanos = options.growthSampleNanos();
    random = new SplittableRandom(options.config().randomSeed());
    startInterval();
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Makes the next applied entry cause a snapshot. Returns false if one is under way already. */
  boolean requestSnapshot() {
    if (isRequested || isBusy) {
      return false;
    }
    isRequested = true;
    return true;
  }

  void saveAndCompactIfDue(long nowNanos) {
    retention.compactIfDue();
    LogPosition position = applier.getPosition();
    long logBytes = applier.getAppliedBytes() - startAppliedBytes;
    sampleGrowthIfDue(logBytes, nowNanos);
    boolean isDue =
        isRequested
            || logBytes > dueLogBytes
            || ((isEarlySnapshotDue || stateMachine.needsSnapshot())
                && !storage.isAnyReplicaSaving());
    if (isDue && !isBusy && position.index() > snapshotIndex && !RecoveryEpoch.isDue(position)) {
      isBusy = true;
      Membership membership = core.getMembership(position.index());
      applier.queueCall(() -> saveSnapshot(position, membership));
    }
  }

  /**
   * An early snapshot trades CPU time for disk space and replay time while the log grows slowly.
   */
  private void sampleGrowthIfDue(long logBytes, long nowNanos) {
    if (lastSampleNanos == null) {
      lastSampleNanos = nowNanos;
    } else if (nowNanos - lastSampleNanos >= growthSampleNanos) {
      isEarlySnapshotDue =
          logBytes > earlyLogBytes
              && logBytes - sampledLogBytes < logBytes * MAX_EARLY_GROWTH_FRACTION;
      sampledLogBytes = logBytes;
      lastSampleNanos = nowNanos;
    }
  }

  private void saveSnapshot(LogPosition position, Membership membership) {
    storage.saveSnapshot(
        position,
        membership,
        stateMachine.captureSnapshot(),
        snapshot -> inputs.execute(() -> onSaved(snapshot)),
        () -> inputs.execute(this::onAbandoned));
  }

  /** The snapshot stays due. */
  private void onAbandoned() {
    isBusy = false;
    startQueuedDownload();
  }

  private void onSaved(SnapshotInfo snapshot) {
    core.onSnapshotSaved(snapshot);
    finishOperation(snapshot);
  }

  void downloadSnapshot(int nodeId, SnapshotInfo snapshot) {
    if (isBusy) {
      queuedDownload = () -> downloadSnapshot(nodeId, snapshot);
    } else if (snapshot.position().index() <= snapshotIndex) {
      core.onSnapshotDownloadFailed();
    } else {
      isBusy = true;
      storage.downloadSnapshot(
          nodeId, snapshot, isStored -> inputs.execute(() -> onDownloaded(snapshot, isStored)));
    }
  }

  private void onDownloaded(SnapshotInfo snapshot, boolean isStored) {
    if (!isStored) {
      isBusy = false;
      core.onSnapshotDownloadFailed();
    } else if (core.onSnapshotDownloaded(snapshot)) {
      loadSnapshot(snapshot);
    } else {
      finishOperation(snapshot);
    }
  }

  void loadSnapshot(SnapshotInfo snapshot) {
    isBusy = true;
    applier.waitForSnapshot(snapshot);
    storage.loadSnapshot(
        stateMachine,
        applier::queueCall,
        installer -> inputs.execute(() -> onLoaded(snapshot, installer)));
  }

  private void onLoaded(SnapshotInfo snapshot, Runnable installer) {
    applier.installSnapshot(snapshot, installer);
    finishOperation(snapshot);
  }

  private void finishOperation(SnapshotInfo snapshot) {
    snapshotIndex = snapshot.position().index();
    retention.recordSnapshot(snapshotIndex, applier.getAppliedBytes());
    isBusy = false;
    isRequested = false;
    startInterval();
    startQueuedDownload();
  }

  private void startQueuedDownload() {
    Runnable download = queuedDownload;
    queuedDownload = null;
    if (download != null) {
      download.run();
    }
  }

  /**
   * A log in proportion to the state bounds both the write amplification and the replay. A state
   * near {@code minLogBytes} gets a longer log, whose replay is short anyway. See
   * journal/flat-batches.md.
   */
  private void startInterval() {
    double jitterFactor = 1 + random.nextDouble(MAX_JITTER);
    double maxLogBytes = (double) storage.getStateBytes() * stateMachine.getMaxLogFraction();
    long costlyBytes = Math.clamp(storage.getStateBytes() - CHEAP_STATE_BYTES, 0, minLogBytes);
    double extraBytes = 2 * costlyBytes * stateMachine.getMaxLogFraction();
    dueLogBytes =
        (long) ((Math.max((double) minLogBytes, maxLogBytes) + extraBytes) * jitterFactor);
    earlyLogBytes =
        (long) (Math.max((double) minLogBytes, maxLogBytes * EARLY_LOG_FRACTION) * jitterFactor);
    startAppliedBytes = applier.getAppliedBytes();
    sampledLogBytes = 0;
    isEarlySnapshotDue = false;
  }
}
