package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.wire.Sync;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The quorum barrier. A round asks the root voters for their newest revision, and completes when
 * the evidence table has reached the highest one among a majority. The same messages confirm the
 * leadership of shards. A waiter is served only by a round that started after it arrived. Runs on
 * the node loop, apart from the await methods and {@link #isHealthy}.
 */
public final class Barrier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A shard leader's claim to lead in {@code term}. */
  public record LeaderClaim(int shard, long term, List<Integer> voters) {}

  /** What the barrier needs from its node. */
  interface Host {
    void sendSync(int nodeId, Sync.Builder sync);

    boolean isCaughtUp();

    long getVotingTerm(int shard);
  }

  private record Waiter(
      long round, long arrivalNanos, Runnable onSuccess, Consumer<RequestException> onFailure) {}

  /** A round that has its majority, and waits for the evidence table to reach its revision. */
  private record Target(long round, long revision) {}

  private static final class ShardWaiters {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    // For each replica, the last round in which it had no higher term than the claim.
    final Int2LongOpenHashMap confirmedRounds = new Int2LongOpenHashMap();
    LeaderClaim claim;

    ShardWaiters(LeaderClaim claim) {
      this.claim = claim;
    }
  }

  private final int nodeId;
  private final long incarnation;
  private final EventLoop loop;
  private final EvidenceFeed feed;
  private final EvidenceTable table;
  private final Host host;
  private final Pacing pacing = new Pacing();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Int2ObjectLinkedOpenHashMap<ShardWaiters> shards =
      new Int2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private final Int2LongOpenHashMap repliedRounds = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap repliedRevisions = new Int2LongOpenHashMap();

  // Invariant: completedRound <= majorityRound <= startedRound.
  private long startedRound;
  private long majorityRound;
  private long completedRound;
  private long startedNanos;
  private long completedNanos;

  // One round at a time is timed until it has its majority.
  private long timedRound;
  private long timedStartNanos;

  private boolean isTimerSet;
  private boolean isRoundNeeded;
  private boolean isStartQueued;
  private volatile boolean isHealthy;

  Barrier(
      int nodeId,
      long incarnation,
      EventLoop loop,
      EvidenceFeed feed,
      EvidenceTable table,
      Host host) {
    this.nodeId = nodeId;
    this.incarnation = incarnation;
    this.loop = loop;
    this.feed = feed;
    this.table = table;
    this.host = host;
    this.startedNanos = loop.getNanoTime();
  }

  /** Whether a round has completed recently. It is false on the minority side. */
  public boolean isHealthy() {
    return isHealthy;
  }

  public Pacing getPacing() {
    return pacing;
  }

  /** Calls one of the callbacks on the node loop. Any thread may call this. */
  public void await(Runnable onSuccess, Consumer<RequestException> onFailure) {
    loop.execute(() -> addWaiter(waiters, onSuccess, onFailure));
  }

  /** Like {@link #await}, and also waits until a majority of the shard confirms {@code claim}. */
  public void awaitAsLeader(
      LeaderClaim claim, Runnable onSuccess, Consumer<RequestException> onFailure) {
    loop.execute(
        () -> {
          ShardWaiters shard = shards.computeIfAbsent(claim.shard(), _ -> new ShardWaiters(claim));
          if (claim.term() >= shard.claim.term()) {
            shard.claim = claim;
          }
          addWaiter(shard.waiters, onSuccess, onFailure);
        });
  }

  private void addWaiter(
      ArrayDeque<Waiter> queue, Runnable onSuccess, Consumer<RequestException> onFailure) {
    queue.add(new Waiter(startedRound + 1, loop.getNanoTime(), onSuccess, onFailure));
    isRoundNeeded = true;
    if (!isStartQueued) {
      isStartQueued = true;
      // Waiters that are already in the loop's queue share the round.
      loop.execute(
          () -> {
            isStartQueued = false;
            startRoundIfDue();
          });
    }
  }

  /** Rounds overlap, so that a long round trip does not add up to its double. */
  private void startRoundIfDue() {
    if (!isRoundNeeded) {
      return;
    }
    long elapsedNanos = loop.getNanoTime() - startedNanos;
    long delayNanos = pacing.getRoundIntervalNanos() - elapsedNanos;
    if (delayNanos <= 0) {
      if (majorityRound == startedRound
          || (isHealthy && elapsedNanos >= pacing.getOverlapNanos())) {
        startRound();
      }
    } else if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(
          delayNanos,
          () -> {
            isTimerSet = false;
            startRoundIfDue();
          });
    }
  }

  private void startRound() {
    isRoundNeeded = false;
    startedRound++;
    startedNanos = loop.getNanoTime();
    if (timedRound <= majorityRound) {
      timedRound = startedRound;
      timedStartNanos = startedNanos;
    }
    Map<Integer, Sync.Builder> requests = new LinkedHashMap<>();
    for (int voter : feed.getVoters()) {
      requests.put(voter, Sync.newBuilder());
    }
    for (ShardWaiters shard : shards.values()) {
      if (!shard.waiters.isEmpty()) {
        for (int voter : shard.claim.voters()) {
          requests.computeIfAbsent(voter, _ -> Sync.newBuilder()).addShards(shard.claim.shard());
        }
      }
    }
    requests.values().forEach(sync -> sync.setIncarnation(incarnation).setRound(startedRound));
    Sync.Builder localRequest = requests.remove(nodeId);
    requests.forEach(host::sendSync);
    if (localRequest != null) {
      Sync.Builder reply = createReply(localRequest.build());
      recordReply(nodeId, reply.setReceivedRevision(feed.getReceivedRevision()).build());
    }
    completeWaiters();
  }

  Sync.Builder createReply(Sync request) {
    Sync.Builder reply =
        Sync.newBuilder()
            .setIsReply(true)
            .setIncarnation(request.getIncarnation())
            .setRound(request.getRound())
            .setIsCaughtUp(host.isCaughtUp());
    for (int shard : request.getShardsList()) {
      reply.addShards(shard).addTerms(host.getVotingTerm(shard));
    }
    return reply;
  }

  void recordReply(int senderId, Sync reply) {
    if (reply.getIncarnation() != incarnation) {
      return;
    }
    if (reply.getIsCaughtUp()) {
      repliedRounds.mergeLong(senderId, reply.getRound(), Math::max);
      repliedRevisions.mergeLong(senderId, reply.getReceivedRevision(), Math::max);
    }
    for (int index = 0; index < reply.getShardsCount(); index++) {
      ShardWaiters shard = shards.get(reply.getShards(index));
      if (shard != null && reply.getTerms(index) <= shard.claim.term()) {
        shard.confirmedRounds.mergeLong(senderId, reply.getRound(), Math::max);
      }
    }
  }

  /** Rounds that have not completed need a majority of the new voters. */
  void restartForNewVoters() {
    targets.clear();
    majorityRound = completedRound;
    isRoundNeeded = true;
  }

  /** Call after a reply, and after the evidence table has advanced. */
  void advance() {
    completeWaiters();
    startRoundIfDue();
  }

  private void completeWaiters() {
    List<Integer> voters = feed.getVoters();
    long round = findMajorityRound(voters, repliedRounds);
    if (round > majorityRound) {
      if (majorityRound < timedRound && timedRound <= round) {
        pacing.recordRoundTrip(loop.getNanoTime() - timedStartNanos);
      }
      majorityRound = round;
      long revision = 0;
      for (int voter : voters) {
        if (repliedRounds.get(voter) >= round) {
          revision = Math.max(revision, repliedRevisions.get(voter));
        }
      }
      if (!targets.isEmpty() && targets.getLast().revision() >= revision) {
        revision = targets.removeLast().revision();
      }
      targets.add(new Target(round, revision));
    }
    // A restarted node answers nothing until its own replica has caught up.
    while (host.isCaughtUp()
        && !targets.isEmpty()
        && targets.getFirst().revision() <= table.getRevision()) {
      completedRound = targets.remove().round();
      completedNanos = loop.getNanoTime();
      isHealthy = true;
    }
    releaseWaiters(waiters, completedRound);
    for (ShardWaiters shard : shards.values()) {
      if (!shard.waiters.isEmpty()) {
        long confirmedRound = findMajorityRound(shard.claim.voters(), shard.confirmedRounds);
        releaseWaiters(shard.waiters, Math.min(completedRound, confirmedRound));
      }
    }
  }

  private static long findMajorityRound(List<Integer> voters, Int2LongOpenHashMap rounds) {
    long[] sorted = new long[voters.size()];
    Arrays.setAll(sorted, index -> rounds.get((int) voters.get(index)));
    Arrays.sort(sorted);
    // A node that has not been added to its cluster yet knows no voter.
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static void releaseWaiters(ArrayDeque<Waiter> queue, long round) {
    while (!queue.isEmpty() && queue.getFirst().round() <= round) {
      queue.remove().onSuccess().run();
    }
  }

  /** Repeats lost requests, probes the voters while idle, and refuses overdue waiters. */
  void tick() {
    long now = loop.getNanoTime();
    if (now - completedNanos > TIMEOUT_NANOS) {
      isHealthy = false;
    }
    boolean hasWaiters = expireWaiters(waiters, now, "the root voters");
    for (ShardWaiters shard : shards.values()) {
      hasWaiters |= expireWaiters(shard.waiters, now, "the root voters and of the shard");
    }
    long repeatNanos = hasWaiters ? pacing.getFlushIntervalNanos() : PROBE_INTERVAL_NANOS;
    if (!isHealthy || now - startedNanos >= repeatNanos) {
      startRound();
    }
  }

  /** Returns whether waiters remain. An unhealthy node refuses quickly. */
  private boolean expireWaiters(ArrayDeque<Waiter> queue, long now, String quorum) {
    long timeout = isHealthy ? TIMEOUT_NANOS : PROBE_INTERVAL_NANOS;
    while (!queue.isEmpty() && now - queue.getFirst().arrivalNanos() > timeout) {
      String message = "node " + nodeId + " has not caught up with a majority of " + quorum;
      queue
          .remove()
          .onFailure()
          .accept(new RequestException(ErrorCode.ERROR_CODE_UNAVAILABLE, message));
    }
    return !queue.isEmpty();
  }
}
