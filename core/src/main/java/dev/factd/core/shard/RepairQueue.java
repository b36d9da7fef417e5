package dev.factd.core.shard;

import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.CauseProgress;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.ShardMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders QUEUED tasks: those with waiting lookups, recently read ones, those that other tasks wait
 * for, then the rest. The rest has one lane per changed key, and the lanes take turns, so a storm
 * does not delay a small change.
 */
final class RepairQueue {
  // One task in this many comes from the lanes even if tasks with a priority are queued.
  private static final int RESERVED_INTERVAL = 8;
  private static final int CHURN_TURN_INTERVAL = 3;
  private static final int MAX_REPORTED_CAUSES = 128;

  // The cause that changed last comes first.
  private final Long2ObjectLinkedOpenHashMap<Lane> lanes = new Long2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<Lane> rotation = new ArrayDeque<>();
  private final Lane awaited = new Lane(Lane.UNKNOWN_CAUSE);
  private final Lane recentlyRead = new Lane(Lane.UNKNOWN_CAUSE);

  // Tasks that other tasks wait for, or that have already had their turn.
  private final Lane demanded = new Lane(Lane.UNKNOWN_CAUSE);

  // Demanded tasks whose cause is about to change again. They stay QUEUED.
  private final List<Task> postponedTasks = new ArrayList<>();

  // Causes whose dependents are still being found, in no order.
  private final LongOpenHashSet fillingCauses = new LongOpenHashSet();

  // The churning lane that had the last turn.
  private @Nullable Lane reportedLane;
  private long pollCount;
  private long reportCount;

  Lane getLane(long cause) {
    Lane lane = lanes.get(cause);
    if (lane == null) {
      lane = new Lane(cause);
      lanes.putAndMoveToFirst(cause, lane);
    }
    return lane;
  }

  boolean hasAwaitedTasks() {
    return !awaited.isEmpty();
  }

  boolean isEmpty() {
    return rotation.isEmpty() && awaited.isEmpty() && recentlyRead.isEmpty() && demanded.isEmpty();
  }

  /** A task may be added again while it is queued. It is returned once. */
  void addTask(Task task, boolean isFirst) {
    if (task.priority == Task.AWAITED) {
      awaited.addTask(task, false);
    } else if (task.priority == Task.RECENTLY_READ) {
      recentlyRead.addTask(task, isFirst);
    } else if (isFirst) {
      task.isDemanded = true;
      demanded.addTask(task, false);
    } else {
      task.lane.addTask(task, false);
      if (!task.lane.isInRotation) {
        task.lane.isInRotation = true;
        rotation.add(task.lane);
      }
    }
  }

  /**
   * Returns the priority whose worker capacity the next task may use. Awaited tasks keep workers
   * above their normal capacity, so a reserved turn would otherwise never find a worker.
   */
  int getTurnPriority() {
    return isReservedTurn() && hasAwaitedTasks() ? Task.AWAITED : Task.NORMAL;
  }

  private boolean isReservedTurn() {
    return pollCount % RESERVED_INTERVAL == RESERVED_INTERVAL - 1;
  }

  /** Returns a task that can start now, with a priority unless {@code mayUseLanes}. */
  @Nullable Task pollTask(boolean mayUseLanes, long now) {
    Task task = isReservedTurn() && mayUseLanes ? pollLanes(now) : null;
    if (task == null && !awaited.isEmpty()) {
      task = awaited.pollTask(Task.AWAITED, now);
    }
    if (task == null && !recentlyRead.isEmpty()) {
      task = recentlyRead.pollTask(Task.RECENTLY_READ, now);
    }
    if (task == null && !demanded.isEmpty()) {
      task = pollDemanded(now);
    }
    if (task == null && mayUseLanes) {
      task = pollLanes(now);
    }
    pollCount += task == null ? 0 : 1;
    return task;
  }

  private @Nullable Task pollDemanded(long now) {
    Task task = demanded.pollTask(Task.NORMAL, now);
    while (task != null && !task.lane.canFinish(task.function, now)) {
      postponedTasks.add(task);
      task = demanded.pollTask(Task.NORMAL, now);
    }
    return task;
  }

  /** See {@link Lane#collectNextTasks}. {@code task} has no priority, and was polled last. */
  void collectNextTasks(Task task, int count, List<Task> output) {
    (task.isDemanded ? demanded : task.lane).collectNextTasks(task, count, output);
  }

  void requeuePostponedTasks() {
    postponedTasks.reversed().forEach(task -> demanded.addTask(task, true));
    postponedTasks.clear();
  }

