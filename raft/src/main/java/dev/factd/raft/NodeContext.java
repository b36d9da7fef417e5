package dev.factd.raft;

import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import dev.factd.consensus.rejoin.RecoveryOverride;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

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
    IntPredicate isNodeIgnored,
    RaftSettings settings,
    SnapshotThrottle snapshotThrottle,
    Semaphore chunkPermits,
    Semaphore earlySnapshotPermit,
    AtomicLong entryLossExpiryNanos,
    TickInterval tickInterval,
    IntSupplier replicaCount,
    Executor backgroundThreads,
    Consumer<Throwable> fatalErrorHandler) {
  private static final int CATCH_UP_HEAP_DIVISOR = 32;
  private static final long MIN_CATCH_UP_BYTES = 1 << 20;

  /** Returns the bytes of committed entries that a replica may have in flight to one follower. */
  long getMaxCatchUpBytes() {
    return Math.max(
        MIN_CATCH_UP_BYTES,
        settings.heapBytes() / CATCH_UP_HEAP_DIVISOR / Math.max(1, replicaCount.getAsInt()));
  }

  NodeContext withoutOverride() {
    return withOverride(RecoveryOverride.NONE);
  }

  NodeContext withOverride(RecoveryOverride override) {
    return new NodeContext(
        nodeId,
        dataDirectory,
        transport,
        isNodeIgnored,
        settings.withOverride(override),
        snapshotThrottle,
        chunkPermits,
        earlySnapshotPermit,
        entryLossExpiryNanos,
        tickInterval,
        replicaCount,
        backgroundThreads,
        fatalErrorHandler);
  }
}
