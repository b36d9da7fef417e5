package dev.factd.simulation.runtime;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.EventLoop;
import dev.factd.transport.Lane;
import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Carries messages between nodes, with delay, loss, duplication, reordering and partitions. */
public final class Network {
  /** The channel of core's peer messages. The channel of a consensus message is its group id. */
  public static final int PEER_CHANNEL = -1;

  /** The channel of the probes with which nodes find a route around a broken link. */
  static final int PROBE_CHANNEL = -2;

  public static final long MAX_LONG_DELAY_NANOS = 2_000 * MILLISECOND;

  /** Selects messages. */
  public interface Filter {
    Filter NONE = (senderId, receiverId, channel) -> false;

    boolean matches(int senderId, int receiverId, int channel);
  }

  /** The probabilities of faults for each message, and the mean of its normal delay. */
  public record Quality(
      long meanDelayNanos,
      double lossProbability,
      double duplicationProbability,
      double longDelayProbability) {
    public static final Quality RELIABLE = new Quality(300 * MICROSECOND, 0, 0, 0);
  }

  private final Scheduler scheduler;
  private final List<Runnable> heldMessages = new ArrayList<>();
  private final Map<Integer, Long> sendDelaysNanos = new HashMap<>();
  private final Map<Integer, Lane> disconnectedLanesByNode = new HashMap<>();
  private Quality quality = Quality.RELIABLE;
  private Filter dropFilter = Filter.NONE;
  private Filter holdFilter = Filter.NONE;
  private long dropFilterTimeNanos;
  private boolean isFencingEnabled;
  private final Map<Integer, NodeRouter> routers = new TreeMap<>();

