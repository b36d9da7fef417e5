package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls a snapshot file from the leader, on the thread that calls {@link #fetchFile}. A download
 * that is interrupted, even by a crash, resumes at the end of its file.
 */
public final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int CHUNK_BYTES = 128 << 10;

  /** A sync follows the chunk that completes an interval. */
  private static final long MAX_UNSYNCED_BYTES = 2 * SnapshotFile.SYNC_INTERVAL_BYTES;

  /** Reads a part of a snapshot file on another node. */
  public interface ChunkSource {
    CompletableFuture<ByteBuffer> fetchChunk(int nodeId, long index, long offset, int maxBytes);
  }

  /** Identifies a snapshot file on another node. */
  public record Offer(int nodeId, long index, long fileBytes, int checksum) {}

  private record ChunkRequest(int byteCount, CompletableFuture<ByteBuffer> response) {}

  private final Disk disk;
  private final SnapshotDirectory directory;
  private final ChunkSource source;
  private final LongUnaryOperator throttle;
  private final LongSupplier windowBytes;
  private final Offer offer;

  /**
   * Creates a download that has not started.
   *
   * @param throttle blocks, and returns how many of the requested bytes may be fetched
   * @param windowBytes returns the bytes in flight at which no further chunk is requested
   */
  public SnapshotDownload(
      Disk disk,
      SnapshotDirectory directory,
      ChunkSource source,
      LongUnaryOperator throttle,
      LongSupplier windowBytes,
      Offer offer) {
    this.disk = disk;
    this.directory = directory;
    this.source = source;
    this.throttle = throttle;
    this.windowBytes = windowBytes;
    this.offer = offer;
  }

  /** Returns the complete and intact file, which is not yet the current snapshot, or null. */
  public @Nullable SnapshotFile fetchFile() throws InterruptedException {
    try {
      Path path = directory.prepareDownload(offer.index(), offer.checksum());
      return downloadTo(path) ? verifyOrDelete(path) : null;
    } catch (ExecutionException e) {
      LOG.info("The download of snapshot {} stopped: {}", offer.index(), e.getMessage());
    } catch (IOException e) {
      disk.reportError(e);
    }
    return null;
  }

  private boolean downloadTo(Path path)
      throws IOException, ExecutionException, InterruptedException {
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      long offset = channel.size();
      disk.rewriteRange(path, channel, Math.max(0, offset - MAX_UNSYNCED_BYTES), offset);
      disk.syncData(path, channel);
      long syncedOffset = offset;
      long startOffset = offset;
      long requestedOffset = offset;
      Queue<ChunkRequest> requests = new ArrayDeque<>();
      while (offset < offer.fileBytes()) {
        // The source verifies its snapshot for each chunk that it lacks, so the first goes alone.
        while (requests.isEmpty()
            || (offset > startOffset
                && requestedOffset
                    < Math.min(offer.fileBytes(), offset + windowBytes.getAsLong()))) {
          ChunkRequest request = requestChunk(requestedOffset);
          requests.add(request);
          requestedOffset += request.byteCount();
        }
        ChunkRequest oldest = requests.remove();
        ByteBuffer chunk = oldest.response().get();
        boolean isComplete = chunk.remaining() == oldest.byteCount();
        disk.writeFully(path, channel, chunk, offset);
        if (!isComplete) {
          return false;
        }
        offset += oldest.byteCount();
        if (offset - syncedOffset >= SnapshotFile.SYNC_INTERVAL_BYTES) {
          disk.syncData(path, channel);
          syncedOffset = offset;
        }
      }
      disk.syncData(path, channel);
      return true;
    }
  }

  private ChunkRequest requestChunk(long offset) {
    int byteCount = (int) throttle.applyAsLong(Math.min(CHUNK_BYTES, offer.fileBytes() - offset));
    return new ChunkRequest(
        byteCount, source.fetchChunk(offer.nodeId(), offer.index(), offset, byteCount));
  }

  private @Nullable SnapshotFile verifyOrDelete(Path path) throws IOException {
    try {
      return SnapshotFile.verify(path);
    } catch (DamagedDataException e) {
      LOG.warn("Discarding a snapshot from node {}: {}", offer.nodeId(), e.getMessage());
      Files.delete(path);
      return null;
    }
  }
}
