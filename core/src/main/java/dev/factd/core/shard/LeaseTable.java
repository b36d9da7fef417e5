package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.protocol.Lease;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Promotion;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Grants, expires and revokes the leases of one term. */
final class LeaseTable {
  /** The inputs of one lease or read stop after this size. The worker asks for the rest. */
  static final int MAX_ATTACHED_BYTES = 2 << 20;

  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  // A healthy worker that holds no lease may stay silent, so a suspension must end by itself.
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_ENDED_COUNT = 1 << 16;
  private static final int SMALL_LANE_SIZE = 16;
  private static final int LOSSES_BEFORE_FAILURE = 3;

  // Healthy workers on a busy machine are often silent, so a takeover says little about the fact.
  private static final int TAKEOVERS_BEFORE_FAILURE = 10;

  // The rejection of a faster function's result comes about as soon as a new lease could start.
  private static final long MIN_PREEMPTED_COMPUTE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  // The function may no longer read the input that keeps changing, which only its result can show.
  private static final int MAX_PREEMPTION_COUNT = 8;

  private final ShardLeader leader;
  private final Long2ObjectOpenHashMap<ActiveLease> leases = new Long2ObjectOpenHashMap<>();

  // Why recent leases ended without a commit, so that a late result is told the cause.
  private final Long2ObjectLinkedOpenHashMap<Outcome> endedLeases =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<WorkerLink> workersWithGrants = new ArrayList<>();
  private long lastCounter;
  private long checkedNanos;

  LeaseTable(ShardLeader leader) {
    this.leader = leader;
    this.checkedNanos = leader.loop.getNanoTime();
  }

  long takeCounter() {
    return ++lastCounter;
  }

  int getCount() {
    return leases.size();
  }

  List<ActiveLease> copyAll() {
    return List.copyOf(leases.values());
  }

  /** Returns the lease with this token, unless it has ended or now expires. */
  @Nullable ActiveLease findLive(long term, long counter, long now) {
    ActiveLease lease = find(term, counter);
    if (lease != null && lease.isExpired(now)) {
      revoke(lease, Outcome.OUTCOME_LEASE_EXPIRED, LOSSES_BEFORE_FAILURE);
      return null;
    }
    return lease;
  }

  /** Returns the lease with this token, unless it has ended. */
  @Nullable ActiveLease find(long term, long counter) {
    return term == leader.term ? leases.get(counter) : null;
  }

  /** Returns why a lease ended without a commit, if that is still known. */
  @Nullable Outcome findEndCause(long term, long counter) {
    return term == leader.term ? endedLeases.get(counter) : null;
  }

  void grant(
      Task task, FactRecord record, Computation computation, FunctionState.Offer offer, long now) {
    ActiveLease lease = new ActiveLease(takeCounter(), task, offer, now, computation);
    boolean isSmallChange = task.lane.taskCount <= SMALL_LANE_SIZE;
    Lease.Builder message =
        Lease.newBuilder()
            .setCounter(lease.counter)
            .setFactId(task.hash)
            .setKeyBytes(record.getKey())
            .setFunctionIndex(offer.index)
            .setParameters(record.getParameters())
            .setPriority(Math.max(task.priority, isSmallChange ? Task.RECENTLY_READ : 0));
    List<ResolvedInput> inputs = computation.inputs();
    lease.attachedBytes = record.getParameters().size();
    for (int index = 0; index < inputs.size(); index++) {
      if (lease.attachedBytes >= MAX_ATTACHED_BYTES) {
        inputs.subList(index, inputs.size()).clear();
        break;
      }
      message.addInputs(inputs.get(index).toMessage());
      lease.attachedBytes += inputs.get(index).getByteCount();
    }
    WorkerLink worker = offer.worker;
    if (worker.unsentLeases.getLeasesCount() == 0) {
      workersWithGrants.add(worker);
    }
    worker.unsentLeases.addLeases(message);
    worker.hasAwaitedLease |= task.priority == Task.AWAITED;
    worker.leases.put(lease.counter, lease);
    worker.leasedBytes += lease.attachedBytes;
    leases.put(lease.counter, lease);
    task.lease = lease;
    // A message costs far more than a lease, so under a backlog a worker gets its share at once.
    if (task.priority != Task.NORMAL
        || worker.unsentLeases.getLeasesCount()
            >= task.lane.runningCount / task.function.workerCount) {
      task.function.rotateOffers();
    }
    leader.tasks.setState(task, Task.State.LEASED);
  }

  void sendGrants() {
    workersWithGrants.forEach(
        worker -> worker.sendLeases(leader.shard, leader.term, leader.getFlushIntervalNanos()));
    workersWithGrants.clear();
  }

  /** Asks the worker to run the lease ahead of those that it has prefetched. */
  void promote(ActiveLease lease) {
    Promotion.Builder promotion =
        Promotion.newBuilder()
            .setShard(leader.shard)
            .setTerm(leader.term)
            .setCounter(lease.counter);
    lease.offer.worker.session.sink.sendResponse(
        WorkResponse.newBuilder().addPromotions(promotion).build());
  }

