package dev.factd.raft;

import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the replicas of one node share.
 *
 * @param backgroundThreads an unbounded pool for work that blocks
 */
record NodeContext(
    int nodeId,
    Path dataDirectory,
    PeerTransport transport,
    RaftSettings settings,
    SnapshotThrottle snapshotThrottle,
    Executor backgroundThreads,
    Consumer<Throwable> fatalErrorHandler) {
  NodeContext withoutOverrides() {
    return new NodeContext(
        nodeId,
        dataDirectory,
        transport,
        settings.withTrustedDisk(false).withSurvivors(Set.of()),
        snapshotThrottle,
        backgroundThreads,
        fatalErrorHandler);
  }
}
