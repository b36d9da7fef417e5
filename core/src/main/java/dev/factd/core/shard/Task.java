package dev.factd.core.shard;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The repair of one stale fact. It exists only in the leader's memory. */
final class Task {
  static final int NORMAL = 0;
  static final int RECENTLY_READ = 1;
  static final int AWAITED = 2;

  enum State {
    QUEUED,
    WAITING,
    LEASED,
    BACKOFF,
    NO_WORKER,
    DONE;

    boolean isRunning() {
      return this == QUEUED || this == LEASED;
    }
  }

  /** What the last unsuccessful run read. Its outcome holds until {@code closure} changes. */
  static final class Attempt {
    final Closure closure;

    /** Input facts that the run asked for while they were not VALID. */
    final LongSet requiredInputs;

    int count;
    int lostLeaseCount;
    @Nullable String failure;

    /** How often a required input has stopped failing, and when the last hold-down ends. */
    int recoveryCount;

    long holdDownEndNanos;

    /** Whether {@code failure} comes from a cycle probe, and no required input reports it yet. */
    boolean hasProbeFailure;

    long probeFailureEndNanos;

    Attempt(Closure closure, LongSet requiredInputs) {
      this.closure = closure;
      this.requiredInputs = requiredInputs;
    }
  }

  final long hash;
  final Lane lane;
  final Lane.Position position;
  final long createdNanos;
  final FunctionState function;
  State state = State.DONE;
  int priority;
  int supersededCount;

  /** Leases that {@link LeaseTable#preemptIfSuperseded} ended since the last rejected result. */
  int preemptionCount;

  /** The counter of the preempted lease whose function may still hold a slot, or 0. */
  long preemptedCounter;

  /** The fact's latest record, from shortly before the task starts until it stops running. */
  @Nullable FactRecord record;

  /** Replaces the inputs of the stored record as the guess for the next run. */
  @Nullable List<InputRef> hints;

  @Nullable Attempt attempt;

  /** The watches on input facts that no local replica had, by hash. */
  @Nullable Long2ObjectMap<Watch> watches;

  /** While WAITING: how many watches must still deliver. */
  int blockedCount;

  /** The task has waited too long for inputs that it may no longer read. */
  boolean ignoresHints;

  /** Set while LEASED. */
  @Nullable ActiveLease lease;

  /** WAITING only for inputs that it may not read. */
  boolean isWaitingForHints;

  long hintWaitStartNanos;

  /** QUEUED ahead of the lanes. */
  boolean isDemanded;

  /** Identifies the one timer that still counts. */
  int timerGeneration;

  Task(FactRecord record, FunctionState function, Lane lane, long createdNanos) {
    this.hash = record.getHash();
    this.function = function;
    this.position = lane.findPosition(record, function);
    this.lane = lane;
    this.createdNanos = createdNanos;
  }

  /** Call through {@link TaskTable#setState}. */
  void enterState(State next) {
    lane.runningCount += (next.isRunning() ? 1 : 0) - (state.isRunning() ? 1 : 0);
    isDemanded = false;
    state = next;
    timerGeneration++;
    if (!next.isRunning()) {
      // Every fact of the shard may be failed or lack a worker, and a record has the whole value.
      record = null;
    }
  }

  int getDepth() {
    return position.depth();
  }

  @Nullable String getFailure() {
    return attempt == null ? null : attempt.failure;
  }

  boolean requires(long inputHash) {
    return attempt != null && attempt.requiredInputs.contains(inputHash);
  }
}
