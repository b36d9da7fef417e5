package dev.factd.core.repair.policy;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which repair gets the next slot. Groups of traffic classes share the slot time by weight,
 * as do the classes of a group and the flows of a class, and a flow goes by rank. The policy has no
 * clock and no side effects. One thread uses an instance.
 *
 * <p>{@link #peekRepair} selects a repair. The methods that refer to the <em>selected</em> repair
 * may follow it only if no repair was added in between.
 */
public final class RepairPolicy<R extends Repair> {
  /** Awaited repairs that were added within this many intervals keep their order. */
  static final int INTERVALS_PER_EPOCH = 10;

  /** From this read level on, a fact is repaired after every change of a churning key. */
  static final int POPULAR_READ_LEVEL = 4;

  /** Greater depths have the same rank. */
  public static final int MAX_DEPTH = (1 << 10) - 1;

  /** A storm's share grows by this factor while other repairs wait for its facts. */
  private static final int REQUESTED_WEIGHT_FACTOR = 3;

  private enum ClassGroup {
    AWAITED(28),
    CHANGE(4),
    CHURN(2),
    POPULAR_CHURN(1),
    RETRY(1);

    final int weight;

    ClassGroup(int weight) {
      this.weight = weight;
    }
  }

  private enum TrafficClass {
    AWAITED(ClassGroup.AWAITED, 1),
    SMALL_CHANGE(ClassGroup.CHANGE, 4),
    STORM(ClassGroup.CHANGE, 1),
    CHURN(ClassGroup.CHURN, 1),
    POPULAR_CHURN(ClassGroup.POPULAR_CHURN, 1),
    RETRY(ClassGroup.RETRY, 1);

    final ClassGroup group;

    /** Within the group. */
    final int weight;

    TrafficClass(ClassGroup group, int weight) {
      this.group = group;
      this.weight = weight;
    }
  }

  private final class GroupQueue extends FairQueue.Member {
    final FairQueue<ClassQueue> classes = new FairQueue<>();
  }

  private final class ClassQueue extends FairQueue.Member {
    final TrafficClass trafficClass;
    final GroupQueue parent;
    final Long2ObjectMap<Flow> flowsById = new Long2ObjectOpenHashMap<>();
    final FairQueue<Flow> flows = new FairQueue<>();

    ClassQueue(TrafficClass trafficClass) {
      this.trafficClass = trafficClass;
      this.parent = groupQueues.computeIfAbsent(trafficClass.group, _ -> new GroupQueue());
    }

    boolean isLive(R repair) {
      return repair.isQueued() && repair.isAwaited() == (trafficClass == TrafficClass.AWAITED);
    }
  }

  private final class Flow extends FairQueue.Member {
    final ClassQueue parent;
    final long id;
    final RankedQueue<R> repairs;
    // In the present interval.
    int waitCount;
    boolean isPaused;

    Flow(ClassQueue parent, long id) {
      this.parent = parent;
      this.id = id;
      this.repairs = new RankedQueue<>(parent::isLive);
    }

    boolean isLimited() {
      return waitCount > 0 || isPaused;
    }

    void activate() {
      parent.flows.addMember(this);
      parent.parent.classes.addMember(parent);
      groups.addMember(parent.parent);
    }
  }

  private final Map<TrafficClass, ClassQueue> classQueues = new EnumMap<>(TrafficClass.class);
  private final Map<ClassGroup, GroupQueue> groupQueues = new EnumMap<>(ClassGroup.class);
  private final FairQueue<GroupQueue> groups = new FairQueue<>();
  private final List<Flow> limitedFlows = new ArrayList<>();
  private long intervalCount;
  private int maxWaitCount;

  /** See {@link #startInterval} for {@code maxWaitCount}. */
  public RepairPolicy(int maxWaitCount) {
    this.maxWaitCount = maxWaitCount;
  }

  /** Adds a queued repair. Add it again when its properties change; it is selected only once. */
  public void addRepair(R repair) {
    addRepair(repair, repair);
  }

  /** Adds {@code repair} with the class, flow and rank of {@code properties}. */
  public void addRepair(R repair, Repair properties) {
    long depth = Math.min(properties.getDepth(), MAX_DEPTH);
    long readRank = (long) (Repair.MAX_READ_LEVEL - properties.getReadLevel()) << 10 | depth;
    if (properties.isAwaited()) {
      // Under overload the oldest lookups are about to time out, so the newest epoch comes first.
      long epoch = intervalCount / INTERVALS_PER_EPOCH;
      addToClass(
          TrafficClass.AWAITED,
          repair,
          properties,
          -((long) properties.getReadLevel() << 48 | epoch));
    } else if (properties.isRetry()) {
      addToClass(TrafficClass.RETRY, repair, properties, 0);
    } else if (!properties.isChurning()) {
      TrafficClass trafficClass =
          properties.isInStorm() ? TrafficClass.STORM : TrafficClass.SMALL_CHANGE;
      if (properties.isRequested() && !properties.hasReceivedInputs()) {
        // Each level of every shard waits for the previous level of the slowest shard.
        addToFlow(trafficClass, repair, properties, Long.MIN_VALUE + 1 + depth);
      } else {
        addToClass(trafficClass, repair, properties, readRank);
      }
    } else {
      boolean isPopular = properties.getReadLevel() >= POPULAR_READ_LEVEL;
      if (isPopular) {
        addToClass(TrafficClass.POPULAR_CHURN, repair, properties, readRank);
      }
      // The inputs of popular facts would otherwise use up the share of the others.
      if (!isPopular || !properties.isExpedited()) {
        // Facts that share an input are adjacent, so that one repair of that input serves them all.
        long bucket = Byte.toUnsignedLong(properties.getInputHashBucket()) >>> 3;
        addToClass(
            TrafficClass.CHURN,
            repair,
            properties,
            properties.getStaleRevision() << 15 | bucket << 10 | depth);
      }
    }
  }

  /** Adds a repair that must not displace others, whatever {@link Repair#isRetry} says. */
  public void addRetry(R repair) {
    if (repair.isAwaited()) {
      addRepair(repair);
    } else {
      addToClass(TrafficClass.RETRY, repair, repair, 0);
    }
  }

  private void addToClass(TrafficClass trafficClass, R repair, Repair properties, long rank) {
    // A backlog requests all its inputs at once. If their dependents had to follow all of them, the
    // next change would supersede the repaired inputs before any was used.
    long expeditedRank = Long.MIN_VALUE + (properties.hasReceivedInputs() ? 0 : 1);
    addToFlow(trafficClass, repair, properties, properties.isExpedited() ? expeditedRank : rank);
  }

  private void addToFlow(TrafficClass trafficClass, R repair, Repair properties, long rank) {
    ClassQueue queue = classQueues.computeIfAbsent(trafficClass, ClassQueue::new);
    long flowId = properties.getFlowId();
    Flow flow = queue.flowsById.get(flowId);
    if (flow == null) {
      flow = new Flow(queue, flowId);
      queue.flowsById.put(flowId, flow);
      if (trafficClass == TrafficClass.STORM) {
        reclassifySmallChange(flowId);
      }
    }
    flow.repairs.addElement(rank, repair);
    flow.activate();
  }

  /** The first repairs of a storm were added as a small change. */
  private void reclassifySmallChange(long flowId) {
    ClassQueue queue = classQueues.get(TrafficClass.SMALL_CHANGE);
    Flow flow = queue == null ? null : queue.flowsById.get(flowId);
    if (flow != null) {
      flow.repairs.removeAll().forEach(this::addRepair);
    }
  }

  /** Frees the entries that repeated additions have left. It visits every entry. */
  public void removeDuplicates() {
    for (ClassQueue queue : classQueues.values()) {
      queue.flowsById.values().forEach(flow -> flow.repairs.removeDuplicates());
    }
  }

  /** Selects the repair that should start next, or returns null if none may start. */
  public @Nullable R peekRepair() {
    for (GroupQueue group; (group = groups.peekFirst()) != null; groups.removeFirst()) {
      R repair = peekRepair(group.classes);
      if (repair != null) {
        return repair;
      }
    }
    return null;
  }

  private @Nullable R peekRepair(FairQueue<ClassQueue> classes) {
    for (ClassQueue queue; (queue = classes.peekFirst()) != null; classes.removeFirst()) {
      for (Flow flow; (flow = queue.flows.peekFirst()) != null; queue.flows.removeFirst()) {
        R repair = flow.isPaused ? null : flow.repairs.peekFirst();
        if (repair != null && (repair.isExpedited() || flow.waitCount < maxWaitCount)) {
          return repair;
        }
        if (!flow.isLimited()) {
          queue.flowsById.remove(flow.id);
        }
      }
    }
    return null;
  }

  /** Returns the selected repair and those that probably follow it. Some may not be queued. */
  public Iterable<R> getUpcomingRepairs() {
    return getSelectedFlow().repairs.getFirstBucket();
  }

  /** Removes the selected repair, which now takes a slot for about {@code slotNanos}. */
  public void recordStart(long slotNanos) {
    Flow flow = getSelectedFlow();
    R repair = flow.repairs.getFirstBucket().remove();
    flow.parent.flows.chargeFirst(slotNanos / repair.getFlowWeight());
    TrafficClass trafficClass = flow.parent.trafficClass;
    boolean isRequested = trafficClass == TrafficClass.STORM && repair.isRequested();
    int weight = trafficClass.weight * (isRequested ? REQUESTED_WEIGHT_FACTOR : 1);
    flow.parent.parent.classes.chargeFirst(slotNanos / weight);
    groups.chargeFirst(slotNanos / trafficClass.group.weight);
  }

  /** Removes the selected repair, which now waits for an input. */
  public void recordWait() {
    Flow flow = getSelectedFlow();
    if (!flow.repairs.getFirstBucket().remove().isExpedited()) {
      limitFlow(flow).waitCount++;
    }
  }

  /** Returns the id of the flow from which the selected repair came. */
  public long getSelectedFlowId() {
    return getSelectedFlow().id;
  }

  /** Selects no repair from the flow of the selected one until the next interval. */
  public void pauseFlow() {
    limitFlow(getSelectedFlow()).isPaused = true;
  }

  /**
   * Begins an interval in which each flow may make {@code maxWaitCount} further repairs wait.
   * Waiting takes no slot, so without this limit a storm would request all its inputs at once.
   */
  public void startInterval(int maxWaitCount) {
    this.maxWaitCount = maxWaitCount;
    intervalCount++;
    for (Flow flow : limitedFlows) {
      flow.waitCount = 0;
      flow.isPaused = false;
      flow.activate();
    }
    limitedFlows.clear();
  }

  private Flow limitFlow(Flow flow) {
    if (!flow.isLimited()) {
      limitedFlows.add(flow);
    }
    return flow;
  }

  private Flow getSelectedFlow() {
    GroupQueue group = Objects.requireNonNull(groups.peekFirst());
    ClassQueue queue = Objects.requireNonNull(group.classes.peekFirst());
    return Objects.requireNonNull(queue.flows.peekFirst());
  }
}
