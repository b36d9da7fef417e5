package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls a snapshot file from the leader, on the thread that calls {@link #join}. A download that is
 * interrupted, even by a crash, resumes at the end of its file.
 */
public final class SnapshotDownload extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int CHUNK_BYTES = 512 << 10;
  private static final long MAX_UNSYNCED_BYTES = SnapshotFile.SYNC_INTERVAL_BYTES + CHUNK_BYTES;
  private static final int THROTTLE_POLL_MILLIS = 5;

  /** Reads a part of a snapshot file on another node. */
  public interface ChunkSource {
    CompletableFuture<ByteBuffer> fetchChunk(int nodeId, long index, long offset, int maxBytes);
  }

  private final Disk disk;
  private final SnapshotDirectory directory;
  private final ChunkSource source;
  private final SnapshotThrottle throttle;
  private final int sourceNodeId;
  private final long index;
  private final long fileBytes;
  private final int checksum;
  private volatile boolean isCancelled;
  private @Nullable SnapshotReader reader;

  SnapshotDownload(
      Disk disk,
      SnapshotDirectory directory,
      ChunkSource source,
      SnapshotThrottle throttle,
      String uri) {
    this.disk = disk;
    this.directory = directory;
    this.source = source;
    this.throttle = throttle;
    String[] parts = URI.create(uri).getSchemeSpecificPart().split("/", -1);
    sourceNodeId = Integer.parseInt(parts[0]);
    index = Long.parseLong(parts[1]);
    fileBytes = Long.parseLong(parts[2]);
    checksum = Integer.parseInt(parts[3]);
  }

  static String formatUri(int nodeId, SnapshotFile file) {
    return String.format(
        Locale.ROOT,
        "snapshot:%d/%d/%d/%d",
        nodeId,
        file.getIndex(),
        file.fileBytes(),
        file.checksum());
  }

  @Override
  public void start() {}

  @Override
  public void join() throws InterruptedException {
    try {
      Path path = directory.prepareDownload(index, checksum);
      if (downloadTo(path)) {
        publishIfIntact(path);
      }
    } catch (ExecutionException e) {
      LOG.info("The download of snapshot {} stopped: {}", index, e.getMessage());
    } catch (IOException e) {
      disk.reportError(e);
    }
    if (reader == null) {
      setError(RaftError.EAGAIN, "The download of snapshot %d is incomplete", index);
    }
  }

  private boolean downloadTo(Path path)
      throws IOException, ExecutionException, InterruptedException {
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      long offset = channel.size();
      disk.rewriteRange(path, channel, Math.max(0, offset - MAX_UNSYNCED_BYTES), offset);
      disk.syncData(path, channel);
      long syncedOffset = offset;
      while (offset < fileBytes && !isCancelled) {
        int allowedBytes = (int) throttle.throttledByThroughput(CHUNK_BYTES);
        if (allowedBytes == 0) {
          Thread.sleep(THROTTLE_POLL_MILLIS);
          continue;
        }
        ByteBuffer chunk = source.fetchChunk(sourceNodeId, index, offset, allowedBytes).get();
        if (!chunk.hasRemaining()) {
          return false;
        }
        disk.writeFully(path, channel, chunk, offset);
        offset = channel.size();
        if (offset - syncedOffset >= SnapshotFile.SYNC_INTERVAL_BYTES) {
          disk.syncData(path, channel);
          syncedOffset = offset;
        }
      }
      disk.syncData(path, channel);
      return !isCancelled;
    }
  }

  private void publishIfIntact(Path path) throws IOException {
    try {
      directory.publishSnapshot(SnapshotFile.verify(path));
      reader = SnapshotFileReader.openCurrent(directory, sourceNodeId);
    } catch (DamagedDataException e) {
      LOG.warn("Discarding a snapshot from node {}: {}", sourceNodeId, e.getMessage());
      Files.delete(path);
    }
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  @Override
  public void close() {
    cancel();
  }
}