  /** Consumes a lease. The caller decides the task's next state. */
  void end(ActiveLease lease, @Nullable Outcome cause) {
    WorkerLink worker = lease.offer.worker;
    leases.remove(lease.counter);
    worker.leases.remove(lease.counter);
    worker.leasedBytes -= lease.attachedBytes;
    worker.listOffers();
    lease.task.lease = null;
    if (cause != null) {
      leader.reads.abortRead(lease, cause);
      endedLeases.put(lease.counter, cause);
      if (endedLeases.size() > MAX_ENDED_COUNT) {
        endedLeases.removeFirst();
      }
    }
  }

  /** Ends a lease and queues its task again, without counting that against the fact. */
  void release(ActiveLease lease, Outcome cause) {
    end(lease, cause);
    leader.tasks.enqueue(lease.task, true);
  }

  /**
   * Ends the lease of a slow function if the change of {@code cause} has superseded an input, so
   * that the next run need not wait for this one's rejection. The function keeps its slot, so this
   * requires spare capacity, and a task has at most one such run. See journal/dynamic-graphs.md.
   */
  void preemptIfSuperseded(ActiveLease lease, long cause) {
    Task task = lease.task;
    // Writes to the lane's own cause are coalesced, and the holds need the rejected compute times.
    if (task.function.typicalNanos >= MIN_PREEMPTED_COMPUTE_NANOS
        && cause != task.lane.cause
        && task.preemptedCounter == 0
        && task.preemptionCount < MAX_PREEMPTION_COUNT
        && !leader.scheduler.hasBacklog()
        && task.function.findOffer(Task.NORMAL) != null
        && !lease.computation.inputs().stream()
            .allMatch(input -> input.isCurrent(leader.evidence, leader.store))) {
      task.preemptionCount++;
      task.preemptedCounter = lease.counter;
      release(lease, Outcome.OUTCOME_EVIDENCE_SUPERSEDED);
    }
  }

  /** The function of an ended lease has returned, so it no longer holds a slot. */
  void recordLateResult(long term, Result result) {
    Task task = leader.tasks.get(result.getFactId());
    if (task != null
        && term == leader.term
        && result.getCounter() == task.preemptedCounter
        && result.getKind() != ResultKind.RESULT_KIND_RENEW) {
      task.preemptedCounter = 0;
    }
  }

  void revokeAll(WorkerLink worker) {
    for (ActiveLease lease : List.copyOf(worker.leases.values())) {
      revoke(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED, LOSSES_BEFORE_FAILURE);
    }
  }

  /**
   * Ends the lease of a worker that died or hung. The fact may be the cause, so from the second
   * loss on it backs off. The random delays separate it from the facts that shared its worker. The
   * fact is FAILED once it has lost {@code maxLossCount} leases.
   */
  private void revoke(ActiveLease lease, Outcome cause, int maxLossCount) {
    Task task = lease.task;
    end(lease, cause);
    Task.Attempt attempt = leader.tasks.recordAttempt(task, lease.computation, LongSets.EMPTY_SET);
    attempt.count++;
    if (++attempt.lostLeaseCount == 1 || lease.isSuperseded) {
      leader.tasks.enqueue(task, true);
      return;
    }
    if (attempt.lostLeaseCount >= maxLossCount) {
      leader.tasks.setFailure(
          task, "the worker stopped or timed out in " + attempt.lostLeaseCount + " attempts");
    }
    leader.tasks.backOff(task, attempt.lostLeaseCount + 2);
  }

  void tick(long now) {
    if (now - checkedNanos < EXPIRY_INTERVAL_NANOS) {
      return;
    }
    // After a pause of this node, messages from the workers are still queued.
    boolean mayJudgeSilence = now - checkedNanos < SILENCE_NANOS / 2;
    checkedNanos = now;
    for (WorkerLink worker : leader.workers.getLinks()) {
      long heardNanos = worker.session.getHeardNanos();
      if (worker.isSuspended
          && (heardNanos - worker.suspendedNanos > 0
              || now - worker.suspendedNanos > MAX_SUSPENSION_NANOS)) {
        worker.isSuspended = false;
        worker.listOffers();
      }
      worker.checkLateness(now);
      boolean isSilent = mayJudgeSilence && now - heardNanos > SILENCE_NANOS;
      for (ActiveLease lease : worker.collectOldLeases(isSilent, now)) {
        if (lease.isExpired(now) || (isSilent && isOverdue(lease, now))) {
          worker.isSuspended = now - heardNanos > SILENCE_NANOS;
          worker.suspendedNanos = now;
          if (lease.isExpired(now)) {
            revoke(lease, Outcome.OUTCOME_LEASE_EXPIRED, LOSSES_BEFORE_FAILURE);
          } else {
            revoke(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED, TAKEOVERS_BEFORE_FAILURE);
          }
        }
      }
    }
  }

  /** Whether another worker would probably have finished by now. */
  private static boolean isOverdue(ActiveLease lease, long now) {
    FunctionState function = lease.task.function;
    return function.workerCount > 1
        && now - lease.grantedNanos > SILENCE_NANOS + 2 * function.typicalNanos;
  }
}
