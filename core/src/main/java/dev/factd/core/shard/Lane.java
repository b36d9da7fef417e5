package dev.factd.core.shard;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tasks with one cause, or one priority, ordered by depth so that inputs come first. */
final class Lane {
  // Causes that are not key hashes: their low bits are those of a segment.
  static final long UNKNOWN_CAUSE = 3;
  static final long BULK_CAUSE = 7;
  static final long DEFINITION_CAUSE = 11;

  /** Tasks with one depth and function, oldest first. It may hold tasks that have moved on. */
  private record Level(FunctionState function, ArrayDeque<Task> tasks) {}

  final long cause;

  /** Lanes that held dependents of {@code cause} when it changed. */
  final Set<Lane> linkedLanes = new LinkedHashSet<>(0);

  private final TreeMap<Long, Level> levels = new TreeMap<>();

  int taskCount;
  int lowestDepth = Integer.MAX_VALUE;

  /** Tasks that are QUEUED or LEASED. */
  int runningCount;

  boolean isInRotation;
  long turnCount;

  /** The leader has processed a change of the cause. A lookup or a watch may add tasks before. */
  boolean hasSeenChange;

  /** The cause changed again before its repairs were done. */
  boolean isChurning;

  // See CauseProgress.
  int staleDepth;
  int committedDepth;
  long requiredNanos;

  /** When the root leader will publish the next change of the cause, if {@code hasDeadline}. */
  long deadlineNanos;

  boolean hasDeadline;

  Lane(long cause) {
    this.cause = cause;
  }

  boolean isEmpty() {
    return levels.isEmpty();
  }

  boolean hasTaskAtLowestDepth() {
    return !levels.isEmpty() && levels.firstKey() >>> 32 <= lowestDepth;
  }

  void addTask(Task task, boolean isFirst) {
    ArrayDeque<Task> tasks =
        levels
            .computeIfAbsent(getLevelKey(task), _ -> new Level(task.function, new ArrayDeque<>(4)))
            .tasks();
    if (isFirst) {
      tasks.addFirst(task);
    } else {
      tasks.addLast(task);
    }
  }

  private static long getLevelKey(Task task) {
    return (long) task.depth << 32 | task.function.id;
  }

  /** Adds up to {@code count} tasks without a record that follow {@code task} in its level. */
  void collectNextTasks(Task task, int count, List<Task> output) {
    Level level = levels.get(getLevelKey(task));
    if (level != null) {
      for (Task next : Iterables.limit(level.tasks(), count)) {
        if (next.state == Task.State.QUEUED && next.record == null) {
          output.add(next);
        }
      }
    }
  }

  /** Removes a QUEUED task that can start now, from the lowest or the highest depth. */
  @Nullable Task pollTask(boolean isDeepestFirst, int priority, long now) {
    Iterator<Level> iterator = (isDeepestFirst ? levels.reversed() : levels).values().iterator();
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

  private boolean canFinish(FunctionState function, long now) {
    long remainingNanos = deadlineNanos - now;
    // A function slower than half a window starts anyway: its rejections lengthen the window.
    return !hasDeadline
        || remainingNanos < 0
        || remainingNanos > Math.min(function.typicalNanos, FunctionState.SLOW_NANOS);
  }
}
