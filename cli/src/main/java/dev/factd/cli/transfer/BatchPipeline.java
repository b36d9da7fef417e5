package dev.factd.cli.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Groups records into batches, and writes a bounded number at once. One thread calls it. */
final class BatchPipeline implements AutoCloseable {
  private static final int MAX_BATCH_RECORD_COUNT = 2000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_PENDING_BATCH_COUNT = 6;

  private final Consumer<List<ImportRecord>> writer;
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_BATCH_COUNT);
  private final Queue<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
  private List<ImportRecord> batch = new ArrayList<>();
  private int batchBytes;

  BatchPipeline(Consumer<List<ImportRecord>> writer) {
    this.writer = writer;
  }

  /** Blocks while the pipeline is full, and throws the failure of an earlier batch. */
  void addRecord(ImportRecord record) {
    batch.add(record);
    batchBytes += record.getEncodedBytes();
    if (batch.size() == MAX_BATCH_RECORD_COUNT || batchBytes >= MAX_BATCH_BYTES) {
      submitBatch();
    }
  }

  /** Returns when every record is written. */
  void flush() {
    submitBatch();
    pendingBatches.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    executor.close();
  }

  private void submitBatch() {
    if (pendingBatches.size() == MAX_PENDING_BATCH_COUNT) {
      pendingBatches.remove().join();
    }
    List<ImportRecord> records = batch;
    pendingBatches.add(CompletableFuture.runAsync(() -> writer.accept(records), executor));
    batch = new ArrayList<>();
    batchBytes = 0;
  }
}
