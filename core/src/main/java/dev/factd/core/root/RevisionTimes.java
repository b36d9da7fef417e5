package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.ClockStep;
import dev.factd.core.wire.RootSnapshotHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Relates the wall-clock times of revisions and commits to the present. A wall clock has stepped
 * back if an entry's difference between it and the {@link LogClock} has decreased. The node loop
 * writes, and any thread reads. See journal/stale-age.md.
 */
public final class RevisionTimes {
  /** The two stamps of an entry are rounded separately. */
  private static final long MIN_STEP_MILLIS = 3;

  private static final int MAX_STEP_COUNT = 16;

  /**
   * The times as of one revision.
   *
   * @param wallClockMillis the root leader's wall clock at that revision, or 0 if it is unknown
   * @param offsetMillis the highest difference of the wall clock and log clock since the last step
   * @param appliedMillis the later of {@code wallClockMillis} and this node's wall clock
   * @param appliedNanos this node's monotonic time at {@code appliedMillis}
   * @param stampNanos a monotonic time at which the root leader had read {@code wallClockMillis}
   */
  private record State(
      long wallClockMillis,
      long offsetMillis,
      List<ClockStep> steps,
      long appliedMillis,
      long appliedNanos,
      long stampNanos) {
    /** Returns a time that the root leader's wall clock had reached at {@code nanos}. */
    long getLeaderMillis(long nanos) {
      return wallClockMillis + TimeUnit.NANOSECONDS.toMillis(Math.max(0, nanos - stampNanos));
    }
  }

  private volatile State state = new State(0, 0, List.of(), 0, 0, 0);

  // Null outside a node.
  private @Nullable EventLoop loop;
  private volatile long confirmedNanos;

  void setLoop(EventLoop loop) {
    this.loop = loop;
    confirmedNanos = loop.getNanoTime();
  }

  /** Returns the root leader's wall clock at the last revision, or 0 if it is unknown. */
  long getWallClockMillis() {
    return state.wallClockMillis;
  }

  /** Call before the entry applies. */
  void recordEntry(long revision, long clockMillis, long wallClockMillis) {
    State last = state;
    long offsetMillis = wallClockMillis - clockMillis;
    long stepMillis = last.offsetMillis - offsetMillis;
    if (wallClockMillis == 0 || last.wallClockMillis == 0) {
      setState(wallClockMillis, offsetMillis, last.steps);
    } else if (stepMillis < MIN_STEP_MILLIS) {
      setState(wallClockMillis, Math.max(last.offsetMillis, offsetMillis), last.steps);
    } else {
      List<ClockStep> steps = new ArrayList<>(last.steps);
      steps.add(ClockStep.newBuilder().setRevision(revision).setStepMs(stepMillis).build());
      if (steps.size() > MAX_STEP_COUNT) {
        // A later revision only raises the ages of the changes in between.
        long mergedMillis = steps.removeFirst().getStepMs() + steps.getFirst().getStepMs();
        steps.set(0, steps.getFirst().toBuilder().setStepMs(mergedMillis).build());
      }
      setState(wallClockMillis, offsetMillis, List.copyOf(steps));
    }
  }

  void loadHeader(RootSnapshotHeader header) {
    long offsetMillis = header.getWallClockMs() - header.getClockMs();
    setState(header.getWallClockMs(), offsetMillis, header.getClockStepsList());
  }

  List<ClockStep> getSteps() {
    return state.steps;
  }

  private void setState(long wallClockMillis, long offsetMillis, List<ClockStep> steps) {
    long appliedNanos = loop == null ? 0 : loop.getNanoTime();
    long appliedMillis = loop == null ? 0 : Math.max(wallClockMillis, loop.getWallClockMillis());
    state =
        new State(wallClockMillis, offsetMillis, steps, appliedMillis, appliedNanos, appliedNanos);
  }

  /** The last revision had been stamped at {@code stampNanos}. */
  void learnStampNanos(long stampNanos) {
    State last = state;
    if (stampNanos - last.stampNanos < 0) {
      state =
          new State(
              last.wallClockMillis,
              last.offsetMillis,
              last.steps,
              last.appliedMillis,
              last.appliedNanos,
              stampNanos);
    }
  }

  /** The table has every revision that was stable at {@code nanos}, the start of a barrier. */
  void setConfirmedNanos(long nanos) {
    confirmedNanos = nanos;
  }

  /**
   * Returns a wall-clock time, at most {@code nowMillis}, before which no change was acknowledged
   * that a later read of the table misses. It is not ahead of the root leader's clock, from which
   * all ages count.
   */
  public long getConfirmedMillis(long nowMillis) {
    if (loop == null) {
      return nowMillis;
    }
    long startNanos = confirmedNanos;
    long barrierMillis = nowMillis - Math.ceilDiv(loop.getNanoTime() - startNanos, 1_000_000);
    State current = state;
    if (current.wallClockMillis > 0) {
      barrierMillis = Math.min(barrierMillis, current.getLeaderMillis(startNanos));
    }
    return Math.min(nowMillis, Math.max(barrierMillis, current.wallClockMillis));
  }

  /**
   * Returns the time since a wall clock showed {@code sinceMillis}, at or after {@code revision}.
   * It is negative only if that clock was ahead of the others.
   */
  public long computeElapsedMillis(long sinceMillis, long revision, long nowMillis) {
    State current = state;
    long endMillis = nowMillis;
    if (loop != null && current.appliedMillis > 0) {
      // This node's wall clock may be behind the root leader's, or may have stepped back since.
      long nowNanos = loop.getNanoTime();
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - current.appliedNanos);
      endMillis = Math.max(nowMillis, current.appliedMillis + elapsedMillis);
      endMillis = Math.max(endMillis, current.getLeaderMillis(nowNanos));
    }
    for (ClockStep step : current.steps) {
      endMillis += step.getRevision() > revision ? step.getStepMs() : 0;
    }
    return endMillis - sinceMillis;
  }
}
