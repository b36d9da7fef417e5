package dev.factd.core.health;

import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.Ping;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Measures the round trip to a few other nodes, and tells each its result. A node cannot measure
 * itself, because it sends nothing while it gets no CPU time. Pings bypass the event loops' queues,
 * so they show the speed of a machine and not its share of the load. Thread-safe.
 */
public final class RoundTripMonitor {
  private static final int TARGET_COUNT = 4;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Observation(long roundTripMicros, long receivedNanos) {}

  private static final class Target {
    final MovingAverage roundTrip = new MovingAverage();
    final ArrayDeque<Long> unansweredSendNanos = new ArrayDeque<>();
    long lastRoundTripNanos;
  }

  private final int nodeId;
  private final LongSupplier clock;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final Map<Integer, Target> targets = new HashMap<>();
  private final Map<Integer, Observation> observations = new HashMap<>();

  public RoundTripMonitor(int nodeId, LongSupplier clock, BiConsumer<Integer, PeerMessage> sender) {
    this.nodeId = nodeId;
    this.clock = clock;
    this.sender = sender;
  }

  /** Pings the nodes that follow this one in {@code nodeIds}, cyclically. */
  public synchronized void sendPings(List<Integer> nodeIds) {
    int ownIndex = nodeIds.indexOf(nodeId);
    Map<Integer, Target> previousTargets = new HashMap<>(targets);
    targets.clear();
    for (int offset = 1; offset <= Math.min(TARGET_COUNT, nodeIds.size() - 1); offset++) {
      int targetId = nodeIds.get((ownIndex + offset) % nodeIds.size());
      Target target = previousTargets.computeIfAbsent(targetId, _ -> new Target());
      targets.put(targetId, target);
      sendPing(targetId, target);
    }
  }

  private void sendPing(int targetId, Target target) {
    long now = clock.getAsLong();
    target.unansweredSendNanos.removeIf(sentNanos -> now - sentNanos > TIMEOUT_NANOS);
    target.unansweredSendNanos.add(now);
    target.roundTrip.addSample(
        Math.max(target.lastRoundTripNanos, now - target.unansweredSendNanos.getFirst()));
    sendMessage(
        targetId,
        Ping.newBuilder().setSentNanos(now).setRoundTripMicros(target.roundTrip.getMeanMicros()));
  }

  public synchronized void receivePing(int senderId, Ping ping) {
    long now = clock.getAsLong();
    Target target = targets.get(senderId);
    if (!ping.getIsReply()) {
      observations.put(senderId, new Observation(ping.getRoundTripMicros(), now));
      sendMessage(senderId, Ping.newBuilder().setIsReply(true).setSentNanos(ping.getSentNanos()));
    } else if (target != null && target.unansweredSendNanos.contains(ping.getSentNanos())) {
      target.unansweredSendNanos.removeIf(sentNanos -> sentNanos - ping.getSentNanos() <= 0);
      target.lastRoundTripNanos = now - ping.getSentNanos();
    }
  }

  /**
   * Returns the lower median of the round trips that others have measured to this node, or 0. A
   * slow observer thus makes no other node seem slow.
   */
  public synchronized long computeObservedMicros() {
    long now = clock.getAsLong();
    observations.values().removeIf(observation -> now - observation.receivedNanos > TIMEOUT_NANOS);
    long[] sorted =
        observations.values().stream().mapToLong(Observation::roundTripMicros).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private void sendMessage(int receiverId, Ping.Builder ping) {
    sender.accept(receiverId, PeerMessage.newBuilder().setPing(ping).build());
  }
}
