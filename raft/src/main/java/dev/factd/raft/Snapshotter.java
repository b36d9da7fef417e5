package dev.factd.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import dev.factd.consensus.StateMachine;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.rpc.Peers;
import dev.factd.raft.storage.SnapshotDirectory;
import dev.factd.raft.storage.SnapshotFile;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when to take a snapshot, and saves and loads it. Runs on the FSMCaller thread unless a
 * method says otherwise.
 */
final class Snapshotter {
  /** Each threshold is raised by a random fraction up to this, so that replicas differ. */
  private static final double MAX_JITTER = 0.5;

  /** The size of the log, relative to the state, above which an early snapshot is taken. */
  private static final double EARLY_LOG_FRACTION = 0.25;

  /**
   * An early snapshot needs a compaction interval that added less than this fraction of the log:
   * either a burst of writes has ended, or the last snapshot is 16 intervals old.
   */
  private static final double MAX_EARLY_GROWTH_FRACTION = 1.0 / 16;

  private final NodeContext context;
  private final StateMachine stateMachine;
  private final SnapshotDirectory directory;
  private final Delivery delivery;
  private final GroupThread thread;

  private final AtomicLong logBytes = new AtomicLong();
  private final AtomicBoolean isSaving = new AtomicBoolean();
  private volatile double thresholdFactor;
  private volatile boolean isRequested;

  // Owned by the group thread.
  private long sampledLogBytes;
  private boolean isEarlySnapshotDue;

  Snapshotter(
      NodeContext context,
      StateMachine stateMachine,
      SnapshotDirectory directory,
      Delivery delivery,
      GroupThread thread) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.directory = directory;
    this.delivery = delivery;
    this.thread = thread;
    startInterval();
  }

  void addLogBytes(int bytes) {
    logBytes.addAndGet(bytes);
  }

  /**
   * Makes the next applied entry cause a snapshot. Returns false if one is already requested or
   * being saved. Runs on the group thread.
   */
  boolean requestSnapshot() {
    if (isRequested || isSaving.get()) {
      return false;
    }
    isRequested = true;
    return true;
  }

  void saveIfDue(RaftNode node) {
    if ((isRequested || isLogLargerThan(1)) && isSaving.compareAndSet(false, true)) {
      node.snapshotSync(_ -> isSaving.set(false));
    }
  }

  /** Runs on the group thread, once in each compaction interval. */
  void sampleLogGrowth() {
    long bytes = logBytes.get();
    isEarlySnapshotDue =
        isLogLargerThan(EARLY_LOG_FRACTION)
            && Math.abs(bytes - sampledLogBytes) < bytes * MAX_EARLY_GROWTH_FRACTION;
    sampledLogBytes = bytes;
  }

  /** Trades CPU time for disk space while the log grows slowly. Runs on the group thread. */
  void saveEarlyIfDue(RaftNode node) {
    Semaphore permit = context.earlySnapshotPermit();
    // A regular snapshot may have started since the sample.
    if (!isEarlySnapshotDue || !isLogLargerThan(EARLY_LOG_FRACTION) || !permit.tryAcquire()) {
      return;
    }
    isEarlySnapshotDue = false;
    if (isSaving.compareAndSet(false, true)) {
      node.snapshot(
          _ -> {
            isSaving.set(false);
            permit.release();
          });
    } else {
      permit.release();
    }
  }

  private boolean isLogLargerThan(double stateFraction) {
    SnapshotFile last = directory.getCurrent();
    double relativeBytes = last == null ? 0 : last.rawBytes() * stateFraction;
    return logBytes.get()
        > Math.max((double) context.settings().minimumSnapshotLogBytes(), relativeBytes)
            * thresholdFactor;
  }

  /** Captures the state after the entries handed over so far, and writes it in the background. */
  void saveSnapshot(SnapshotMeta meta, Closure done) {
    startInterval();
    CompletableFuture<StateMachine.Snapshot> capture = new CompletableFuture<>();
    delivery.execute(
        () -> {
          StateMachine.Snapshot state = stateMachine.captureSnapshot();
          if (!capture.complete(state)) {
            state.close();
          }
        });
    context.backgroundThreads().execute(() -> done.run(writeCapture(meta, capture)));
  }

  private Status writeCapture(SnapshotMeta meta, CompletableFuture<StateMachine.Snapshot> capture) {
    try (StateMachine.Snapshot state = waitForExecutor(capture)) {
      directory.saveSnapshot(
          Peers.convertMeta(meta, dev.factd.raft.stored.SnapshotMeta.parser()),
          output -> state.writeTo(new StoppableOutput(output)));
      return Status.OK();
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException | Error e) {
      thread.fail(e);
      return new Status(RaftError.ECANCELED, "The snapshot was not written");
    }
  }

  /** Throws CancellationException if the replica stops first. */
  private <T> T waitForExecutor(CompletableFuture<T> result)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return result.get(Delivery.STOP_POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (thread.isStopped()) {
          result.cancel(false);
        }
      }
    }
  }

  /** Decodes {@code file} and hands it to the executor. Returns whether that succeeded. */
  boolean loadSnapshot(SnapshotFile file) {
    if (thread.isStopped()) {
      return false;
    }
    try (InputStream input = file.openState()) {
      delivery.execute(stateMachine.readSnapshot(input, this::runAndWait));
      startInterval();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      thread.fail(new IOException("cannot load " + file.path() + ": " + e, e));
      return false;
    }
  }

  private void runAndWait(Runnable task) {
    try {
      waitForExecutor(CompletableFuture.runAsync(task, delivery::execute));
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("cannot release the state that the snapshot replaces", e);
    }
  }

  private void startInterval() {
    isRequested = false;
    logBytes.set(0);
    thresholdFactor = 1 + ThreadLocalRandom.current().nextDouble(MAX_JITTER);
  }

  /** Ends a long write when the replica stops. */
  private final class StoppableOutput extends FilterOutputStream {
    StoppableOutput(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      if (thread.isStopped()) {
        throw new IOException("the replica has stopped");
      }
      out.write(data, offset, length);
    }
  }
}
