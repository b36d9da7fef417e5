package dev.factd.core.root;

import dev.factd.consensus.Quorum;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.VoterReplies.Target;
import dev.factd.core.root.WaiterQueue.Waiter;
import dev.factd.core.wire.Sync;
import dev.factd.protocol.Pacer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs barrier rounds for the requests that wait. A round completes when the evidence table has
 * reached the revision that {@link VoterReplies} derives from its replies. A waiter is served only
 * by a round that started after it arrived.
 *
 * <p>A round asks the fastest majority of each group, or this node's relay in place of the root
 * voters. It asks all voters if an earlier round is overdue, and periodically to find faster ones.
 * Runs on the node loop, apart from the public methods.
 */
public final class Barrier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1_500);

  /**
   * A relay gets this much longer than a voter, so that a pause does not send all nodes to the
   * voters.
   */
  private static final long RELAY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** After a round with fewer waiters, a delay would collect few others. */
  private static final int MIN_PACED_WAITER_COUNT = 3;

  /** A group leader's claim to lead in {@code term}. */
  public record LeaderClaim(int groupId, long term, Quorum quorum) {}

  /** What the barrier needs from its node. */
  interface Host {
    void sendSync(int nodeId, Sync.Builder sync);

    /** Returns this node's reply to its own request. */
    Sync answerLocalRequest(Sync request);

    boolean isCaughtUp();

    /** See {@link OverdueRecords}. */
    boolean hasOverdueRecord();

    Quorum getRootQuorum();
  }

  private final int nodeId;
  private final long incarnation;
  private final EventLoop loop;
  private final EvidenceTable table;
  private final VoterReplies replies;
  private final Host host;
  private final Pacing pacing = new Pacing();
  private final WaiterQueue waiters;
  private final CoalescedTask roundStart;
  private final CoalescedTask roundTimer;
  private final Pacer roundPacer = new Pacer(ROUND_INTERVAL_NANOS);
  private final CoalescedTask deferralTimer;
  private final LeadershipChecks leadershipChecks;

  // Rounds that have enough replies, and wait for the evidence table to reach their revision.
  private final ArrayDeque<Target> targets = new ArrayDeque<>();

  // Invariant: completedRound <= majorityRound <= startedRound.
  private long startedRound;
  private long majorityRound;
  private long completedRound;
  private long startedNanos;
  // The start of each recent round, at its number modulo the length.
  private final long[] roundStartNanos = new long[4096];
  private long completedNanos;
  private long probedNanos;
  // Since when rounds have been outstanding without any completing.
  private long outstandingSinceNanos;
  private int relayId = RelayTree.NO_RELAY;

  // One round at a time is timed until it has its majority.
  private long timedRound;
  private long timedStartNanos;

  private LongSupplier fenceCounter = () -> 0;
  private long fenceCount;

  // The waiters of the last round, and those that have arrived since its start.
  private int sharedWaiterCount;
  private int newWaiterCount;

  private boolean isRoundNeeded;
  private boolean hasDeferredWaiter;
  private volatile boolean isHealthy;

  Barrier(
      int nodeId,
      long incarnation,
      EventLoop loop,
      EvidenceTable table,
      VoterReplies replies,
      Host host) {
    this.nodeId = nodeId;
    this.incarnation = incarnation;
    this.loop = loop;
    this.table = table;
    this.replies = replies;
    this.host = host;
    this.roundStart = new CoalescedTask(loop, this::startRoundIfDue);
    this.roundTimer = new CoalescedTask(loop, this::startRoundIfDue);
    this.deferralTimer = new CoalescedTask(loop, this::requestDeferredRound);
    String message = "node " + nodeId + " has not caught up with a majority of the root voters";
    this.waiters = new WaiterQueue(message);
    this.leadershipChecks = new LeadershipChecks(nodeId, message + " and of the shard");
    this.startedNanos = loop.getNanoTime();
    this.probedNanos = startedNanos;
  }

  /** Whether a round has completed recently. It is false on the minority side. */
  public boolean isHealthy() {
    return isHealthy;
  }

  public Pacing getPacing() {
    return pacing;
  }

  /** Calls one of the callbacks on the node loop. */
  public void await(Runnable onSuccess, Consumer<RequestException> onFailure) {
    loop.execute(
        () -> {
          waiters.addWaiter(createWaiter(onSuccess, onFailure));
          requestRound();
        });
  }

  /**
   * Like {@link #await}, and also waits until a majority of the group confirms {@code claim}. On a
   * busy node, a waiter that is not urgent shares the round of the next lookup, or a paced one.
   */
  public void awaitAsLeader(
      LeaderClaim claim,
      boolean isUrgent,
      Runnable onSuccess,
      Consumer<RequestException> onFailure) {
    loop.execute(
        () -> {
          leadershipChecks.addWaiter(claim, createWaiter(onSuccess, onFailure));
          long delayNanos =
              isUrgent ? 0 : roundPacer.getDelayNanos(ROUND_INTERVAL_NANOS, loop.getNanoTime());
          if (delayNanos == 0) {
            requestRound();
          } else {
            hasDeferredWaiter = true;
            deferralTimer.scheduleRun(delayNanos);
          }
        });
  }

  /** {@code counter} is {@link Environment#getFenceCount}. */
  void setFenceCounter(LongSupplier counter) {
    fenceCounter = counter;
  }

  void setRelayId(int relayId) {
    this.relayId = relayId;
  }

  private Waiter createWaiter(Runnable onSuccess, Consumer<RequestException> onFailure) {
    newWaiterCount++;
    return new Waiter(startedRound + 1, loop.getNanoTime(), onSuccess, onFailure);
  }

  private void requestRound() {
    isRoundNeeded = true;
    // Waiters that are already in the loop's queue share the round.
    roundStart.queueRun();
  }

  private void requestDeferredRound() {
    if (hasDeferredWaiter) {
      requestRound();
    }
  }

  /**
   * Waiters share the next round while one is in flight, unless that takes long, and during the
   * batch interval.
   */
  private void startRoundIfDue() {
    long remainingNanos = startedNanos + pacing.getBatchIntervalNanos() - loop.getNanoTime();
    if (isRoundNeeded && remainingNanos > 0 && sharedWaiterCount >= MIN_PACED_WAITER_COUNT) {
      roundTimer.scheduleRun(remainingNanos);
    } else if (isRoundNeeded
        && (majorityRound == startedRound
            || (isHealthy && loop.getNanoTime() - startedNanos >= pacing.getOverlapNanos()))) {
      startRound();
    }
  }

  private void startRound() {
    discardRoundsAfterFence();
    isRoundNeeded = false;
    hasDeferredWaiter = false;
    sharedWaiterCount = newWaiterCount;
    newWaiterCount = 0;
    startedNanos = loop.getNanoTime();
    roundPacer.recordFlush(startedNanos);
    if (completedRound == startedRound) {
      outstandingSinceNanos = startedNanos;
    }
    startedRound++;
    roundStartNanos[(int) (startedRound % roundStartNanos.length)] = startedNanos;
    if (timedRound <= majorityRound) {
      timedRound = startedRound;
      timedStartNanos = startedNanos;
    }
    replies.setLocalQuorum(host.getRootQuorum());
    Map<Integer, Sync.Builder> requests = createRequests();
    requests.values().forEach(sync -> sync.setIncarnation(incarnation).setRound(startedRound));
    Sync.Builder localRequest = Objects.requireNonNull(requests.remove(nodeId));
    requests.forEach(host::sendSync);
    Sync localReply = host.answerLocalRequest(localRequest.build());
    recordReply(nodeId, localReply);
    leadershipChecks.refuseEndedClaims(localReply);
    completeWaiters();
  }

  /** Returns the requests of a new round by recipient. This node is always one. */
  private Map<Integer, Sync.Builder> createRequests() {
    long overdueNanos = startedNanos - outstandingSinceNanos - pacing.getHedgeNanos();
    boolean asksAllVoters =
        !isHealthy || overdueNanos >= 0 || startedNanos - probedNanos >= PROBE_INTERVAL_NANOS;
    if (asksAllVoters) {
      probedNanos = startedNanos;
    }
    Map<Integer, Sync.Builder> requests = new LinkedHashMap<>();
    requests.put(nodeId, Sync.newBuilder());
    if (relayId == RelayTree.NO_RELAY || !isHealthy || overdueNanos >= RELAY_TIMEOUT_NANOS) {
      replies.addRequests(requests, asksAllVoters, relayId == RelayTree.NO_RELAY);
    }

    if (relayId != RelayTree.NO_RELAY) {
      requests
          .computeIfAbsent(relayId, _ -> Sync.newBuilder())
          .setIsRelayed(true)
          .setIsSubscription(true);
    }
    leadershipChecks.addRequests(requests, asksAllVoters);
    return requests;
  }

  void recordReply(int senderId, Sync reply) {
    if (reply.getIncarnation() == incarnation) {
      replies.recordReply(senderId, reply);
      leadershipChecks.recordReply(senderId, reply);
    }
  }

  /** Makes all waiters wait for a round that starts after this call. */
  void discardStartedRounds() {
    targets.clear();
    majorityRound = startedRound;
    leadershipChecks.discardRoundsThrough(startedRound);
    isRoundNeeded = true;
  }

  /** Call after a reply, and after the evidence table has advanced. */
  void advance() {
    completeWaiters();
    startRoundIfDue();
  }

  /** A replaced process may have replied before another reply reported its successor. */
  private void discardRoundsAfterFence() {
    long currentCount = fenceCounter.getAsLong();
    if (currentCount != fenceCount) {
      fenceCount = currentCount;
      discardStartedRounds();
    }
  }

  private void completeWaiters() {
    discardRoundsAfterFence();
    Target target = replies.getTarget();
    if (target.round() > majorityRound) {
      addTarget(target);
    }
    // A restarted node answers nothing until its own replica has caught up.
    while (host.isCaughtUp()
        && !targets.isEmpty()
        && targets.getFirst().revision() <= table.getRevision()) {
      completedRound = targets.remove().round();
      if (startedRound - completedRound < roundStartNanos.length) {
        long startNanos = roundStartNanos[(int) (completedRound % roundStartNanos.length)];
        table.getTimes().setConfirmedNanos(startNanos);
      }
      completedNanos = loop.getNanoTime();
      outstandingSinceNanos = completedNanos;
      isHealthy = true;
    }
    // The node stays healthy, because it must still forward writes, such as renewals.
    if (!host.hasOverdueRecord()) {
      waiters.releaseWaiters(completedRound);
      leadershipChecks.releaseWaiters(completedRound);
    }
  }

  private void addTarget(Target target) {
    if (majorityRound < timedRound && timedRound <= target.round()) {
      pacing.recordRoundTrip(loop.getNanoTime() - timedStartNanos);
    }
    majorityRound = target.round();
    if (!targets.isEmpty() && targets.getLast().revision() >= target.revision()) {
      targets.add(new Target(target.round(), targets.removeLast().revision()));
    } else {
      targets.add(target);
    }
  }

  /** Repeats lost requests, probes the voters while idle, and refuses overdue waiters. */
  void tick() {
    long now = loop.getNanoTime();
    if (now - completedNanos > TIMEOUT_NANOS) {
      isHealthy = false;
    }
    if (host.hasOverdueRecord()) {
      waiters.refuseWaiters(
          completedRound,
          "the time to live of a record has ended, and the root group has not committed its expiry");
    }
    // An unhealthy node refuses quickly.
    long cutoffNanos = now - (isHealthy ? TIMEOUT_NANOS : PROBE_INTERVAL_NANOS);
    waiters.expireWaiters(cutoffNanos);
    leadershipChecks.expireWaiters(cutoffNanos);
    boolean hasWaiters = !waiters.isEmpty() || leadershipChecks.hasWaiters();
    long repeatNanos = hasWaiters ? pacing.getHedgeNanos() : PROBE_INTERVAL_NANOS;
    if (!isHealthy || now - startedNanos >= repeatNanos) {
      startRound();
    } else {
      startRoundIfDue();
    }
  }
}
