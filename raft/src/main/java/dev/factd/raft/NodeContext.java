package dev.factd.raft;

import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * What the replicas of one node share.
 *
 * @param chunkPermits bounds the snapshot chunks that are on their way to this node
 * @param earlySnapshotPermit lets one replica at a time write a snapshot that is not urgent
 * @param entryLossExpiryNanos until when the node reports that a leader's entries were lost
 * @param backgroundThreads an unbounded pool for work that blocks
 */
record NodeContext(
    int nodeId,
    Path dataDirectory,
    PeerTransport transport,
    RaftSettings settings,
    SnapshotThrottle snapshotThrottle,
    Semaphore chunkPermits,
    Semaphore earlySnapshotPermit,
    AtomicLong entryLossExpiryNanos,
    TickInterval tickInterval,
    Executor backgroundThreads,
    Consumer<Throwable> fatalErrorHandler) {
  NodeContext withoutOverride() {
    return withOverride(RecoveryOverride.NONE);
  }

  NodeContext withOverride(RecoveryOverride override) {
    return new NodeContext(
        nodeId,
        dataDirectory,
        transport,
        settings.withOverride(override),
        snapshotThrottle,
        chunkPermits,
        earlySnapshotPermit,
        entryLossExpiryNanos,
        tickInterval,
        backgroundThreads,
        fatalErrorHandler);
  }
}
