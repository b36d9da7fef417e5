package dev.factd.raft;

import com.google.common.collect.Lists;
import dev.factd.consensus.raft.Entry;
import dev.factd.raft.storage.SegmentLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of one replica's log and term file in order, on a shared pool. Entries that
 * arrive during a sync share the next write and sync. Thread-safe.
 */
final class WriteQueue {
  /** Runs {@code change}, which returns whether it succeeded, after appending {@code entries}. */
  private record Step(List<Entry> entries, BooleanSupplier change) {}

  private final SegmentLog log;
  private final ThreadPoolExecutor pool;
  private final Consumer<Throwable> errorHandler;
  private final Runnable drainTask = this::drainQueue;

  // Guarded by this. The entries follow the steps.
  private List<Step> steps = new ArrayList<>();
  private List<Entry> entries = new ArrayList<>();
  private List<Runnable> completions = new ArrayList<>();
  private boolean isDraining;
  private @Nullable CompletableFuture<Void> closure;

  WriteQueue(SegmentLog log, ThreadPoolExecutor pool, Consumer<Throwable> errorHandler) {
    this.log = log;
    this.pool = pool;
    this.errorHandler = errorHandler;
  }

  synchronized void addEntries(List<Entry> newEntries) {
    entries.addAll(newEntries);
  }

  synchronized void addChange(BooleanSupplier change) {
    steps.add(new Step(entries, change));
    entries = new ArrayList<>();
  }

  /** Runs {@code completion} on a disk thread once all earlier changes are durable. */
  void requestSync(Runnable completion) {
    synchronized (this) {
      completions.add(completion);
      if (isDraining || closure != null) {
        return;
      }
      isDraining = true;
    }
    pool.execute(drainTask);
  }

  /** Drops the changes that have not started. The result completes when none is running. */
  synchronized CompletableFuture<Void> close() {
    if (closure == null) {
      closure = isDraining ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
    }
    return closure;
  }

  private void drainQueue() {
    do {
      boolean isWritten = false;
      try {
        isWritten = writeBatch();
      } catch (RuntimeException | Error e) {
        errorHandler.accept(e);
      }
      if (!continueDraining(isWritten)) {
        return;
      }
      // Staying on the thread saves a wake-up, but other logs must get their turn.
    } while (pool.getQueue().isEmpty());
    pool.execute(drainTask);
  }

  private synchronized boolean continueDraining(boolean isWritten) {
    if (!isWritten || closure != null) {
      close().complete(null);
    }
    isDraining = closure == null && !completions.isEmpty();
    return isDraining;
  }

  private boolean writeBatch() {
    List<Step> batch;
    List<Runnable> batchCompletions;
    synchronized (this) {
      addChange(() -> true);
      batch = steps;
      batchCompletions = completions;
      steps = new ArrayList<>();
      completions = new ArrayList<>();
    }
    for (Step step : batch) {
      if (!(appendEntries(step.entries()) && step.change().getAsBoolean())) {
        return false;
      }
    }
    batchCompletions.forEach(Runnable::run);
    return true;
  }

  private boolean appendEntries(List<Entry> batch) {
    return batch.isEmpty() || log.appendEntries(Lists.transform(batch, StoredEntries::encodeEntry));
  }
}
