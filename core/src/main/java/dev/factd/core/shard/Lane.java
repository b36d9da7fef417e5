package dev.factd.core.shard;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Iterables;
import dev.factd.core.fact.FactRecord;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tasks with one cause, or one priority, in the order of their {@link Position}s. */
final class Lane {
  // Causes that are not key hashes: their low bits are those of a segment.
  static final long UNKNOWN_CAUSE = 3;
  static final long BULK_CAUSE = 7;
  static final long DEFINITION_CAUSE = 11;

  // A smaller lane is not divided into families.
  private static final int MIN_DIVIDED_TASK_COUNT = 256;
  private static final int FAMILY_BITS = 5;
  private static final int RANK_BITS = 13;
  // How many families the inputs are ahead of their dependents. See journal/scheduling.md.
  private static final int CHURN_DEPTH_STRIDE = 4;
  private static final int MIN_HINT_WAIT_LIMIT = 768;

  /**
   * Older changes come first, so that churn starves no fact; then inputs before their dependents.
   *
   * @param generation the cause's version when the fact went stale, or 0 before it was churning
   * @param family equal, on every shard, for facts with the same first input fact, and for that
   *     input if it reads no fact. Under churn, a window then repairs that input once for all of
   *     them.
   */
  record Position(long generation, int depth, int functionId, int family)
      implements Comparable<Position> {
    /** Under churn, a family's inputs run shortly before it, and so mostly in the same window. */
    int getRank() {
      return depth * (generation == 0 ? 1 << FAMILY_BITS : CHURN_DEPTH_STRIDE) + family;
    }

    @Override
    public int compareTo(Position other) {
      return ComparisonChain.start()
          .compare(generation, other.generation)
          .compare(getRank(), other.getRank())
          .compare(depth, other.depth)
          .compare(functionId, other.functionId)
          .result();
    }
  }

  /** Tasks with one position, oldest first. It may hold tasks that have moved on. */
  private record Level(FunctionState function, ArrayDeque<Task> tasks) {}

  final long cause;

  /** Lanes that held dependents of {@code cause} when it changed. */
  final Set<Lane> linkedLanes = new LinkedHashSet<>(0);

  private final TreeMap<Position, Level> levels = new TreeMap<>();

  int taskCount;
  int lowestDepth = Integer.MAX_VALUE;

  /** Tasks that are QUEUED or LEASED. */
  int runningCount;

  /** Tasks that wait only for their hints. */
  int hintWaitCount;

  boolean isInRotation;
  long turnCount;
  long generation;

  /** The leader has processed a change of the cause. A lookup or a watch may add tasks before. */
  boolean hasSeenChange;

  /** The cause changed again before its repairs were done. */
  boolean isChurning;

  // See CauseProgress.
  int staleDepth;
  int committedDepth;
  long requiredNanos;

  /** When the root leader will publish the next change of the cause, if {@code hasDeadline}. */
  private long deadlineNanos;

  /** Bounds the part of a window in which no lease is granted because of queueing delays. */
  private long maxMarginNanos;

  boolean hasDeadline;

  /** Null until another shard has reported its position. */
  private @Nullable PeerPositions peerPositions;

  Lane(long cause) {
    this.cause = cause;
  }

  boolean isEmpty() {
    return levels.isEmpty();
  }

  void setDeadline(long remainingNanos, long now) {
    hasDeadline = true;
    deadlineNanos = now + remainingNanos;
    maxMarginNanos = remainingNanos / 8;
  }

  /** Whether this lane keeps in step with those of the other shards. */
  boolean isSynchronized() {
    return isChurning && hasDeadline && taskCount >= MIN_DIVIDED_TASK_COUNT && !levels.isEmpty();
  }

  /** Returns the next task's position, without the function id, which differs between shards. */
  long getSharedPosition() {
    Position next = levels.firstKey();
    return next.generation() << RANK_BITS | Math.min(next.getRank(), (1 << RANK_BITS) - 1);
  }

  void recordPeerPosition(long position, long now) {
    if (!isSynchronized()) {
      return;
    }
    if (peerPositions == null) {
      peerPositions = new PeerPositions(getSharedPosition(), now);
    }
    peerPositions.addSample(position);
  }

  /**
   * Whether starting more tasks would demand inputs that other shards need in another window.
   * Starting a task that then waits takes no time, so their number is bounded too.
   */
  boolean isAheadOfPeers(long now) {
    return (isChurning && hintWaitCount >= Math.max(MIN_HINT_WAIT_LIMIT, taskCount >> FAMILY_BITS))
        || (peerPositions != null
            && isSynchronized()
            && peerPositions.isAhead(getSharedPosition(), now));
  }

  Position findPosition(FactRecord record, FunctionState function) {
    return new Position(generation, record.getDepth(), function.id, findFamily(record));
  }

  private int findFamily(FactRecord record) {
    if (taskCount < MIN_DIVIDED_TASK_COUNT) {
      return 0;
    }
    long inputHash = record.getFirstInputFactHash();
    return (int) ((inputHash == 0 ? record.getHash() : inputHash) >>> (Long.SIZE - FAMILY_BITS));
  }

  /** Whether the next task is of the newest change, and deeper than others of that change. */
  boolean isNextTaskDeep() {
    return !levels.isEmpty()
        && levels.firstKey().generation() == generation
        && levels.firstKey().depth() > lowestDepth;
  }

  void addTask(Task task, boolean isFirst) {
    ArrayDeque<Task> tasks =
        levels
            .computeIfAbsent(getPosition(task), _ -> new Level(task.function, new ArrayDeque<>(4)))
            .tasks();
    if (isFirst) {
      tasks.addFirst(task);
    } else {
      tasks.addLast(task);
    }
  }

  private Position getPosition(Task task) {
    return task.lane == this
        ? task.position
        : new Position(0, task.getDepth(), task.function.id, 0);
  }

  /** Adds up to {@code count} tasks without a record that follow {@code task} in its level. */
  void collectNextTasks(Task task, int count, List<Task> output) {
    Level level = levels.get(getPosition(task));
    if (level != null) {
      for (Task next : Iterables.limit(level.tasks(), count)) {
        if (next.state == Task.State.QUEUED && next.record == null) {
          output.add(next);
        }
      }
    }
  }

  /** Removes a QUEUED task that can start now. */
  @Nullable Task pollTask(int priority, long now) {
    Iterator<Level> iterator = levels.values().iterator();
    while (iterator.hasNext()) {
      Level level = iterator.next();
      if (!level.function().canStart(priority) || !canFinish(level.function(), now)) {
        continue;
      }
      Task task = level.tasks().poll();
      while (task != null && task.state != Task.State.QUEUED) {
        task = level.tasks().poll();
      }
      if (level.tasks().isEmpty()) {
        iterator.remove();
      }
      if (task != null) {
        return task;
      }
    }
    return null;
  }

  /** Whether a lease granted now would probably return before the cause changes again. */
  boolean canFinish(FunctionState function, long now) {
    if (!hasDeadline) {
      return true;
    }
    long remainingNanos = deadlineNanos - now;
    // The change itself reaches this leader after the deadline, so the margin extends both ways.
    long marginNanos = Math.min(function.turnaroundNanos * 3 / 4, maxMarginNanos);
    // A function slower than half a window starts anyway: its rejections lengthen the window.
    long computeNanos = Math.min(function.typicalNanos, FunctionState.SLOW_NANOS);
    return remainingNanos < -marginNanos || remainingNanos > Math.max(marginNanos, computeNanos);
  }
}
