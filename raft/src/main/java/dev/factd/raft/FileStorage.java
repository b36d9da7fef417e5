package dev.factd.raft;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.SnapshotAbandonedException;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.StoredState;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.replica.ReplicaStorage;
import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.SnapshotFile;
import dev.factd.raft.storage.SupersededFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the file operations of one replica from its loop to the node's {@link DiskThreads}. */
final class FileStorage implements ReplicaStorage {
  private static final Logger LOG = LoggerFactory.getLogger(FileStorage.class);

  private record OpenFiles(GroupStorage storage, WriteQueue writes, SnapshotFiles snapshots) {}

  /** Completes when the files have been closed, and deleted if that was requested. */
  final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final int groupId;
  private final HostContext context;
  private final CompletableFuture<?> predecessor;
  private final Consumer<Throwable> errorHandler;
  private final Disk disk;
  private final FileTasks tasks;

  /** A capture that no task has taken yet. */
  private final AtomicReference<StateMachine.@Nullable Snapshot> waitingCapture =
      new AtomicReference<>();

  /** A preloaded snapshot that has been neither installed nor discarded. */
  private final AtomicReference<SnapshotPreloads.@Nullable Result> preloaded =
      new AtomicReference<>();

  private volatile @Nullable OpenFiles files;

  /** {@code predecessor} completes when the group's previous replica has released the files. */
  FileStorage(
      int groupId,
      HostContext context,
      Executor loop,
      CompletableFuture<?> predecessor,
      CompletableFuture<Optional<SnapshotPreloads.Result>> preload,
      Consumer<Throwable> errorHandler) {
    this.groupId = groupId;
    this.context = context;
    this.predecessor =
        CompletableFuture.allOf(
            predecessor, preload.thenAccept(result -> result.ifPresent(preloaded::set)));
    this.errorHandler = errorHandler;
    disk = new Disk(context.settings.isDiskFull(), errorHandler);
    tasks = new FileTasks(loop, errorHandler);
  }

  /** Calls back with the stored state and {@link GroupStorage#hasDamagedCopy}. */
  void openFiles(boolean isReplaceable, BiConsumer<StoredState, Boolean> callback) {
    FileTasks.Task opening =
        () -> {
          GroupStorage storage =
              GroupStorage.open(
                  disk,
                  context.dataDirectory,
                  groupId,
                  context.settings.getSegmentBytes(),
                  isReplaceable);
          files =
              new OpenFiles(
                  storage,
                  new WriteQueue(storage.log(), context.threads.getWriters(groupId), errorHandler),
                  new SnapshotFiles(groupId, context, disk, storage.snapshots(), tasks));
          SnapshotPreloads.Result result = preloaded.get();
          if (result != null && !result.file().equals(storage.snapshots().getCurrent())) {
            discardPreloadedSnapshot();
          }
          StoredState state = StoredEntries.recoverState(storage);
          return () -> callback.accept(state, storage.hasDamagedCopy());
        };
    var _ = predecessor.thenRun(() -> tasks.submitTask(context.threads.background, opening));
  }

  /** Any thread may call it. {@code damageHandler} runs on the loop if the snapshot is damaged. */
  void sendChunk(int nodeId, ChunkMessage.Request request, Runnable damageHandler) {
    OpenFiles open = files;
    if (open == null) {
      context.chunks.sendChunk(groupId, nodeId, request, null);
    } else {
      tasks.submitTask(
          context.threads.readers,
          () -> open.snapshots.sendChunk(nodeId, request) ? damageHandler : () -> {});
    }
  }

  /** Any thread may call it. */
  long getSyncWaitNanos() {
    return disk.getLogSyncWaitNanos();
  }

  @Override
  public void saveTerm(long term, int votedFor) {
    queueChange(storage -> storage.terms().saveVote(term, votedFor));
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    getFiles().writes.addEntries(entries);
  }

  @Override
  public void truncateSuffix(long lastKeptIndex) {
    queueChange(storage -> storage.log().truncateSuffix(lastKeptIndex));
  }

  @Override
  public void truncatePrefix(long firstKeptIndex) {
    queueChange(storage -> storage.log().truncatePrefix(firstKeptIndex));
    // An idle replica requests no sync.
    getFiles().writes.requestSync(() -> {});
  }

  @Override
  public void resetLog(LogPosition position) {
    queueChange(storage -> storage.log().reset(position.index() + 1));
  }

