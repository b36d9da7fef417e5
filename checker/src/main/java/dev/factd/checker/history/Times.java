package dev.factd.checker.history;

import java.util.Locale;

/**
 * Times of a history that has been read. The high bits of each time identify its clock, so sorting
 * groups times by clock, and times of different clocks are never ordered by {@link #isBefore}.
 */
public final class Times {
  /** Later than every time of every clock. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A time that is not known to be later than any other. */
  public static final long UNKNOWN = 0;

  private static final int CLOCK_SHIFT = 51;
  private static final long ORIGIN_NANOS = 1L << (CLOCK_SHIFT - 1);

  private Times() {}

  static long getOrigin(int clockIndex) {
    return ((long) clockIndex << CLOCK_SHIFT) + ORIGIN_NANOS;
  }

  public static boolean isSameClock(long first, long second) {
    return first >>> CLOCK_SHIFT == second >>> CLOCK_SHIFT;
  }

  /** Returns whether {@code first} is known to be earlier than {@code second}. */
  public static boolean isBefore(long first, long second) {
    return first < second && (isSameClock(first, second) || second == NEVER);
  }

  /** Returns the earlier time, or {@link #UNKNOWN} if the two cannot be ordered. */
  public static long getEarliest(long first, long second) {
    return isSameClock(first, second) || Math.max(first, second) == NEVER
        ? Math.min(first, second)
        : UNKNOWN;
  }

  /** Formats a time as seconds since the first history file of its clock was created. */
  public static String formatTime(long time) {
    if (time == NEVER || time == UNKNOWN) {
      return time == NEVER ? "never" : "unknown";
    }
    int clockIndex = (int) (time >>> CLOCK_SHIFT);
    String seconds = String.format(Locale.ROOT, "%.6fs", (time - getOrigin(clockIndex)) / 1e9);
    return clockIndex == 0 ? seconds : seconds + "@clock" + clockIndex;
  }
}
