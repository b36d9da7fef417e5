package dev.factd.sink;

import dev.factd.protocol.NoticeBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A queue of notice batches that can be limited by their serialized size. Thread-safe. */
final class BatchQueue implements AutoCloseable {
  private final Queue<NoticeBatch> batches = new ArrayDeque<>();
  private long queuedBytes;
  private long maxBytes = Long.MAX_VALUE;
  private boolean isClosed;

  synchronized void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
    notifyAll();
  }

  /** Blocks while the queue has {@code maxBytes} or more. A closed queue drops the batch. */
  synchronized void addBatch(NoticeBatch batch) throws InterruptedException {
    while (queuedBytes >= maxBytes && !isClosed) {
      wait();
    }
    if (!isClosed) {
      batches.add(batch);
      queuedBytes += batch.getSerializedSize();
      notifyAll();
    }
  }

  /** Returns null if the queue stays empty for {@code timeout}. */
  synchronized @Nullable NoticeBatch pollBatch(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (batches.isEmpty()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return null;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    NoticeBatch batch = batches.remove();
    queuedBytes -= batch.getSerializedSize();
    notifyAll();
    return batch;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    notifyAll();
  }
}
