package dev.factd.raft.host;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.raft.RaftSettings;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** What the replicas of one node share. Thread-safe. */
final class HostContext {
  static final int CHANNEL = PeerTransport.FIRST_CHANNEL + 12;

  final Path dataDirectory;
  final PeerTransport transport;
  final RaftSettings settings;
  final Consumer<Throwable> fatalErrorHandler;
  final DiskThreads threads = new DiskThreads();
  final ChunkExchange chunks;
  final RateLimiter downloadLimiter;
  final IntPredicate isNodeIgnored;

  /** Until when the node reports that a leader's entries were lost. */
  volatile long entryLossExpiryNanos = System.nanoTime();

  HostContext(
      Path dataDirectory,
      PeerTransport transport,
      RaftSettings settings,
      IntPredicate isNodeIgnored,
      Consumer<Throwable> fatalErrorHandler) {
    this.dataDirectory = dataDirectory;
    this.transport = transport;
    this.settings = settings;
    this.isNodeIgnored = isNodeIgnored;
    this.fatalErrorHandler = fatalErrorHandler;
    chunks =
        new ChunkExchange((nodeId, payload) -> transport.send(nodeId, Lane.BULK, CHANNEL, payload));
    downloadLimiter = RateLimiter.create((double) settings.snapshotBytesPerSecond());
  }
}
