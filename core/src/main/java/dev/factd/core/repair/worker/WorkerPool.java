package dev.factd.core.repair.worker;

import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.FunctionOffer;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A shard leader's workers and their functions. It chooses the worker for each lease. */
public final class WorkerPool {

  private final LeaderTerm term;
  private final IntSupplier shardCount;
  private final Consumer<FunctionState> onFunctionChange;
  private final Map<WorkerSession, WorkerLink> links = new LinkedHashMap<>();
  private final FunctionTable functions;
  // Has every worker with capacity for a lease, in the order of their turns, and may have others.
  private final SequencedSet<WorkerLink> candidates = new LinkedHashSet<>();
  // Has every home worker that can start a lease promptly. The first keeps its turn while it can.
  private final SequencedSet<WorkerLink> homeCandidates = new ReferenceLinkedOpenHashSet<>();

  private final LeaseBatches batches;
  private final WorkerAffinity affinity;
  private long roundTripNanos;
  private long validationNanos;

  /** {@code onFunctionChange} is called after the workers of a function's version have changed. */
  public WorkerPool(
      LeaderTerm term, IntSupplier shardCount, Consumer<FunctionState> onFunctionChange) {
    this.term = term;
    this.shardCount = shardCount;
    this.onFunctionChange = onFunctionChange;
    functions = new FunctionTable(term.evidence(), term.loop().getNanoTime());
    batches = new LeaseBatches(term.shard(), term.number());
    affinity = new WorkerAffinity(term.shard(), links.values(), candidates::add);
  }

  public FunctionTable getFunctions() {
    return functions;
  }

  private void refreshFunction(FunctionState function) {
    function.refreshWorkers();
    onFunctionChange.accept(function);
  }

  public boolean hasWorker(WorkerSession session) {
    return links.containsKey(session);
  }

  /** The worker gets no lease before {@link #admitWorker}. */
  public void addWorker(WorkerSession session) {
    WorkerLink link = new WorkerLink(session, term.shard());
    links.put(session, link);
    affinity.onWorkersChange();
    for (int index = 0; index < session.hello.getFunctionsCount(); index++) {
      FunctionOffer announcement = session.hello.getFunctions(index);
      FunctionState function =
          functions.getFunction(announcement.getFunction(), announcement.getVersion());
      Offer offer = new Offer(link, function, index);
      link.offers.computeIfAbsent(function, _ -> new ArrayList<>(1)).add(offer);
      function.offers.add(offer);
      refreshFunction(function);
    }
  }

  /** Call after a barrier and a leadership check that started after {@link #addWorker}. */
  public void admitWorker(WorkerSession session) {
    WorkerLink link = links.get(session);
    if (link != null) {
      link.isAdmitted = true;
      candidates.add(link);
      // Each shard has its own order, so that their first repairs go to different workers.
      for (int count = term.random().nextInt(candidates.size()); count > 0; count--) {
        candidates.addLast(candidates.getFirst());
      }
    }
  }

  public void removeWorker(WorkerSession session) {
    WorkerLink link = links.remove(session);
    if (link != null) {
      link.isAdmitted = false;
      affinity.onWorkersChange();
      candidates.remove(link);
      homeCandidates.remove(link);
      link.offers.forEach(
          (function, offers) -> {
            function.offers.removeAll(offers);
            // The ejected workers may be the only ones left.
            function.offers.forEach(Offer::resetFailures);
            refreshFunction(function);
          });
    }
  }

  /** Call when a message of the worker has arrived, before its results end their leases. */
  public void refreshWorker(WorkerSession session, long now) {
    WorkerLink link = links.get(session);
    if (link != null) {
      if (link.refresh(now)) {
        affinity.recordMessage(link);
      }
      if (link.isSuspended) {
        // A silent worker loses its turn, or it would get every retry that follows a suspension.
        candidates.remove(link);
      } else if (!link.isYielded) {
        addCandidate(link);
      }
    }
  }

  private void addCandidate(WorkerLink link) {
    candidates.add(link);
    if (link.homeShare > 0) {
      homeCandidates.add(link);
    }
  }

  public long countStalledWorkers() {
    return links.values().stream().filter(WorkerLink::isStalled).count();
  }

  /** Returns an estimate of the round trip to the nearer workers. */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  public void recordRoundTrip(WorkerLink link, long sampleNanos) {
    link.window.recordRoundTrip(sampleNanos);
    long errorNanos = link.window.getRoundTripNanos() - roundTripNanos;
    roundTripNanos += errorNanos < 0 ? errorNanos : errorNanos / 16;
  }

