package dev.factd.core.lookup;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Serves a node's lookups. Each connection loop has a {@link LocalLookups} and a {@link
 * LookupForwarder} of its own, so a lookup's keys stay on the thread that read them, and the node
 * loop does no work for a key. Thread-safe.
 */
public final class LookupService {
  private final LookupHost host;
  private final ReadSampler sampler;
  private final LookupCounters counters = new LookupCounters();
  private final Map<EventLoop, LocalLookups> lookupsByLoop = new ConcurrentHashMap<>();
  private final Map<Long, LookupForwarder> forwardersById = new ConcurrentHashMap<>();
  private final AtomicLong lastForwarderId;

  /** {@code randomId} must differ between nodes and runs, or a foreign reply could be accepted. */
  public LookupService(LookupHost host, EventLoop nodeLoop, long randomId) {
    this.host = host;
    sampler = new ReadSampler(nodeLoop, host.leaderSender());
    lastForwarderId = new AtomicLong(randomId >>> 1);
  }

  /** See {@link dev.factd.core.api.NodeApi#lookup}. */
  public void lookup(
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    long readTimeoutNanos = host.barrier().getPacing().getReadTimeoutNanos();
    lookupsByLoop
        .computeIfAbsent(loop, this::createLocalLookups)
        .startCall(
            request,
            new LookupCall(
                request, readTimeoutNanos, cancellation, sink, host.nodeId(), loop, counters));
  }

  private LocalLookups createLocalLookups(EventLoop loop) {
    long forwarderId = lastForwarderId.incrementAndGet();
    LookupForwarder forwarder = new LookupForwarder(forwarderId, host, loop, counters);
    forwardersById.put(forwarderId, forwarder);
    return new LocalLookups(host, loop, forwarder, sampler, counters);
  }

  public void receiveReply(ShardReply reply) {
    LookupForwarder forwarder = forwardersById.get(reply.getForwarderId());
    if (forwarder != null) {
      forwarder.receiveReply(reply);
    }
  }

  public LookupStatistics getStatistics() {
    return counters.getStatistics();
  }
}
