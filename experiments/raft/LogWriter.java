package dev.factd.raft.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The product's log with a disk thread that writes all queued entries with one fdatasync. Any
 * thread may append.
 */
final class LogWriter {
  static final Disk DISK =
      new Disk(
          () -> false,
          error -> {
            throw new IllegalStateException(error);
          });

  @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
  private record Request(byte[] payload, CompletableFuture<Void> completion) {}

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final SegmentLog log;
  private final Runnable syncListener;
  private final Thread diskThread;

  /** {@code syncListener} runs on the disk thread after each sync, and may lengthen it. */
  LogWriter(Path directory, Runnable syncListener) throws IOException {
    log = new SegmentLog(DISK, Files.createDirectories(directory), 32 << 20);
    this.syncListener = syncListener;
    diskThread = Thread.ofPlatform().daemon().start(this::writeBatches);
  }

  /** Returns when {@code payload} is durable. */
  void appendEntry(byte[] payload) {
    Request request = new Request(payload, new CompletableFuture<>());
    requests.add(request);
    request.completion.join();
  }

  /** Call it when no append is in progress. */
  void close() throws InterruptedException {
    diskThread.interrupt();
    diskThread.join();
    log.shutdown();
  }

  private void writeBatches() {
    try {
      while (true) {
        List<Request> batch = new ArrayList<>(List.of(requests.take()));
        requests.drainTo(batch);
        List<LogRecord> entries = new ArrayList<>();
        for (Request request : batch) {
          long index = log.getLastLogIndex() + entries.size() + 1;
          entries.add(new LogRecord(index, 1, LogRecord.DATA, ByteBuffer.wrap(request.payload)));
        }
        log.appendEntries(entries);
        syncListener.run();
        batch.forEach(request -> request.completion.complete(null));
      }
    } catch (InterruptedException _) {
      // The writer is closed.
    }
  }
}
