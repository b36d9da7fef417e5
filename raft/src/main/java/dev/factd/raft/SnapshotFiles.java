package dev.factd.raft;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.replica.ReplicaStorage;
import dev.factd.raft.storage.Disk;
import dev.factd.raft.storage.SnapshotDirectory;
import dev.factd.raft.storage.SnapshotDownload;
import dev.factd.raft.storage.SnapshotFile;
import dev.factd.raft.storage.StoredMembers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.output.ProxyOutputStream;

/**
 * The blocking operations on the snapshots of one replica. Each runs in a task of {@link
 * FileTasks}.
 */
final class SnapshotFiles {
  /** A superseded file is kept for a transfer that has requested a chunk within this time. */
  private static final long PIN_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A snapshot that retains this part of the heap is written at the speed of the page cache. */
  private static final int URGENT_HEAP_DIVISOR = 64;

  private final int groupId;
  private final HostContext context;
  private final Disk disk;
  private final SnapshotDirectory directory;
  private final FileTasks tasks;

  /** Guarded by this. */
  private final Map<SnapshotFile, Long> lastRequestNanosByFile = new HashMap<>();

  SnapshotFiles(
      int groupId, HostContext context, Disk disk, SnapshotDirectory directory, FileTasks tasks) {
    this.groupId = groupId;
    this.context = context;
    this.disk = disk;
    this.directory = directory;
    this.tasks = tasks;
  }

  SnapshotInfo saveSnapshot(
      LogPosition position, Membership membership, StateMachine.Snapshot state) throws IOException {
    unpinIdleFiles();
    directory.saveSnapshot(
        StoredMembers.encodeSnapshotMeta(position, membership),
        new SnapshotFile.StateWriter() {
          @Override
          public void writeTo(OutputStream output) throws IOException {
            state.writeTo(
                new ProxyOutputStream(output) {
                  @Override
                  protected void beforeWrite(int byteCount) {
                    tasks.checkIsNotCancelled();
                  }
                });
          }

          @Override
          public boolean isUrgent() {
            return state.getRetainedBytes() > context.settings.heapBytes() / URGENT_HEAP_DIVISOR;
          }
        });
    return StoredEntries.describeSnapshot(requireNonNull(directory.getCurrent()));
  }

  /** See {@link ReplicaStorage#loadSnapshot}. */
  Runnable readSnapshot(StateMachine stateMachine, Executor releaser) throws IOException {
    Executor loopReleaser = task -> tasks.runOnLoop(() -> releaser.execute(task));
    try (InputStream input = requireNonNull(directory.getCurrent()).openState()) {
      return stateMachine.readSnapshot(
          input, task -> tasks.waitFor(CompletableFuture.runAsync(task, loopReleaser)));
    }
  }

  /** Returns whether {@code snapshot} has become the current one. */
  boolean downloadSnapshot(int nodeId, SnapshotInfo snapshot)
      throws IOException, InterruptedException {
    unpinIdleFiles();
    var offer =
        new SnapshotDownload.Offer(
            nodeId, snapshot.position().index(), snapshot.fileBytes(), (int) snapshot.checksum());
    SnapshotDownload download =
        new SnapshotDownload(
            disk,
            directory,
            (sourceId, index, offset, maxBytes) ->
                context.chunks.fetchChunk(groupId, sourceId, index, offset, maxBytes),
            this::acquireDownloadBytes,
            context::getDownloadWindowBytes,
            offer);
    context.downloadCount.incrementAndGet();
    try {
      SnapshotFile file = download.fetchFile();
      if (file != null) {
        directory.publishSnapshot(file);
      }
      return file != null;
    } finally {
      context.downloadCount.decrementAndGet();
    }
  }

  /**
   * Answers {@code request}, and returns whether it has shown that the current snapshot is damaged.
   */
  boolean sendChunk(int nodeId, ChunkMessage.Request request) throws IOException {
    pinFile(request.snapshotIndex());
    ByteBuffer chunk =
        directory.readChunk(request.snapshotIndex(), request.offset(), request.maxBytes());
    context.chunks.sendChunk(groupId, nodeId, request, chunk);
    // A download that gets no bytes resumes at the same offset.
    return (request.offset() == 0 || chunk == null || !chunk.hasRemaining())
        && directory.isCurrentDamaged();
  }

  private long acquireDownloadBytes(long maxBytes) {
    int byteCount = (int) Math.min(maxBytes, context.settings.snapshotBytesPerSecond() / 20);
    context.downloadLimiter.acquire(byteCount);
    tasks.checkIsNotCancelled();
    return byteCount;
  }

  private synchronized void pinFile(long index) {
    long nowNanos = System.nanoTime();
    SnapshotFile current = directory.getCurrent();
    if (current != null
        && current.getIndex() == index
        && lastRequestNanosByFile.put(current, nowNanos) == null) {
      directory.pinFile(current);
    }
    lastRequestNanosByFile.replaceAll((file, nanos) -> file.getIndex() == index ? nowNanos : nanos);
  }

  private synchronized void unpinIdleFiles() {
    Map.copyOf(lastRequestNanosByFile)
        .forEach(
            (file, requestNanos) -> {
              if (System.nanoTime() - requestNanos > PIN_NANOS) {
                lastRequestNanosByFile.remove(file);
                directory.unpinFile(file);
              }
            });
  }
}