  @Override
  public void syncWrites(Runnable callback) {
    getFiles().writes.requestSync(() -> tasks.runOnLoop(callback));
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    tasks.submitTask(
        context.threads.readers,
        () -> {
          List<Entry> entries =
              StoredEntries.readEntries(getFiles().storage.log(), firstIndex, lastIndex, maxBytes);
          return () -> callback.accept(entries);
        });
  }

  @Override
  public void saveOrphanedCopy(LogPosition lastEntry) {
    queueChange(
        storage -> {
          try {
            new SupersededFiles(context.dataDirectory, groupId, storage.snapshots())
                .saveCopy(lastEntry);
            return true;
          } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the log to orphaned/ before a recovery", e);
          }
        });
  }

  @Override
  public void saveSnapshot(
      LogPosition position,
      Membership membership,
      StateMachine.Snapshot state,
      Consumer<SnapshotInfo> callback,
      Runnable onAbandoned) {
    context.savingReplicaCount.incrementAndGet();
    waitingCapture.set(state);
    submitAfterWrites(
        context.threads.background,
        () -> {
          try (StateMachine.Snapshot capture = requireNonNull(waitingCapture.getAndSet(null))) {
            SnapshotInfo snapshot =
                getFiles().snapshots.saveSnapshot(position, membership, capture);
            return () -> callback.accept(snapshot);
          } catch (SnapshotAbandonedException e) {
            LOG.warn("Group {} repeats a snapshot: {}", groupId, e.getMessage());
            return onAbandoned;
          } finally {
            context.savingReplicaCount.decrementAndGet();
          }
        });
  }

  @Override
  public void downloadSnapshot(int nodeId, SnapshotInfo snapshot, Consumer<Boolean> callback) {
    submitAfterWrites(
        context.threads.getDownloaders(groupId),
        () -> {
          boolean isDownloaded = getFiles().snapshots.downloadSnapshot(nodeId, snapshot);
          return () -> callback.accept(isDownloaded);
        });
  }

  @Override
  public void loadSnapshot(
      StateMachine stateMachine, Executor releaser, Consumer<Runnable> callback) {
    // A replica loads its stored snapshot before it saves or downloads another.
    SnapshotPreloads.Result result = preloaded.getAndSet(null);
    if (result != null) {
      tasks.runOnLoop(() -> callback.accept(() -> result.state().installInto(stateMachine)));
      return;
    }
    tasks.submitTask(
        context.threads.background,
        () -> {
          Runnable installation = getFiles().snapshots.readSnapshot(stateMachine, releaser);
          return () -> callback.accept(installation);
        });
  }

  private void discardPreloadedSnapshot() {
    SnapshotPreloads.Result result = preloaded.getAndSet(null);
    if (result != null) {
      result.state().discard();
    }
  }

  @Override
  public boolean isAnyReplicaSaving() {
    return context.savingReplicaCount.get() > 0;
  }

  @Override
  public long getStateBytes() {
    SnapshotFile file = getFiles().storage.snapshots().getCurrent();
    return file == null ? 0 : file.rawBytes();
  }

  @Override
  public void close(boolean shouldDeleteFiles) {
    tasks.cancelTasks();
    context.chunks.failCallsOfGroup(groupId);
    var _ =
        predecessor.thenRunAsync(() -> releaseFiles(shouldDeleteFiles), context.threads.background);
  }

  private void releaseFiles(boolean shouldDeleteFiles) {
    try {
      tasks.waitForRunningTasks();
      discardPreloadedSnapshot();
      StateMachine.Snapshot capture = waitingCapture.getAndSet(null);
      if (capture != null) {
        context.savingReplicaCount.decrementAndGet();
        capture.close();
      }
      OpenFiles open = files;
      if (open != null) {
        open.writes.close().join();
        open.storage.log().shutdown();
      }
      if (shouldDeleteFiles) {
        GroupStorage.delete(context.dataDirectory, groupId);
      }
    } catch (IOException | RuntimeException e) {
      context.fatalErrorHandler.accept(e);
    } finally {
      termination.complete(null);
    }
  }

  /**
   * A new snapshot must follow the term that it has, and any copy of the files that it replaces.
   */
  private void submitAfterWrites(Executor pool, FileTasks.Task task) {
    getFiles().writes.requestSync(() -> tasks.submitTask(pool, task));
  }

  /** {@code change} returns whether it has succeeded. */
  private void queueChange(Predicate<GroupStorage> change) {
    OpenFiles open = getFiles();
    open.writes.addChange(() -> change.test(open.storage));
  }

  private OpenFiles getFiles() {
    return requireNonNull(files);
  }
}
