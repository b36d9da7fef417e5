package dev.factd.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections between this node's {@link GroupThreads} and one peer's. Link {@code i} joins the
 * threads {@code i} of both, and opens on first use. Each node tells the other which thread runs
 * each group. An outdated index or a missing link costs only a hand-off. Thread-safe.
 */
final class GroupLinks {
  /** After a failure the lanes carry all frames, because they detect and relay around faults. */
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int ENTRY_BYTES = Integer.BYTES + 1;

  private final TransportContext transport;
  private final Peer peer;
  private final Map<Integer, OutboundLink> links = new ConcurrentHashMap<>();
  private volatile Map<Integer, Integer> peerIndexes = Map.of();
  private volatile @Nullable Map<Integer, Integer> sentIndexes;
  private volatile long resumptionNanos = System.nanoTime();
  private boolean isClosed;

  GroupLinks(TransportContext transport, Peer peer) {
    this.transport = transport;
    this.peer = peer;
  }

  /** Returns false if the caller must send {@code frame} on a lane. */
  @SuppressWarnings("ReferenceEquality") // Each change creates a new map.
  boolean trySendFrame(int groupId, Frame frame, long delayNanos) {
    GroupThreads threads = transport.groupThreads().get();
    OutboundLink link = getLink(peerIndexes.getOrDefault(groupId, 0));
    if (threads == null || link == null) {
      return false;
    }
    Map<Integer, Integer> indexes = threads.getThreadIndexes();
    if (indexes != sentIndexes) {
      sendIndexes(threads);
    }
    link.start();
    return link.sendFrame(frame, delayNanos);
  }

  /** Returns null while the links are suspended, or if this node has no group threads. */
  @Nullable OutboundLink getLink(int threadIndex) {
    OutboundLink link = links.get(threadIndex);
    return link != null || System.nanoTime() - resumptionNanos < 0 ? link : createLink(threadIndex);
  }

  void receiveIndexes(byte[] payload) throws ProtocolException {
    if (payload.length % ENTRY_BYTES != 0) {
      throw new ProtocolException("the thread indexes of the groups are truncated");
    }
    Map<Integer, Integer> indexes = new HashMap<>();
    for (ByteBuffer input = ByteBuffer.wrap(payload); input.hasRemaining(); ) {
      indexes.put(input.getInt(), Math.floorMod(input.get(), GroupThreads.MAX_COUNT));
    }
    peerIndexes = indexes;
  }

  synchronized void onLinkFailure(OutboundLink link) {
    if (links.containsValue(link)) {
      resumptionNanos = System.nanoTime() + SUSPENSION_NANOS;
      closeLinks();
    }
  }

  /** The control lane has connected, so earlier failures concerned the whole peer. */
  synchronized void reset() {
    resumptionNanos = System.nanoTime();
    sentIndexes = null;
  }

  synchronized void close() {
    isClosed = true;
    closeLinks();
  }

  private synchronized @Nullable OutboundLink createLink(int threadIndex) {
    GroupThreads threads = transport.groupThreads().get();
    return isClosed || threads == null
        ? null
        : links.computeIfAbsent(
            threadIndex,
            _ ->
                new OutboundLink(
                    transport, peer, Lane.BULK, threadIndex, threads.getThread(threadIndex)));
  }

  private synchronized void sendIndexes(GroupThreads threads) {
    Map<Integer, Integer> indexes = threads.getThreadIndexes();
    ByteBuffer output = ByteBuffer.allocate(indexes.size() * ENTRY_BYTES);
    indexes.forEach((groupId, index) -> output.putInt(groupId).put(index.byteValue()));
    if (peer.getLink(Lane.CONTROL)
        .sendFrame(new Frame(Frame.THREAD_INDEX_CHANNEL, output.array()), 0)) {
      sentIndexes = indexes;
    }
  }

  private void closeLinks() {
    links.values().forEach(OutboundLink::close);
    links.clear();
  }
}
