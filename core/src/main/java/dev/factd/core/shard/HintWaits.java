package dev.factd.core.shard;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times the tasks that wait only for their hints. The inputs of the last run are a guess, and the
 * next run may not read the stale one, so such a wait expires. Under a backlog every input is late,
 * and an expiry only adds a run that is parked. The timeout therefore follows the longest recent
 * wait that ended by itself. See journal/scheduling.md.
 */
final class HintWaits {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final int TIMEOUT_FACTOR = 4;
  // The longest wait decays by the elapsed time divided by this.
  private static final int DECAY_DIVISOR = 8;

  private record Wait(Task task, int generation) {}

  // Oldest first. In a large cluster nearly every task has one, which a heap would make costly.
  private final ArrayDeque<Wait> waits = new ArrayDeque<>();
  private int count;
  private long longestWaitNanos;
  private long tickNanos;

  HintWaits(long now) {
    tickNanos = now;
  }

  int getCount() {
    return count;
  }

  /** Call after the task has entered WAITING. */
  void startWait(Task task) {
    task.isWaitingForHints = true;
    task.hintWaitStartNanos = tickNanos;
    task.lane.hintWaitCount++;
    count++;
    waits.add(new Wait(task, task.timerGeneration));
  }

  /** Call before the task enters its next state. */
  void endWait(Task task) {
    if (task.isWaitingForHints) {
      task.isWaitingForHints = false;
      task.lane.hintWaitCount--;
      count--;
      if (!task.ignoresHints) {
        long waitNanos =
            Math.min(tickNanos - task.hintWaitStartNanos, MAX_TIMEOUT_NANOS / TIMEOUT_FACTOR);
        longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
      }
    }
  }

  void tick(long now) {
    longestWaitNanos = Math.max(0, longestWaitNanos - (now - tickNanos) / DECAY_DIVISOR);
    tickNanos = now;
  }

  /** Returns a task whose wait has expired, and which now ignores its hints. */
  @Nullable Task pollExpired() {
    long timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, TIMEOUT_FACTOR * longestWaitNanos);
    for (Wait wait; (wait = waits.peek()) != null; waits.remove()) {
      if (wait.generation() == wait.task().timerGeneration) {
        if (tickNanos - wait.task().hintWaitStartNanos < timeoutNanos) {
          return null;
        }
        wait.task().ignoresHints = true;
        return waits.remove().task();
      }
    }
    return null;
  }
}
