package dev.factd.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Selects the next hop for each peer: the peer itself, or a relay while the direct link is broken.
 *
 * <p>A link with traffic in both directions costs no probe. When a peer stays silent although
 * messages go to it, this node probes it directly and through other nodes, and uses a relay that
 * answers while the direct link does not. A relayed probe makes its target probe too, which finds a
 * link that is broken in one direction.
 *
 * <p>It performs no I/O and reads no clock, so the simulation runs it too. Thread-safe.
 */
public final class RouteTable {
  public static final long TICK_MILLIS = 50;

  /** Probing starts after this many ticks with a message to the peer and none from it. */
  private static final int MAX_UNANSWERED_TICKS = 2;

  /** Probing continues for this long after the last reason for it. */
  private static final int PROBING_TICKS = 20;

  /** A path is replaced by one that has answered a probe this many ticks newer. */
  private static final int MIN_LEAD_TICKS = 3;

  /**
   * The same for replacing a relay that still sends. All paths to a peer with packet loss stall in
   * turn.
   */
  private static final int MIN_RELAY_LEAD_TICKS = 10;

  /** The direct link is used again after it has kept up with the relay for this long. */
  private static final int RECOVERY_TICKS = 20;

  /** A peer counts as failed after this many ticks of use without a message on any path. */
  private static final int MAX_SILENT_TICKS = 5;

  /** Few round trips are sampled, so the longest stall is a multiple of the measured jitter. */
  private static final int JITTER_FACTOR = 4;

  /** Safepoints stall a JVM on a saturated machine for up to 600 ms. */
  private static final int MAX_JITTER_MARGIN_TICKS = 10;

  private static final int RELAYS_PER_PROBE = 2;

  /** A reply repeats the {@code tick} of its request, and returns on the same path. */
  public record Probe(boolean isReply, long tick) {}

  /** The direct links of one node. */
  public interface Links {
    /** {@code nextHopId} is {@code targetId}, or a node that forwards {@code probe} to it. */
    void sendProbe(int nextHopId, int targetId, Probe probe);

    /** Returns the other nodes that may forward messages. */
    List<Integer> listRelayIds();

    /** Returns whether the link to {@code targetId} loses some messages, if not the probes. */
    default boolean isPartlyBroken(int targetId) {
      return false;
    }

    /** Returns the round trip on the route to {@code targetId}, or 0 if it is unknown. */
    default int getRoundTripTicks(int targetId) {
      return 0;
    }

    /**
     * Returns by how much the recent round trips to {@code targetId} have exceeded the shortest.
     */
    default int getJitterTicks(int targetId) {
      return 0;
    }

    default void onRouteChange(int targetId, int nextHopId) {}
  }

  private final Links links;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private long currentTick;

  public RouteTable(Links links) {
    this.links = links;
  }

  /** Returns the node that gets a message for {@code targetId}, and records the route's use. */
  public int selectNextHop(int targetId) {
    Route route = getRoute(targetId);
    route.hasSent = true;
    return route.nextHopId;
  }

  /** Like {@link #selectNextHop}, but records no use. */
  int getNextHop(int targetId) {
    return getRoute(targetId).nextHopId;
  }

  /**
   * Returns whether {@code targetId} has answered on no path for 250 ms of use, plus its round trip
   * and a margin for its jitter. The call counts as a use, so a caller that repeats it in every
   * tick has the peer probed whenever that is silent.
   */
  public boolean isSilent(int targetId) {
    Route route = getRoute(targetId);
    route.hasSent = true;
    return route.silentTickCount
            >= MAX_SILENT_TICKS + links.getRoundTripTicks(targetId) + getJitterMarginTicks(targetId)
        && !route.hasReceived;
  }

  /**
   * A node that lacks CPU time stalls often, and must not count as failed. See
   * journal/overload-failover.md.
   */
  private int getJitterMarginTicks(int nodeId) {
    return Math.min(JITTER_FACTOR * links.getJitterTicks(nodeId), MAX_JITTER_MARGIN_TICKS);
  }

  /**
   * Also true while no relay answers, as during its pause, although routing is then direct. False
   * once the probes have ended, because the peer may have recovered since.
   */
  synchronized boolean needsRelay(int targetId) {
    Route route = getRoute(targetId);
    return route.isRelayed()
        || (route.remainingProbingTicks > 0 && route.unansweredTickCount >= PROBING_TICKS);
  }

  /** Call for each message that arrives on the direct link from {@code senderId}. */
  public void recordDirectMessage(int senderId) {
    getRoute(senderId).hasReceived = true;
  }

  /** Handles a probe from {@code originId}, which {@code previousHopId} has sent or forwarded. */
  public synchronized void receiveProbe(int originId, int previousHopId, Probe probe) {
    Route route = getRoute(originId);
    route.silentTickCount = 0;
    if (!probe.isReply()) {
      links.sendProbe(previousHopId, originId, new Probe(true, probe.tick()));
      route.hasReceivedRelayedProbe |= previousHopId != originId;
    } else if (probe.tick() <= currentTick
        && !(previousHopId == originId && links.isPartlyBroken(originId))) {
      // A reply with a later tick answers a probe from before this node's restart.
      route.answeredTicks.merge(previousHopId, probe.tick(), Math::max);
    }
  }

