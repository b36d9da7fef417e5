package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.SnapshotAbandonedException;
import dev.factd.consensus.SnapshotPreloader;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.replica.ReplicaStorage;
import dev.factd.core.api.EventLoop;
import dev.factd.core.table.WorkCounter;
import dev.factd.simulation.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose writes become durable only at the end of a sync. A crash keeps a random prefix of
 * the others, which may end within one append: the production log's checksums turn a torn write
 * into that.
 */
final class SimulatedStorage implements ReplicaStorage {
  private final Scheduler scheduler;
  private final ReplicaFiles files;
  private final SimulatedDrive drive;
  private final EventLoop loop;
  private final SimulatedLinks links;
  private final ArrayDeque<Runnable> unsyncedWrites = new ArrayDeque<>();
  // The callbacks of the running sync, followed by those that share the next one.
  private final List<Runnable> syncCallbacks = new ArrayList<>();
  private boolean isClosed;
  private @Nullable SnapshotPreloader preloader;

  SimulatedStorage(
      Scheduler scheduler,
      ReplicaFiles files,
      SimulatedDrive drive,
      EventLoop loop,
      SimulatedLinks links) {
    this.scheduler = scheduler;
    this.drive = drive;
    this.files = files;
    this.loop = loop;
    this.links = links;
  }

  /** {@code decoder} reads the snapshot that is stored now. */
  void setPreloader(@Nullable SnapshotPreloader decoder) {
    preloader = decoder;
  }

  /** Ends all changes of the files, as a power loss does. */
  void loseUnsyncedWrites() {
    if (!isClosed) {
      persistWrites(scheduler.getRandom().nextInt(unsyncedWrites.size() + 1));
      isClosed = true;
    }
  }

  @Override
  public void saveTerm(long term, int votedFor) {
    unsyncedWrites.add(() -> files.saveTerm(term, votedFor));
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    entries.forEach(entry -> unsyncedWrites.add(() -> files.appendEntry(entry)));
  }

  @Override
  public void truncateSuffix(long lastKeptIndex) {
    unsyncedWrites.add(() -> files.truncateSuffix(lastKeptIndex));
  }

  @Override
  public void truncatePrefix(long firstKeptIndex) {
    unsyncedWrites.add(() -> files.truncatePrefix(firstKeptIndex));
  }

  @Override
  public void resetLog(LogPosition position) {
    unsyncedWrites.add(() -> files.resetLog(position));
  }

  @Override
  public void syncWrites(Runnable callback) {
    syncCallbacks.add(callback);
    if (syncCallbacks.size() == 1) {
      startSync();
    }
  }

  private void startSync() {
    int writeCount = unsyncedWrites.size();
    int callbackCount = syncCallbacks.size();
    drive.submitOperation(() -> finishSync(writeCount, callbackCount));
  }

  private void finishSync(int writeCount, int callbackCount) {
    if (isClosed) {
      return;
    }
    persistWrites(writeCount);
    List<Runnable> callbacks = syncCallbacks.subList(0, callbackCount);
    callbacks.forEach(loop::execute);
    callbacks.clear();
    if (!syncCallbacks.isEmpty()) {
      startSync();
    }
  }

  private void persistWrites(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      unsyncedWrites.remove().run();
    }
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    List<Entry> entries = files.readEntries(firstIndex, lastIndex, maxBytes);
    drive.submitOperation(() -> loop.execute(() -> callback.accept(entries)));
  }

  // No simulated operator reads the copy.
  @Override
  public void saveOrphanedCopy(LogPosition lastEntry) {}

  @Override
  public void saveSnapshot(
      LogPosition position,
      Membership membership,
      StateMachine.Snapshot capture,
      Consumer<SnapshotInfo> callback,
      Runnable onAbandoned) {
    loop.schedule(
        scheduler.drawLogUniform(100 * MICROSECOND, 300 * MILLISECOND),
        () -> {
          ByteString state;
          try {
            state = Snapshots.writeSnapshot(capture);
          } catch (UncheckedIOException error) {
            if (!(error.getCause() instanceof SnapshotAbandonedException)) {
              throw error;
            }
            onAbandoned.run();
            return;
          }
          SnapshotInfo snapshot =
              new SnapshotInfo(position, membership, state.size(), state.hashCode());
          storeSnapshot(snapshot, state, () -> callback.accept(snapshot));
        });
  }

  @Override
  public void downloadSnapshot(int nodeId, SnapshotInfo snapshot, Consumer<Boolean> callback) {
    preloader = null;
    new SnapshotDownload(
            links,
            loop,
            nodeId,
            snapshot,
            state -> {
              if (state == null) {
                callback.accept(false);
              } else {
                storeSnapshot(snapshot, state, () -> callback.accept(true));
              }
            })
        .requestChunk();
  }

  private void storeSnapshot(SnapshotInfo snapshot, ByteString state, Runnable callback) {
    drive.submitOperation(
        () -> {
          if (!isClosed) {
            files.saveSnapshot(snapshot, state);
            loop.execute(callback);
          }
        });
  }

  @Override
  public void loadSnapshot(
      StateMachine stateMachine, Executor releaser, Consumer<Runnable> callback) {
    // A real node does this on a disk thread.
    WorkCounter.measureSteps(() -> readSnapshot(stateMachine, releaser, callback));
  }

  private void readSnapshot(
      StateMachine stateMachine, Executor releaser, Consumer<Runnable> callback) {
    List<Runnable> releases = new ArrayList<>();
    try {
      Runnable installer =
          preloader != null
              ? preloadSnapshot(preloader, stateMachine)
              : stateMachine.readSnapshot(files.getState().newInput(), releases::add);
      preloader = null;
      releases.forEach(releaser::execute);
      // A replica that has released its state has none for as long as a load may take.
      long delayNanos =
          releases.isEmpty() ? 0 : scheduler.drawLogUniform(10 * MILLISECOND, 300 * MILLISECOND);
      loop.schedule(delayNanos, () -> callback.accept(installer));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Like the reading of a snapshot, its idle steps take no virtual time. */
  private Runnable preloadSnapshot(SnapshotPreloader decoder, StateMachine stateMachine)
      throws IOException {
    SnapshotPreloader.DecodedState state = decoder.decodeSnapshot(files.getState().newInput());
    while (state.runIdleStep()) {}
    return () -> state.installInto(stateMachine);
  }

  /**
   * Returns 0, so that snapshots stay frequent, unless a download takes more than a second. That
   * needs the longer log of production, or each download ends before the start of the log.
   */
  @Override
  public long getStateBytes() {
    long stateBytes = files.getState().size();
    return stateBytes > links.getBytesPerSecond() ? stateBytes : 0;
  }

  // Replica has already released the files, because a successor may open them at once.
  @Override
  public void close(boolean shouldDeleteFiles) {}
}
