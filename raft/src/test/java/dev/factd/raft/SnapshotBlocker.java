package dev.factd.raft;

import dev.factd.consensus.rejoin.RecoveryOverride;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Blocks the snapshot writes of the nodes that it starts, until it is closed. */
final class SnapshotBlocker implements AutoCloseable {
  /** In the order of their first write. */
  final CopyOnWriteArrayList<Integer> blockedNodeIds = new CopyOnWriteArrayList<>();

  private final TestCluster cluster;
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  SnapshotBlocker(TestCluster cluster) {
    this.cluster = cluster;
  }

  static boolean isSnapshotWrite() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("saveSnapshot")));
  }

  void startNode(int nodeId, RecoveryOverride override) throws IOException {
    cluster.settings =
        cluster
            .settings
            .withOverride(override)
            .withDiskFull(
                () -> {
                  if (isSnapshotWrite()) {
                    blockedNodeIds.addIfAbsent(nodeId);
                    release.join();
                  }
                  return false;
                });
    cluster.startNodes(nodeId);
  }

  @Override
  public void close() {
    release.complete(null);
  }
}