  private @Nullable Task pollLanes(long now) {
    int laneCount = rotation.size();
    boolean hasYielded = false;
    for (int turn = 0; turn < (hasYielded ? 2 : 1) * laneCount && !rotation.isEmpty(); turn++) {
      Lane lane = rotation.remove();
      // Most repairs under churn are stale again soon, so such a lane yields most of its turns.
      if (lane.isChurning && turn < laneCount && ++lane.turnCount % CHURN_TURN_INTERVAL != 0) {
        hasYielded = true;
        rotation.add(lane);
        continue;
      }
      // A deeper task would only wait for inputs that are not yet queued.
      boolean mustWait = fillingCauses.contains(lane.cause) && lane.isNextTaskDeep();
      Task task =
          mustWait || lane.isAheadOfPeers(now) ? null : lane.pollTask(getTurnPriority(), now);
      reportedLane = lane.isChurning ? lane : reportedLane;
      lane.isInRotation = !lane.isEmpty();
      if (lane.isInRotation) {
        rotation.add(lane);
      }
      if (task != null) {
        return task;
      }
    }
    return null;
  }

  /** Tells the receiver of {@code message} this shard's position in a churning lane. */
  void attachPosition(ShardMessage.Builder message) {
    if (reportedLane != null && reportedLane.isSynchronized()) {
      message
          .setChurningKeyHash(reportedLane.cause)
          .setLanePosition(reportedLane.getSharedPosition());
    }
  }

  void receivePosition(ShardMessage message, long now) {
    Lane lane = lanes.get(message.getChurningKeyHash());
    if (lane != null) {
      lane.recordPeerPosition(message.getLanePosition(), now);
    }
  }

  void setFilling(long cause, boolean isFilling) {
    if (isFilling) {
      fillingCauses.add(cause);
    } else {
      fillingCauses.remove(cause);
    }
  }

  void recordChange(long keyHash, long version) {
    Lane lane = lanes.getAndMoveToFirst(keyHash);
    if (lane != null) {
      lane.isChurning = lane.hasSeenChange && lane.taskCount > 0;
      if (lane.isChurning) {
        lane.generation = Math.max(lane.generation, version);
      }
      lane.hasSeenChange = true;
      lane.hasDeadline = false;
      lane.committedDepth = 0;
    }
  }

  /** Notes that a dependent of {@code cause} is being repaired in another lane. */
  void linkLanes(long cause, Lane other) {
    if (cause != other.cause && KeyHash.getKind(cause) != KeyHash.SEGMENT) {
      getLane(cause).linkedLanes.add(other);
    }
  }

  void applySchedule(PublicationSchedule schedule, long now) {
    schedule
        .getRemainingNanosMap()
        .forEach(
            (cause, remainingNanos) -> {
              Lane lane = lanes.get((long) cause);
              if (lane != null) {
                lane.setDeadline(remainingNanos, now);
              }
            });
  }

  /** Drops finished lanes, and describes the keys that changed last and have repairs running. */
  RepairReport createReport() {
    RepairReport.Builder report = RepairReport.newBuilder();
    Iterator<Lane> iterator = lanes.values().iterator();
    // Under a backlog, only some reports visit all lanes.
    int remaining = ++reportCount % 100 == 0 ? lanes.size() : MAX_REPORTED_CAUSES;
    while (remaining > 0 && iterator.hasNext()) {
      Lane lane = iterator.next();
      if (!lane.linkedLanes.isEmpty()) {
        lane.linkedLanes.removeIf(linked -> linked.taskCount == 0);
      }
      if (lane.taskCount == 0 && lane.linkedLanes.isEmpty()) {
        iterator.remove();
        continue;
      }
      remaining--;
      if (KeyHash.getKind(lane.cause) != KeyHash.SEGMENT
          && report.getCausesCount() < MAX_REPORTED_CAUSES) {
        describeLane(lane, report);
      }
    }
    return report.build();
  }

  private static void describeLane(Lane lane, RepairReport.Builder report) {
    int runningCount = lane.runningCount;
    long requiredNanos = lane.requiredNanos;
    for (Lane linked : lane.linkedLanes) {
      runningCount += linked.runningCount;
      requiredNanos = Math.max(requiredNanos, linked.requiredNanos);
    }
    if (runningCount > 0 || lane.isChurning) {
      report.addCauses(
          CauseProgress.newBuilder()
              .setKeyHash(lane.cause)
              .setIsRunning(runningCount > 0)
              .setStaleDepth(lane.staleDepth)
              .setCommittedDepth(lane.committedDepth)
              .setRequiredNanos(requiredNanos));
    }
  }
}
