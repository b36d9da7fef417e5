package dev.factd.core.shard;

import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.WorkResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One leader's view of one worker stream. */
final class WorkerLink {
  static final long MAX_LEASED_BYTES = 16 << 20;
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  // The leases of a node's shards answer the same message, and this lets them share one.
  private static final long LEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final WorkerSession session;
  final List<FunctionState.Offer> offers = new ArrayList<>();

  /** By counter, oldest first. */
  final Long2ObjectLinkedOpenHashMap<ActiveLease> leases = new Long2ObjectLinkedOpenHashMap<>();

  final LeaseBatch.Builder unsentLeases = LeaseBatch.newBuilder();

  /** A lookup waits for one of {@code unsentLeases}. */
  boolean hasAwaitedLease;

  /** The size of the inputs attached to {@code leases}. */
  long leasedBytes;

  /** The worker lost leases by its silence, at this time, and gets none for a while. */
  long suspendedNanos;

  boolean isSuspended;

  /** At the last check, the worker held a lease and had been silent for {@link #LATE_NANOS}. */
  boolean isLate;

  /** A barrier and a leadership check have passed since this leader learned of the stream. */
  boolean isAdmitted;

  WorkerLink(WorkerSession session) {
    this.session = session;
  }

  boolean hasCapacity(int factor) {
    return isAdmitted
        && !isSuspended
        && leases.size() < (long) factor * session.getCapacity()
        && leasedBytes < MAX_LEASED_BYTES;
  }

  void checkLateness(long now) {
    isLate =
        !leases.isEmpty()
            && now - session.getHeardNanos() > LATE_NANOS
            && now - leases.get(leases.firstLongKey()).grantedNanos > LATE_NANOS;
  }

  /** Returns the leases that may have expired, or all of them if the worker {@code isSilent}. */
  List<ActiveLease> collectOldLeases(boolean isSilent, long now) {
    long minTimeoutNanos = Long.MAX_VALUE;
    for (FunctionState.Offer offer : offers) {
      minTimeoutNanos = Math.min(minTimeoutNanos, offer.timeoutNanos);
    }
    List<ActiveLease> oldLeases = new ArrayList<>();
    for (ActiveLease lease : leases.values()) {
      if (!isSilent && now - lease.grantedNanos < minTimeoutNanos && !lease.isExpired(now)) {
        break;
      }
      oldLeases.add(lease);
    }
    return oldLeases;
  }

  void listOffers() {
    for (FunctionState.Offer offer : offers) {
      offer.function.listOffer(offer);
    }
  }

  void sendLeases(int shard, long term, long flushIntervalNanos) {
    if (unsentLeases.getLeasesCount() > 0) {
      long delayNanos = hasAwaitedLease ? 0 : Math.max(LEASE_DELAY_NANOS, flushIntervalNanos);
      session.sink.sendDeferrableResponse(
          WorkResponse.newBuilder().addLeases(unsentLeases.setShard(shard).setTerm(term)).build(),
          delayNanos);
      unsentLeases.clear();
      hasAwaitedLease = false;
    }
  }
}
