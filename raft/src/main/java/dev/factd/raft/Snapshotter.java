package dev.factd.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import dev.factd.consensus.StateMachine;
import dev.factd.raft.storage.SnapshotDirectory;
import dev.factd.raft.storage.SnapshotFile;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Decides when to take a snapshot, and saves and loads it. Runs on the FSMCaller thread. */
final class Snapshotter {
  /** Each threshold is raised by a random fraction up to this, so that replicas differ. */
  private static final double MAX_JITTER = 0.5;

  private final NodeContext context;
  private final StateMachine stateMachine;
  private final SnapshotDirectory directory;
  private final Delivery delivery;
  private final GroupThread thread;

  private long logBytes;
  private double thresholdFactor;
  private volatile boolean isSaving;
  private volatile boolean isRequested;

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
    logBytes += bytes;
  }

  /**
   * Makes the next applied entry cause a snapshot. Returns false if one is already requested or
   * being saved. Runs on the group thread.
   */
  boolean requestSnapshot() {
    if (isRequested || isSaving) {
      return false;
    }
    isRequested = true;
    return true;
  }

  void saveIfDue(RaftNode node) {
    SnapshotFile last = directory.getCurrent();
    long thresholdBytes =
        Math.max(context.settings().minimumSnapshotLogBytes(), last == null ? 0 : last.rawBytes());
    if (!isSaving && (isRequested || logBytes > thresholdBytes * thresholdFactor)) {
      isSaving = true;
      node.snapshotSync(status -> isSaving = false);
    }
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
    try (StateMachine.Snapshot state = waitForCapture(capture)) {
      directory.saveSnapshot(meta, output -> state.writeTo(new StoppableOutput(output)));
      return Status.OK();
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException | Error e) {
      thread.fail(e);
      return new Status(RaftError.ECANCELED, "The snapshot was not written");
    }
  }

  /** Throws CancellationException if the replica stops first. */
  private StateMachine.Snapshot waitForCapture(CompletableFuture<StateMachine.Snapshot> capture)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return capture.get(Delivery.STOP_POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (thread.isStopped()) {
          capture.cancel(false);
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
      delivery.execute(stateMachine.readSnapshot(input));
      startInterval();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      thread.fail(new IOException("cannot load " + file.path() + ": " + e, e));
      return false;
    }
  }

  private void startInterval() {
    isRequested = false;
    logBytes = 0;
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