  public Network(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Quality getQuality() {
    return quality;
  }

  public void setQuality(Quality quality) {
    this.quality = quality;
  }

  /** Adds {@code delayNanos} to every message that a node sends from now on. */
  public void setSendDelay(int senderId, long delayNanos) {
    sendDelaysNanos.put(senderId, delayNanos);
  }

  /** Drops matching messages, also those in flight. Replaces the previous filter. */
  public void dropMessages(Filter filter) {
    dropFilter = filter;
    dropFilterTimeNanos = scheduler.getTimeNanos();
  }

  /** Loses all later Raft entries ({@code BULK}) or barriers ({@code BARRIER}) of a node. */
  public void disconnectLane(int nodeId, Lane lane) {
    disconnectedLanesByNode.put(nodeId, lane);
  }

  public boolean isLaneDisconnected(int senderId, int receiverId, Lane lane) {
    return disconnectedLanesByNode.get(senderId) == lane
        || disconnectedLanesByNode.get(receiverId) == lane;
  }

  /** Holds matching messages until {@link #releaseMessages}. Replaces the previous filter. */
  public void holdMessages(Filter filter) {
    holdFilter = filter;
  }

  /** Sends the held messages, and holds no more. */
  public void releaseMessages() {
    releaseMessagesExcept(Filter.NONE);
  }

  /** Sends the held messages that {@code filter} does not match, and holds those that it does. */
  public void releaseMessagesExcept(Filter filter) {
    holdFilter = filter;
    List<Runnable> released = List.copyOf(heldMessages);
    heldMessages.clear();
    released.forEach(Runnable::run);
  }

  /**
   * Returns whether every message of a channel in one direction was dropped since a scheduler time.
   */
  public boolean isLinkDownSince(int senderId, int receiverId, int channel, long timeNanos) {
    return dropFilterTimeNanos < timeNanos && dropFilter.matches(senderId, receiverId, channel);
  }

  public long drawDelayNanos() {
    return scheduler.drawBoolean(quality.longDelayProbability)
        ? scheduler.drawLogUniform(5 * MILLISECOND, MAX_LONG_DELAY_NANOS)
        : scheduler.getTiming().getMinNetworkDelayNanos()
            + scheduler.drawExponential(quality.meanDelayNanos);
  }

  /** Ignores long delays, as the transport's estimate does. */
  public long getMeanRoundTripNanos(int firstId, int secondId) {
    return 2 * (scheduler.getTiming().getMinNetworkDelayNanos() + quality.meanDelayNanos)
        + sendDelaysNanos.getOrDefault(firstId, 0L)
        + sendDelaysNanos.getOrDefault(secondId, 0L);
  }

  /** Starts the routing of a new run of a node, on {@code loop}. */
  public void attachNode(int nodeId, EventLoop loop, IncarnationTable incarnations) {
    NodeRouter router = new NodeRouter(this, nodeId, loop, incarnations);
    routers.put(nodeId, router);
    router.repeatTicks();
  }

  /** Returns whether the probes of {@code observerId} get no reply from {@code targetId}. */
  public boolean isSilent(int observerId, int targetId) {
    return getRouter(observerId).isSilent(targetId);
  }

  /** Returns the action that gives a node's address back to the process that has it now. */
  public Runnable captureNode(int nodeId) {
    NodeRouter router = getRouter(nodeId);
    return () -> routers.put(nodeId, router);
  }

  /** From now on, each message carries its sender's incarnations, as in the transport. */
  public void enableFencing() {
    isFencingEnabled = true;
  }

  public IncarnationTable getIncarnations(int nodeId) {
    return getRouter(nodeId).incarnations;
  }

  public boolean isIncarnationStoredBy(int nodeId, int peerId) {
    return !isFencingEnabled || getIncarnations(nodeId).isStoredBy(peerId);
  }

  private Runnable addFenceCheck(int senderId, int receiverId, Runnable delivery) {
    Announcement announcement = getIncarnations(senderId).getAnnouncement();
    return () -> {
      IncarnationTable receiver = getIncarnations(receiverId);
      receiver.mergeAnnouncement(senderId, announcement);
      // The transport records only a process that answers at its node's address.
      if (getIncarnations(senderId)
          .getAnnouncement()
          .sender()
          .processId()
          .equals(announcement.sender().processId())) {
        receiver.recordProcess(senderId, announcement.sender());
      }
      if (receiver.isAdmitted(senderId, announcement.sender())) {
        delivery.run();
      } else {
        // The transport's handshake tells a refused process why, even if the peer sends it nothing.
        Announcement reply = receiver.getAnnouncement();
        sendOnLink(
            /* senderId= */ receiverId,
            /* receiverId= */ senderId,
            PROBE_CHANNEL,
            () -> getIncarnations(senderId).mergeAnnouncement(receiverId, reply));
      }
    };
  }

  NodeRouter getRouter(int nodeId) {
    return Objects.requireNonNull(routers.get(nodeId));
  }

  Set<Integer> listNodeIds() {
    return routers.keySet();
  }

  /** Runs {@code delivery} zero or more times. */
  public void sendMessage(int senderId, int receiverId, int channel, Runnable delivery) {
    getRouter(senderId)
        .sendMessage(
            receiverId,
            channel,
            isFencingEnabled && senderId != receiverId
                ? addFenceCheck(senderId, receiverId, delivery)
                : delivery);
  }

  /** Filters and faults apply to each link of a relayed message. */
  void sendOnLink(int senderId, int receiverId, int channel, Runnable delivery) {
    if (holdFilter.matches(senderId, receiverId, channel)) {
      heldMessages.add(() -> sendOnLink(senderId, receiverId, channel, delivery));
      return;
    }
    if (dropFilter.matches(senderId, receiverId, channel)
        || scheduler.drawBoolean(quality.lossProbability)) {
      return;
    }
    do {
      scheduler.schedule(
          drawDelayNanos() + sendDelaysNanos.getOrDefault(senderId, 0L),
          () -> {
            if (!dropFilter.matches(senderId, receiverId, channel)) {
              delivery.run();
            }
          });
    } while (scheduler.drawBoolean(quality.duplicationProbability));
  }
}
