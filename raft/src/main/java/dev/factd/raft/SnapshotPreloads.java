package dev.factd.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.consensus.SnapshotPreloader;
import dev.factd.raft.storage.GroupStorage;
import dev.factd.raft.storage.SnapshotFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.input.ProxyInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots that are decoded before their replicas open. It changes no file. The caller
 * synchronizes its methods.
 */
final class SnapshotPreloads {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotPreloads.class);

  /** {@code state} is the content of {@code file}, which may have been replaced since. */
  record Result(SnapshotFile file, SnapshotPreloader.DecodedState state) {}

  private final class Preload {
    final AtomicBoolean isCancelled = new AtomicBoolean();
    final CompletableFuture<Optional<Result>> result;
    private final CountDownLatch takeLatch = new CountDownLatch(1);
    // Guarded by this.
    private CompletableFuture<?> idleSteps = CompletableFuture.completedFuture(null);

    Preload(int groupId, SnapshotPreloader preloader) {
      result =
          CompletableFuture.supplyAsync(
                  () -> readSnapshot(groupId, preloader, isCancelled), threads)
              .exceptionally(
                  error -> {
                    // The replica reads the file again when it opens, and handles any damage.
                    LOG.debug("Cannot preload the snapshot of group {}", groupId, error);
                    return Optional.empty();
                  });
    }

    /** Runs behind the queued reads of other groups' snapshots. */
    void runIdleSteps(Result decoded) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      synchronized (this) {
        idleSteps = isTaken() ? idleSteps : completion;
      }
      try {
        IdlePacer pacer = new IdlePacer();
        while (!isTaken() && decoded.state.runIdleStep()) {
          long pauseMillis = pacer.computePauseMillis();
          if (pauseMillis > 0) {
            var _ =
                Uninterruptibles.awaitUninterruptibly(takeLatch, Duration.ofMillis(pauseMillis));
            pacer.startInterval();
          }
        }
        completion.complete(null);
      } catch (RuntimeException | Error error) {
        completion.completeExceptionally(error);
      }
    }

    private boolean isTaken() {
      return takeLatch.getCount() == 0;
    }

    /** Completes after the running idle step. A state whose step has failed is discarded. */
    synchronized CompletableFuture<Optional<Result>> takeResult() {
      takeLatch.countDown();
      return idleSteps
          .thenCompose(_ -> result)
          .exceptionally(
              error -> {
                LOG.warn("Discarding a preloaded snapshot, whose preparation has failed", error);
                result.join().ifPresent(decoded -> decoded.state.discard());
                return Optional.empty();
              });
    }
  }

  private final Path dataDirectory;
  private final Executor threads;
  private final Map<Integer, Preload> preloads = new HashMap<>();
  private CompletableFuture<Void> discarding = CompletableFuture.completedFuture(null);

  SnapshotPreloads(Path dataDirectory, Executor threads) {
    this.dataDirectory = dataDirectory;
    this.threads = threads;
  }

  void startPreload(int groupId, SnapshotPreloader preloader) {
    discardPreload(groupId);
    Preload preload = new Preload(groupId, preloader);
    var _ =
        preload.result.thenAcceptAsync(result -> result.ifPresent(preload::runIdleSteps), threads);
    preloads.put(groupId, preload);
  }

  /** The caller must install or discard the result. */
  CompletableFuture<Optional<Result>> takePreload(int groupId) {
    Preload preload = preloads.remove(groupId);
    return preload == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : preload.takeResult();
  }

  void discardPreload(int groupId) {
    Preload preload = preloads.remove(groupId);
    if (preload != null) {
      preload.isCancelled.set(true);
      discarding =
          CompletableFuture.allOf(
              discarding,
              preload
                  .takeResult()
                  .thenAccept(result -> result.ifPresent(unused -> unused.state.discard())));
    }
  }

  /** Blocks until no discarded preload runs any more. */
  void discardAll() {
    List.copyOf(preloads.keySet()).forEach(this::discardPreload);
    discarding.join();
  }

  private Optional<Result> readSnapshot(
      int groupId, SnapshotPreloader preloader, AtomicBoolean isCancelled) {
    try {
      SnapshotFile file =
          isCancelled.get() ? null : GroupStorage.findSnapshot(dataDirectory, groupId);
      if (file == null) {
        return Optional.empty();
      }
      try (InputStream input = new CancellableInput(file.openState(), isCancelled)) {
        return Optional.of(new Result(file, preloader.decodeSnapshot(input)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class CancellableInput extends ProxyInputStream {
    private final AtomicBoolean isCancelled;

    CancellableInput(InputStream input, AtomicBoolean isCancelled) {
      super(input);
      this.isCancelled = isCancelled;
    }

    @Override
    protected void beforeRead(int byteCount) throws IOException {
      if (isCancelled.get()) {
        throw new IOException("the preload was discarded");
      }
    }
  }
}