  /** Results were validated {@code delayNanos} after they had arrived. */
  public void recordValidationDelay(long delayNanos) {
    long errorNanos = Math.clamp(delayNanos, 0, LeaseWindow.MAX_ROUND_TRIP_NANOS) - validationNanos;
    validationNanos += errorNanos / (errorNanos < 0 ? 4 : 16);
  }

  private @Nullable Offer findHomeOffer(FunctionState function, long now) {
    for (Iterator<WorkerLink> iterator = homeCandidates.iterator(); iterator.hasNext(); ) {
      WorkerLink link = iterator.next();
      Offer offer = link.findUsableOffer(function, now);
      if (offer != null) {
        if (offer.isHealthy()
            && link.canStartPromptly(function, validationNanos)
            && link.session.sink.hasCapacity()) {
          return offer;
        }
        iterator.remove();
      }
    }
    return null;
  }

  /** Returns the offer that should get the function's next lease, or null if none has capacity. */
  public @Nullable Offer findOffer(FunctionState function, long now) {
    Offer homeOffer = findHomeOffer(function, now);
    if (homeOffer != null) {
      return homeOffer;
    }
    for (Iterator<WorkerLink> iterator = candidates.iterator(); iterator.hasNext(); ) {
      WorkerLink link = iterator.next();
      if (link.isYielded || !link.hasCapacity(shardCount.getAsInt(), 1)) {
        iterator.remove();
        continue;
      }
      Offer offer = link.findUsableOffer(function, now);
      if (offer != null && link.session.sink.hasCapacity()) {
        return offer;
      }
    }
    affinity.recordBacklog();
    return null;
  }

  /**
   * Returns an offer for a lease that must not wait for capacity, and so may double a window.
   * Retries visit every healthy worker, or every worker if none is, because the search starts after
   * {@code failed}.
   */
  public @Nullable Offer findExtraOffer(FunctionState function, @Nullable Offer failed, long now) {
    List<Offer> offers = function.offers;
    int failedIndex = failed == null ? -1 : offers.indexOf(failed);
    int startIndex = failedIndex < 0 ? term.random().nextInt(offers.size()) : failedIndex + 1;
    Offer unhealthy = null;
    // An ejected worker may be the only one that works, and failing facts may use up its probes.
    boolean ignoresEjection = failed != null && !function.hasHealthyOffer();
    for (int count = 0; count < offers.size(); count++) {
      Offer offer = offers.get((startIndex + count) % offers.size());
      if (!offer.equals(failed)
          && (ignoresEjection || offer.isUsable(now))
          && hasExtraCapacity(offer)) {
        if (offer.isHealthy()) {
          return offer;
        }
        unhealthy = unhealthy == null ? offer : unhealthy;
      }
    }
    return unhealthy;
  }

  /** Whether {@code offer} can take a lease that may double its window. */
  public boolean hasExtraCapacity(Offer offer) {
    return offer.getWorker().hasCapacity(shardCount.getAsInt(), 2)
        && offer.getSession().sink.hasCapacity();
  }

  /** Adds a lease to the next {@link #sendLeases}, and returns the slots that it takes. */
  public double addLease(Offer offer, ByteWriter lease, boolean isUrgent, long now) {
    WorkerLink link = offer.getWorker();
    boolean isBatchFull = batches.addLease(link, lease, isUrgent);
    link.leaseCount++;
    offer.postponeProbe(now);
    offer.recordTrial(now);
    // A message costs far more than a lease, so a worker keeps its turn while it has idle slots,
    // or until it has a batch in proportion to the leases that it holds.
    if (!link.hasIdleSlots() && link.unsentLeaseCount >= link.leaseCount / 4) {
      candidates.addLast(link);
    }
    if (isBatchFull) {
      sendLeases(now);
    }
    return link.window.acquireSlots(
        offer.function.getPrefetchComputeNanos(),
        offer.function.getResultBytes(),
        link.session.getSlotCount());
  }

  /** {@code slots} is the result of {@link #addLease}. */
  public void removeLease(Offer offer, double slots) {
    WorkerLink link = offer.getWorker();
    link.leaseCount--;
    link.window.releaseSlots(slots);
    addCandidate(link);
  }

  public void sendLeases(long now) {
    batches.sendAll(now);
  }

  /** Applies heartbeats, and forgets the functions that nothing uses. */
  public void tick(long now) {
    links.keySet().forEach(session -> refreshWorker(session, now));
    affinity.tick(shardCount.getAsInt());
    functions.removeUnusedFunctions(now);
  }
}
