package dev.factd.core.repair.worker;

import dev.factd.core.table.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One shard leader's view of one worker stream. Runs on the shard loop. */
public final class WorkerLink {
  /** A worker gets no further lease while the inputs of its leases have this size. */
  public static final long MAX_LEASED_BYTES = 16 << 20;

  // A healthy worker that holds no lease may send nothing, so a suspension must end by itself.
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  final WorkerSession session;
  final Map<FunctionState, List<Offer>> offers = new LinkedHashMap<>();
  final LeaseWindow window = new LeaseWindow();

  // The state of LeaseBatches.
  @Nullable ByteWriter unsentLeases;
  int unsentLeaseCount;
  boolean hasUrgentLease;

  /** A barrier and a leadership check have passed since this leader learned of the stream. */
  boolean isAdmitted;

  int leaseCount;

  // The state of WorkerAffinity.
  int homeShard;

  /** The part of a small worker that is in this shard's range, from 0 to 1. */
  double homeShare;

  boolean mayYield;
  boolean isYielded;
  boolean isProbed;
  // Consecutive for consecutive shards, from a start that differs between workers.
  private final int position;
  private long leasedBytes;
  private long resizedMessageNanos;
  private long suspendedNanos;
  boolean isSuspended;

  /** No message has arrived since the last suspension, which may have ended by itself. */
  boolean isSilent;

  private boolean isStalled;

  WorkerLink(WorkerSession session, int shard) {
    this.position = shard + (session.hello.getWorkerName().hashCode() & 0xffff);
    this.session = session;
  }

  /** Whether the worker is silent, and no function that blocks its heartbeats explains that. */
  public boolean isStalled() {
    return isStalled;
  }

  public long getLeasedBytes() {
    return leasedBytes;
  }

  public void addLeasedBytes(long delta) {
    leasedBytes += delta;
  }

  /** Stops the grants to this worker until its next message. */
  public void suspend(long now, boolean hasExpiredLease) {
    isStalled |= hasExpiredLease || !mayBeComputing(now);
    isSuspended = true;
    isSilent = true;
    suspendedNanos = now;
  }

  private boolean mayBeComputing(long now) {
    long silenceNanos = now - session.getLastMessageNanos();
    return session.mayBlockHeartbeats()
        && offers.keySet().stream()
            .anyMatch(function -> silenceNanos < 2 * function.getLongestComputeNanos());
  }

  /** Whether another lease fits into {@code windowCount} times the window. */
  boolean hasCapacity(int shardCount, int windowCount) {
    int slotCount = session.getSlotCount();
    return acceptsLease()
        && (slotCount == 0 || window.getUsage(slotCount, shardCount, position) < windowCount);
  }

  /** See {@link LeaseWindow#canStartPromptly}. */
  boolean canStartPromptly(FunctionState function, long validationNanos) {
    return acceptsLease()
        && window.canStartPromptly(
            function.getPrefetchComputeNanos(),
            function.getResultBytes(),
            session.getSlotCount(),
            homeShare,
            validationNanos);
  }

  boolean acceptsLease() {
    return isAdmitted
        && !isSuspended
        && leasedBytes < MAX_LEASED_BYTES
        && leaseCount < session.getMaxLeaseCount();
  }

  /** Whether the worker takes leases, and is likely to complete them. */
  boolean isUsable() {
    return isAdmitted
        && session.getMaxLeaseCount() > 0
        && offers.values().stream().flatMap(List::stream).allMatch(Offer::isHealthy);
  }

  /** Whether a further lease would probably start at once. */
  boolean hasIdleSlots() {
    int heldCount = Math.max(leaseCount, session.getHeldLeaseCount() + unsentLeaseCount);
    return heldCount < session.getSlotCount() * 3 / 4;
  }

  @Nullable Offer findUsableOffer(FunctionState function, long now) {
    for (Offer offer : offers.getOrDefault(function, List.of())) {
      if (offer.isUsable(now)) {
        return offer;
      }
    }
    return null;
  }

  /**
   * Applies the worker's last message to the window and to a suspension. Returns whether it is new.
   */
  boolean refresh(long now) {
    long messageNanos = session.getLastMessageNanos();
    boolean isNewMessage = messageNanos != resizedMessageNanos;
    if (isNewMessage || leaseCount == 0) {
      resizedMessageNanos = messageNanos;
      window.resize(session.getSlotCount(), leaseCount, session.getHeldLeaseCount());
    }
    isSilent &= messageNanos - suspendedNanos <= 0;
    isStalled &= isSilent;
    isSuspended &= isSilent && now - suspendedNanos < MAX_SUSPENSION_NANOS;
    return isNewMessage;
  }
}
