package dev.factd.core.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One function at one leader: its current version, and the workers that offer that version. */
final class FunctionState {
  static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A worker's offer of this function. */
  static final class Offer {
    final WorkerLink worker;
    final FunctionState function;
    final int index;
    final int version;
    final long timeoutNanos;
    boolean isListed;

    Offer(WorkerLink worker, FunctionState function, int index, int version, long timeoutNanos) {
      this.worker = worker;
      this.function = function;
      this.index = index;
      this.version = version;
      this.timeoutNanos = timeoutNanos;
    }
  }

  final int id;
  final String name;
  final long hash;
  final List<Offer> offers = new ArrayList<>();

  /** May hold tasks that have moved on. */
  final List<Task> tasksWithoutWorker = new ArrayList<>();

  // Current offers whose workers had free capacity when they were listed, in turn order.
  private final ArrayDeque<Offer> available = new ArrayDeque<>();
  private int sampleIndex;

  int version;

  /** The revision of {@code version} in the evidence table. */
  long revision;

  int workerCount;
  int staleCount;
  int failedCount;

  /** A moving average of the compute time. */
  long typicalNanos;

  /** A moving average of the time from a lease without a priority to its result. */
  long turnaroundNanos;

  FunctionState(int id, String name, long hash) {
    this.id = id;
    this.name = name;
    this.hash = hash;
  }

  /** Call after {@code offers} or {@code version} has changed. */
  void relistOffers() {
    available.clear();
    workerCount = 0;
    for (Offer offer : offers) {
      offer.isListed = false;
      workerCount += offer.version == version ? 1 : 0;
      listOffer(offer);
    }
  }

  void listOffer(Offer offer) {
    if (!offer.isListed && offer.version == version && offer.worker.hasCapacity(1)) {
      offer.isListed = true;
      available.add(offer);
    }
  }

  /** Without any worker a task starts too: it may need none, or is set aside. */
  boolean canStart(int priority) {
    return workerCount == 0 || findOffer(priority) != null;
  }

  @Nullable Offer findOffer(int priority) {
    while (!available.isEmpty() && !available.getFirst().worker.hasCapacity(1)) {
      available.remove().isListed = false;
    }
    return priority == Task.AWAITED ? findResponsiveOffer() : available.peek();
  }

  /**
   * Of the next few workers, returns the one that was heard last. It is the least likely to be
   * paused or inside a long function. Late workers do not count toward the sample.
   */
  private @Nullable Offer findResponsiveOffer() {
    Offer best = null;
    int remainingCount = getSampleSize();
    for (int turn = 0; turn < offers.size() && remainingCount > 0; turn++) {
      Offer offer = offers.get((sampleIndex + turn) % offers.size());
      if (offer.version == version && offer.worker.hasCapacity(2)) {
        remainingCount -= offer.worker.isLate ? 0 : 1;
        long heardNanos = offer.worker.session.getHeardNanos();
        if (best == null || heardNanos - best.worker.session.getHeardNanos() > 0) {
          best = offer;
        }
      }
    }
    return best;
  }

  // A small pool takes turns, or one worker would get a whole burst.
  private int getSampleSize() {
    return Math.clamp(workerCount / 16, 1, 8);
  }

  /** Gives the next lease to the next worker. */
  void rotateOffers() {
    sampleIndex = (sampleIndex + getSampleSize()) % offers.size();
    if (available.size() > 1) {
      available.add(available.remove());
    }
  }

  void recordTurnaround(long nanos) {
    turnaroundNanos += (nanos - turnaroundNanos) / 16;
  }

  void recordComputeTime(long nanos) {
    typicalNanos += typicalNanos == 0 ? nanos : (nanos - typicalNanos) / 16;
  }
}
