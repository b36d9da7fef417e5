package dev.factd.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.ChunkRequest;
import dev.factd.raft.proto.ReplicaProtos.ChunkResponse;
import dev.factd.raft.rpc.Responder;
import dev.factd.raft.storage.SnapshotDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Moves both ends of a snapshot transfer from the group thread to background threads. */
final class SnapshotTransfers {
  private final NodeContext context;
  private final RaftNode node;
  private final SnapshotDirectory directory;
  private final GroupThread thread;
  private final Runnable damageHandler;
  private @Nullable Responder installation;

  /** {@code damageHandler} runs on the group thread if a download finds the snapshot damaged. */
  SnapshotTransfers(
      NodeContext context,
      RaftNode node,
      SnapshotDirectory directory,
      GroupThread thread,
      Runnable damageHandler) {
    this.context = context;
    this.node = node;
    this.directory = directory;
    this.thread = thread;
    this.damageHandler = damageHandler;
  }

  void installSnapshot(InstallSnapshotRequest request, Responder responder) {
    if (installation != null && !installation.hasResponded()) {
      responder.refuse("another snapshot is being installed");
      return;
    }
    installation = responder;
    runInBackground(() -> responder.sendIfPresent(node.handleInstallSnapshot(request, responder)));
  }

  void sendChunk(ChunkRequest request, Responder responder) {
    runInBackground(
        () -> {
          try {
            ByteBuffer chunk =
                directory.readChunk(
                    request.getSnapshotIndex(), request.getOffset(), request.getMaxBytes());
            if (chunk == null) {
              responder.refuse("snapshot " + request.getSnapshotIndex() + " has been deleted");
            } else {
              responder.sendResponse(
                  ChunkResponse.newBuilder()
                      .setData(UnsafeByteOperations.unsafeWrap(chunk))
                      .build());
            }
            // A download that gets no bytes resumes at the same offset.
            boolean isChunkMissing = chunk == null || !chunk.hasRemaining();
            if ((request.getOffset() == 0 || isChunkMissing) && directory.isCurrentDamaged()) {
              thread.execute(damageHandler);
            }
          } catch (IOException e) {
            thread.fail(e);
          }
        });
  }

  private void runInBackground(Runnable task) {
    context.backgroundThreads().execute(() -> thread.runUnlessStopped(task));
  }
}