  /** Call every {@link #TICK_MILLIS}. */
  public synchronized void tick() {
    currentTick++;
    routes.values().forEach(Route::tick);
  }

  private Route getRoute(int targetId) {
    Route route = routes.get(targetId);
    return route != null ? route : routes.computeIfAbsent(targetId, Route::new);
  }

  private final class Route {
    final int targetId;
    // By next hop, the newest probe that was answered.
    final Map<Integer, Long> answeredTicks = new HashMap<>();
    volatile int nextHopId;
    // These three are cleared by each tick.
    volatile boolean hasSent;
    volatile boolean hasReceived;
    boolean hasReceivedRelayedProbe;
    volatile int silentTickCount;
    // Like silentTickCount, but for the direct link alone.
    int unansweredTickCount;
    int remainingProbingTicks;
    long firstProbeTick;
    // The last tick before which a message arrived on the direct link.
    long lastReceivedTick;
    // The last tick at which the direct link lagged behind the relay.
    long lastLagTick;

    Route(int targetId) {
      this.targetId = targetId;
      this.nextHopId = targetId;
    }

    void tick() {
      if (remainingProbingTicks > 0) {
        evaluateReplies();
      }
      boolean isAnswered = hasReceived && !links.isPartlyBroken(targetId);
      unansweredTickCount = isAnswered ? 0 : unansweredTickCount + (hasSent ? 1 : 0);
      int silentTicks = hasReceived ? 0 : silentTickCount + (hasSent ? 1 : 0);
      silentTickCount = silentTicks;

      if (hasReceived) {
        lastReceivedTick = currentTick;
      }
      if (hasReceivedRelayedProbe
          || (hasSent && (isRelayed() || unansweredTickCount >= MAX_UNANSWERED_TICKS))) {
        if (remainingProbingTicks == 0) {
          firstProbeTick = currentTick;
        }
        remainingProbingTicks = PROBING_TICKS;
      }
      hasSent = false;
      hasReceived = false;
      hasReceivedRelayedProbe = false;
      if (remainingProbingTicks > 0) {
        sendProbes();
      }
    }

    private void evaluateReplies() {
      answeredTicks.values().removeIf(tick -> tick < firstProbeTick);
      answeredTicks.forEach(
          (hopId, tick) -> {
            // A hop whose reply is older would be abandoned below, in every tick.
            if (currentTick - tick <= getReplyTimeoutTicks(hopId)
                && tick - getAnsweredTick(nextHopId) >= getRequiredLeadTicks(hopId)) {
              setNextHop(hopId);
            }
          });
      if (getAnsweredTick(nextHopId) - getAnsweredTick(targetId) >= MIN_LEAD_TICKS) {
        lastLagTick = currentTick;
      }
      // Routing is direct also if no path answers, because the target itself has then failed.
      if (--remainingProbingTicks == 0
          || currentTick - lastLagTick >= RECOVERY_TICKS
          || currentTick - getAnsweredTick(nextHopId) > getReplyTimeoutTicks(nextHopId)) {
        setNextHop(targetId);
      }
      if (!isRelayed() && answeredTicks.containsKey(targetId)) {
        remainingProbingTicks = 0;
      }
    }

    /**
     * If the relay's own replies are late too, the direct link's delay is no fault of that link.
     */
    private int getRequiredLeadTicks(int hopId) {
      if (!isRelayed()) {
        return MIN_LEAD_TICKS + getJitterMarginTicks(hopId);
      }
      return hasLiveRelay() ? MIN_RELAY_LEAD_TICKS : MIN_LEAD_TICKS;
    }

    private void sendProbes() {
      Probe probe = new Probe(false, currentTick);
      links.sendProbe(targetId, targetId, probe);
      if (currentTick == firstProbeTick) {
        return;
      }
      if (isRelayed()) {
        links.sendProbe(nextHopId, targetId, probe);
      }
      List<Integer> relayIds =
          links.listRelayIds().stream().filter(id -> id != targetId && id != nextHopId).toList();
      for (int count = 0; count < Math.min(RELAYS_PER_PROBE, relayIds.size()); count++) {
        int index = (int) ((currentTick * RELAYS_PER_PROBE + count + targetId) % relayIds.size());
        links.sendProbe(relayIds.get(index), targetId, probe);
      }
    }

    /** A path through a relay has two links. */
    private int getReplyTimeoutTicks(int hopId) {
      return PROBING_TICKS + 2 * links.getRoundTripTicks(hopId);
    }

    private long getAnsweredTick(int hopId) {
      return answeredTicks.getOrDefault(hopId, firstProbeTick - 1);
    }

    private boolean isRelayed() {
      return nextHopId != targetId;
    }

    private boolean hasLiveRelay() {
      return isRelayed() && currentTick - getRoute(nextHopId).lastReceivedTick < MIN_LEAD_TICKS;
    }

    private void setNextHop(int hopId) {
      if (hopId != nextHopId) {
        nextHopId = hopId;
        links.onRouteChange(targetId, hopId);
      }
    }
  }
}
