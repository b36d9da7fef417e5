package dev.factd.server.grpc;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import dev.factd.consensus.SnapshotAbandonedException;
import dev.factd.consensus.StateMachine;
import dev.factd.core.node.Node;
import dev.factd.protocol.BackupGrpc;
import dev.factd.protocol.CaptureChunk;
import dev.factd.protocol.CaptureRequest;
import dev.factd.server.runtime.DataDirectory;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Streams captures of this node's groups. An open capture keeps the original of every record that
 * changes, so each is first written to a scratch file: a slow client then costs no memory. Each
 * call has its own thread.
 */
public final class BackupService extends BackupGrpc.BackupImplBase {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int COMPRESSION_LEVEL = 1;

  private final Node node;
  private final Path scratchDirectory;
  private final Set<Path> scratchFilesInUse = ConcurrentHashMap.newKeySet();

  /** Leaves the other cores to lookups and repairs. */
  private final CompressionLimiter compressionLimiter =
      new CompressionLimiter(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
          Runtime.getRuntime().maxMemory());

  public BackupService(Node node, Path scratchDirectory) {
    this.node = node;
    this.scratchDirectory = scratchDirectory;
  }

  @Override
  public void capture(CaptureRequest request, StreamObserver<CaptureChunk> observer) {
    Path scratchFile =
        scratchDirectory.resolve("backup-" + (request.hasShard() ? request.getShard() : "root"));
    Call call = new Call((ServerCallStreamObserver<CaptureChunk>) observer, scratchFile);
    if (!scratchFilesInUse.add(scratchFile)) {
      call.end(Status.RESOURCE_EXHAUSTED.withDescription("another backup is in progress"));
      return;
    }
    var _ =
        (request.hasShard()
                ? node.captureShardBackup(request.getShard())
                : node.captureRootBackup())
            .thenApplyAsync(call::transfer, Thread.ofPlatform().daemon().name("backup")::start)
            .exceptionally(Errors::toStatus)
            .thenAccept(
                status -> {
                  scratchFilesInUse.remove(scratchFile);
                  call.end(status);
                });
  }

  private final class Call {
    private final ServerCallStreamObserver<CaptureChunk> observer;
    private final ScratchFile scratchFile;
    private final Authorizer.Grant grant = AuthorizationInterceptor.GRANT.get();

    /** Gets a permit whenever the call becomes writable or is cancelled. */
    private final Semaphore events = new Semaphore(0);

    Call(ServerCallStreamObserver<CaptureChunk> observer, Path scratchFile) {
      this.scratchFile = new ScratchFile(scratchFile, scratchDirectory.toFile()::getUsableSpace);
      this.observer = observer;
      observer.setOnReadyHandler(events::release);
      observer.setOnCancelHandler(events::release);
    }

    /** Closes {@code snapshot}, and returns the status with which the call ends. */
    Status transfer(StateMachine.Snapshot snapshot) {
      try (scratchFile) {
        try (snapshot) {
          observer.onNext(
              CaptureChunk.newBuilder().setFormatVersion(DataDirectory.FORMAT_VERSION).build());
          writeScratchFile(snapshot);
        }
        sendScratchFile();
        return observer.isCancelled() ? Status.CANCELLED : Status.OK;
      } catch (AccessDeniedException e) {
        return AuthorizationInterceptor.toStatus(e);
      } catch (SnapshotAbandonedException e) {
        return Status.UNAVAILABLE.withDescription(e.getMessage());
      } catch (IOException e) {
        return Status.FAILED_PRECONDITION.withDescription(
            "cannot use the scratch file " + scratchFile.path() + ": " + e);
      }
    }

    private void writeScratchFile(StateMachine.Snapshot snapshot) throws IOException {
      Runnable releasePermit = compressionLimiter.waitForAdmission(snapshot);
      try (OutputStream file = scratchFile.openOutput(observer::isCancelled);
          OutputStream output =
              new BufferedOutputStream(
                  new ZstdOutputStreamNoFinalizer(file, COMPRESSION_LEVEL).setChecksum(true),
                  CHUNK_BYTES)) {
        if (!observer.isCancelled()) {
          snapshot.writeTo(output);
        }
      } finally {
        releasePermit.run();
      }
    }

    private void sendScratchFile() throws IOException, AccessDeniedException {
      try (InputStream file = scratchFile.openInput()) {
        byte[] buffer = new byte[CHUNK_BYTES];
        for (int length; waitUntilWritable() && (length = file.read(buffer)) >= 0; ) {
          grant.checkNotRevoked();
          scratchFile.checkFreeSpace();
          observer.onNext(
              CaptureChunk.newBuilder().setData(ByteString.copyFrom(buffer, 0, length)).build());
        }
      }
    }

    /** Returns false if the call is cancelled. */
    private boolean waitUntilWritable() {
      while (!observer.isReady() && !observer.isCancelled()) {
        events.acquireUninterruptibly();
      }
      return !observer.isCancelled();
    }

    void end(Status status) {
      if (status.isOk()) {
        observer.onCompleted();
      } else {
        observer.onError(status.asRuntimeException());
      }
    }
  }
}
