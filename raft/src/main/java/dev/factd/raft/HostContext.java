package dev.factd.raft;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/** What the replicas of one node share. Thread-safe. */
final class HostContext {
  static final int CHANNEL = PeerTransport.FIRST_CHANNEL + 12;

  private static final int CATCH_UP_HEAP_DIVISOR = 32;
  private static final long MIN_CATCH_UP_BYTES = 1 << 20;

  /** The snapshot bytes in flight to a node. On a slow link, lookups queue behind them. */
  private static final long DOWNLOAD_WINDOW_BYTES = 2 << 20;

  final Path dataDirectory;
  final PeerTransport transport;
  final RaftSettings settings;
  final Consumer<Throwable> fatalErrorHandler;
  final DiskThreads threads = new DiskThreads();
  final ChunkExchange chunks;
  final RateLimiter downloadLimiter;
  final IntPredicate isNodeIgnored;
  final AtomicInteger savingReplicaCount = new AtomicInteger();
  final AtomicInteger downloadCount = new AtomicInteger();
  final IntSupplier replicaCount;

  /** Until when the node reports that a leader's entries were lost. */
  volatile long entryLossExpiryNanos = System.nanoTime();

  HostContext(
      Path dataDirectory,
      PeerTransport transport,
      RaftSettings settings,
      IntPredicate isNodeIgnored,
      IntSupplier replicaCount,
      Consumer<Throwable> fatalErrorHandler) {
    this.dataDirectory = dataDirectory;
    this.transport = transport;
    this.settings = settings;
    this.replicaCount = replicaCount;
    this.isNodeIgnored = isNodeIgnored;
    this.fatalErrorHandler = fatalErrorHandler;
    chunks =
        new ChunkExchange((nodeId, payload) -> transport.send(nodeId, Lane.BULK, CHANNEL, payload));
    downloadLimiter = RateLimiter.create((double) settings.snapshotBytesPerSecond());
  }

  /** Returns the share of one running download. A low rate limit needs a smaller window. */
  long getDownloadWindowBytes() {
    return Math.min(DOWNLOAD_WINDOW_BYTES, settings.snapshotBytesPerSecond() / 2)
        / downloadCount.get();
  }

  /** Returns one replica's share. See journal/bugs/catch-up-of-large-values-exhausts-heap.md. */
  long getCatchUpBytes() {
    long nodeBytes = settings.heapBytes() / CATCH_UP_HEAP_DIVISOR;
    return Math.max(MIN_CATCH_UP_BYTES, nodeBytes / Math.max(1, replicaCount.getAsInt()));
  }
}
