package dev.factd.simulation.consensus;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.core.api.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a snapshot in chunks. As in production, the source keeps a superseded file from the first
 * chunk on, and a lost message fails the download.
 */
final class SnapshotDownload {
  private static final int CHUNK_BYTES = 16 << 10;

  /** Does not count the time for which a chunk waits for the bandwidth. */
  private static final long CHUNK_TIMEOUT_NANOS = SECOND;

  private final SimulatedLinks links;
  private final EventLoop loop;
  private final int sourceId;
  private final SnapshotInfo snapshot;
  private final Consumer<@Nullable ByteString> callback;
  private @Nullable ByteString pinnedState;
  private long receivedBytes;
  private long queueDelayNanos;
  private boolean isFinished;

  /** {@code callback} runs once on {@code loop}, with null if the download has failed. */
  SnapshotDownload(
      SimulatedLinks links,
      EventLoop loop,
      int sourceId,
      SnapshotInfo snapshot,
      Consumer<@Nullable ByteString> callback) {
    this.links = links;
    this.loop = loop;
    this.sourceId = sourceId;
    this.snapshot = snapshot;
    this.callback = callback;
  }

  void requestChunk() {
    long offset = receivedBytes;
    links.sendNow(sourceId, source -> sendChunk(source, offset));
    loop.schedule(CHUNK_TIMEOUT_NANOS, () -> checkTimeout(offset));
  }

  private void sendChunk(Replica source, long offset) {
    if (pinnedState == null && source.files.hasSnapshot(snapshot)) {
      pinnedState = source.files.getState();
    }
    long byteCount = pinnedState == null ? 0 : Math.min(CHUNK_BYTES, pinnedState.size() - offset);
    queueDelayNanos =
        source.links.sendBulk(links.ownId, byteCount, _ -> receiveChunk(offset, byteCount));
  }

  private void receiveChunk(long offset, long byteCount) {
    if (isFinished || offset != receivedBytes) {
      return;
    }
    receivedBytes += byteCount;
    if (byteCount == 0) {
      finishDownload(null);
    } else if (receivedBytes == snapshot.fileBytes()) {
      finishDownload(pinnedState);
    } else {
      requestChunk();
    }
  }

  private void checkTimeout(long offset) {
    if (isFinished || offset != receivedBytes) {
      return;
    }
    if (queueDelayNanos == 0) {
      finishDownload(null);
    } else {
      // The receiver's clock may be fast.
      loop.schedule(2 * queueDelayNanos, () -> checkTimeout(offset));
      queueDelayNanos = 0;
    }
  }

  private void finishDownload(@Nullable ByteString state) {
    isFinished = true;
    callback.accept(state);
  }
}
