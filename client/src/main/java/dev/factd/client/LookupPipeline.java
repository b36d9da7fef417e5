package dev.factd.client;

import com.google.common.primitives.Longs;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeHealth;
import dev.factd.client.internal.NodeSelector;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ShardMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Sends each lookup to a replica of its shard, in self-clocking batches: lookups go out at once
 * while few sends are unanswered, and otherwise collect until the next response. On congested
 * nodes, a {@link LookupPacer} also spaces the sends.
 */
final class LookupPipeline extends Pipeline<LookupResult, PendingLookup> {
  /** Allows 200,000 lookups a second at a latency of 160 ms. */
  private static final int MAX_WINDOW_SIZE = 32_768;

  /** Above 1, so that a single lookup that waits for a repair delays no other. */
  private static final int MAX_UNANSWERED_SEND_COUNT = 2;

  // The response to a waiting lookup may take minutes, so a timer also releases the next send. It
  // is a third of the round trip within these bounds. The I/O thread resolves no shorter time.
  private static final long MIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** On a congested node, the hold follows the queueing delay, so that messages become fewer. */
  private static final long MAX_CONGESTED_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The detection of a silent node starts at most this late. */
  private static final long MAX_IDLE_TICK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final Map<NodeConnection, LookupStream> streams = new HashMap<>();
  private final LookupPacer pacer = new LookupPacer(System.nanoTime());

  /** The times of the last sends, as a ring whose oldest element is at {@code sendIndex}. */
  private final long[] sendNanos = new long[MAX_UNANSWERED_SEND_COUNT];

  private int sendIndex;

  /** When the newest attempt that has had a response was sent. */
  private long answeredSendNanos = System.nanoTime();

  private long holdNanos = MIN_HOLD_NANOS;
  private boolean isHolding;
  private boolean isHoldTimerSet;

  LookupPipeline(Context context) {
    super(context, new Policy(LookupStream.MAX_KEY_COUNT, MAX_WINDOW_SIZE, Duration.ZERO, false));
    Arrays.fill(sendNanos, answeredSendNanos);
  }

  /** If no send is unanswered, the calling thread may send the lookup. Any thread may call it. */
  CompletableFuture<LookupResult> submitLookup(
      String key, LookupOptions options, boolean isSheddable, long timeoutNanos) {
    return addLookup(
        key, options, isSheddable, timeoutNanos, () -> cluster.executeOrRun(this::sendIfIdle));
  }

  /** For a key that others follow, which can share its message. Any thread may call it. */
  CompletableFuture<LookupResult> queueLookup(
      String key, LookupOptions options, boolean isSheddable, long timeoutNanos) {
    return addLookup(
        key, options, isSheddable, timeoutNanos, () -> cluster.execute(this::handleSubmissions));
  }

  private CompletableFuture<LookupResult> addLookup(
      String key,
      LookupOptions options,
      boolean isSheddable,
      long timeoutNanos,
      BooleanSupplier sender) {
    PermanentException keyError = Failures.validateKey(key);
    if (keyError != null) {
      return CompletableFuture.failedFuture(keyError);
    }
    PendingLookup lookup = new PendingLookup(key, isSheddable);
    pendingCalls.addCall(
        lookup,
        options,
        timeoutNanos + TimeUnit.MILLISECONDS.toNanos(options.waitMillis()),
        sender);
    return lookup;
  }

  /** The lookups of a burst form a batch while the I/O thread wakes up. */
  private void sendIfIdle() {
    if (answeredSendNanos - getSendNanos(1) >= 0 && !hasRetries()) {
      handleSubmissions();
    } else {
      cluster.execute(this::handleSubmissions);
    }
  }

  /** Returns the time of the last send for an {@code age} of 1, and of the one before for 2. */
  private long getSendNanos(int age) {
    return sendNanos[Math.floorMod(sendIndex - age, sendNanos.length)];
  }

  /** A caller that finds the tick scheduled sends its lookup without waking the I/O thread. */
  @Override
  long getIdleTickDelayNanos(NodeHealth health) {
    long intervalNanos = getSendNanos(1) - getSendNanos(2);
    return intervalNanos > MAX_IDLE_TICK_DELAY_NANOS
        ? 0
        : Math.max(
            health.getAllowedSilenceNanos(),
            Math.min(3 * intervalNanos, MAX_IDLE_TICK_DELAY_NANOS));
  }

  /** Records that the attempt sent at {@code sentNanos} has had a response. */
  void recordResponse(long sentNanos) {
    if (sentNanos - answeredSendNanos > 0) {
      answeredSendNanos = sentNanos;
    }
    if (isHolding) {
      handleSubmissions();
    }
  }

  void removeStream(LookupStream stream) {
    streams.remove(stream.getNode());
  }

  @Override
  void handleSubmissions() {
    long nowNanos = System.nanoTime();
    boolean isWindowFull = answeredSendNanos - sendNanos[sendIndex] < 0;
    long delayNanos =
        Math.max(
            isWindowFull ? getSendNanos(1) + holdNanos - nowNanos : 0,
            pacer.computeDelayNanos(pendingCalls.getShortestTimeoutNanos(), nowNanos));
    isHolding = delayNanos > 0 && !cluster.isClosed() && !pendingCalls.hasFullBatch();
    if (!isHolding) {
      pacer.recordSend(pendingCalls.getSubmittedNanos(), nowNanos);
      sendNanos[sendIndex] = nowNanos;
      sendIndex = (sendIndex + 1) % sendNanos.length;
      sendSubmissions();
    } else if (!isHoldTimerSet) {
      isHoldTimerSet = true;
      pendingCalls.recordHold(nowNanos + delayNanos);
      cluster.schedule(this::handleHoldTimer, delayNanos);
    }
  }

  /** The health of congested nodes changes often, which must not end a hold. */
  @Override
  void sendAfterChange() {
    if (!isHolding) {
      sendSubmissions();
    }
  }

  @Override
  boolean isWaiting(Batch<PendingLookup> batch) {
    return ((LookupOptions) batch.options).waitMillis() > 0;
  }

  @Override
  Function<PendingLookup, NodeConnection> createRouter(List<NodeConnection> rankedNodes) {
    NodeSelector selector = cluster.getSelector();
    if (selector.hasEveryShard(rankedNodes.get(0))) {
      return super.createRouter(rankedNodes);
    }
    ShardMap shardMap = ShardMap.of(cluster.getTopology());
    NodeConnection[] nodesByShard = new NodeConnection[shardMap.shardCount()];
    return lookup -> {
      int shard = shardMap.getShard(lookup.key);
      if (nodesByShard[shard] == null) {
        nodesByShard[shard] = selector.chooseReplica(rankedNodes, shard);
      }
      return nodesByShard[shard];
    };
  }

  @Override
  void sendAttempt(Attempt<PendingLookup> attempt, List<PendingLookup> lookups) {
    NodeHealth health = attempt.node.getHealth();
    holdNanos =
        Math.max(
            Longs.constrainToRange(health.getRoundTripNanos() / 3, MIN_HOLD_NANOS, MAX_HOLD_NANOS),
            Math.min(health.getQueueingNanos(), MAX_CONGESTED_HOLD_NANOS));
    pacer.recordMessage(lookups.size(), health.getQueueingNanos());
    streams
        .computeIfAbsent(attempt.node, node -> new LookupStream(this, node))
        .sendAttempt(attempt, lookups);
  }

  private void handleHoldTimer() {
    isHoldTimerSet = false;
    if (isHolding) {
      handleSubmissions();
    }
  }
}
