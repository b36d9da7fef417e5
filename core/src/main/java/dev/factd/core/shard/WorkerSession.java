package dev.factd.core.shard;

import dev.factd.core.api.Session;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import java.util.concurrent.TimeUnit;

/** One worker's stream to this node. The stream's thread writes, and shard leaders read. */
public final class WorkerSession {
  private static final int DEFAULT_LEASE_MILLIS = 10_000;

  public final WorkerHello hello;
  final Session.Sink<WorkResponse> sink;
  private final long leaseNanos;
  private volatile int capacity;
  private volatile long heardNanos;

  // Leases granted up to this time expired during a silence, and no later message renews them.
  private volatile long expiredThroughNanos;

  public WorkerSession(WorkerHello hello, Session.Sink<WorkResponse> sink, long now) {
    this.hello = hello;
    this.sink = sink;
    this.leaseNanos = toNanos(hello.getLeaseMs(), DEFAULT_LEASE_MILLIS);
    this.heardNanos = now;
    this.expiredThroughNanos = now - leaseNanos;
  }

  static long toNanos(int unsignedMillis, int defaultMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        unsignedMillis == 0 ? defaultMillis : Integer.toUnsignedLong(unsignedMillis));
  }

  /** Renews the stream's unexpired leases. */
  public void recordMessage(long now) {
    if (now - heardNanos >= leaseNanos) {
      expiredThroughNanos = now - leaseNanos;
    }
    heardNanos = now;
  }

  public void setCapacity(int capacity) {
    this.capacity = capacity;
  }

  int getCapacity() {
    return capacity;
  }

  long getHeardNanos() {
    return heardNanos;
  }

  boolean isLeaseExpired(long grantedNanos, long now) {
    // heardNanos is read first, because recordMessage writes it last.
    return (now - heardNanos >= leaseNanos && now - grantedNanos >= leaseNanos)
        || expiredThroughNanos - grantedNanos >= 0;
  }
}
