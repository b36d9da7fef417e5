package dev.factd.consensus.replica;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.raft.TestDisk;
import dev.factd.consensus.rejoin.Membership;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The storage of one process. A snapshot's checksum is the state, which is a single hash. */
final class MemoryStorage implements ReplicaStorage {
  private final NodeProcess process;
  private final TestDisk disk;
  private boolean isWriting;

  MemoryStorage(NodeProcess process, TestDisk disk) {
    this.process = process;
    this.disk = disk;
  }

  private void queueWrite(Runnable write) {
    disk.pendingWrites.add(write);
    continueWriting();
  }

  private void continueWriting() {
    if (!isWriting && !disk.pendingWrites.isEmpty()) {
      isWriting = true;
      process.runAfterDiskDelay(
          () -> {
            disk.completeWrites(process.group.random.nextInt(1, 40));
            isWriting = false;
            continueWriting();
          });
    }
  }

  @Override
  public void saveTerm(long term, int votedFor) {
    queueWrite(
        () -> {
          disk.term = term;
          disk.votedFor = votedFor;
        });
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    entries.forEach(entry -> queueWrite(() -> disk.appendEntry(entry)));
  }

  @Override
  public void truncateSuffix(long lastKeptIndex) {
    queueWrite(() -> disk.entries.tailMap(lastKeptIndex, false).clear());
  }

  @Override
  public void truncatePrefix(long firstKeptIndex) {
    queueWrite(() -> disk.entries.headMap(firstKeptIndex).clear());
  }

  @Override
  public void resetLog(LogPosition position) {
    queueWrite(disk.entries::clear);
  }

  @Override
  public void syncWrites(Runnable callback) {
    queueWrite(() -> process.execute(callback));
  }

  @Override
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    process.runAfterDiskDelay(
        () -> {
          List<Entry> entries = disk.readEntries(firstIndex, lastIndex, maxBytes);
          process.runAfterDiskDelay(() -> callback.accept(entries));
        });
  }

  @Override
  public void saveOrphanedCopy(LogPosition lastEntry) {}

  @Override
  public void saveSnapshot(
      LogPosition position,
      Membership membership,
      StateMachine.Snapshot state,
      Consumer<SnapshotInfo> callback,
      Runnable onAbandoned) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (state) {
      state.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long stateHash = ByteBuffer.wrap(output.toByteArray()).getLong();
    SnapshotInfo snapshot = new SnapshotInfo(position, membership, Long.BYTES, stateHash);
    runAfterWrites(() -> publishSnapshot(snapshot, () -> callback.accept(snapshot)));
  }

  @Override
  public void downloadSnapshot(int nodeId, SnapshotInfo snapshot, Consumer<Boolean> callback) {
    boolean isAvailable = snapshot.equals(process.group.getProcess(nodeId).disk.snapshot);
    runAfterWrites(
        () -> {
          if (isAvailable) {
            publishSnapshot(snapshot, () -> callback.accept(true));
          } else {
            callback.accept(false);
          }
        });
  }

  private void runAfterWrites(Runnable task) {
    syncWrites(() -> process.runAfterSnapshotDelay(task));
  }

  private void publishSnapshot(SnapshotInfo snapshot, Runnable callback) {
    disk.snapshot = snapshot;
    process.runAfterDiskDelay(callback);
  }

  @Override
  public void loadSnapshot(
      StateMachine stateMachine, Executor releaser, Consumer<Runnable> callback) {
    byte[] state = ByteBuffer.allocate(Long.BYTES).putLong(disk.snapshot.checksum()).array();
    try {
      Runnable installer = stateMachine.readSnapshot(new ByteArrayInputStream(state), releaser);
      process.isLoadingSnapshot = true;
      process.runAfterSnapshotDelay(
          () -> {
            process.isLoadingSnapshot = false;
            callback.accept(installer);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getStateBytes() {
    return 0;
  }

  @Override
  public void close(boolean shouldDeleteFiles) {}
}
