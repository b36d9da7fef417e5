package dev.factd.checker;

import dev.factd.checker.history.Times;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** The highest revision or version that had been observed before any given time. Immutable. */
final class LowerBounds {
  private final long[] times;
  // values[i] is the maximum over the observations of the same clock up to times[i].
  private final long[] values;

  <T> LowerBounds(List<T> observations, ToLongFunction<T> getTime, ToLongFunction<T> getValue) {
    times = new long[observations.size()];
    values = new long[times.length];
    Arrays.setAll(times, i -> getTime.applyAsLong(observations.get(i)));
    Arrays.sort(times);
    for (T observation : observations) {
      int index = countTimesBefore(getTime.applyAsLong(observation));
      values[index] = Math.max(values[index], getValue.applyAsLong(observation));
    }
    for (int i = 1; i < times.length; i++) {
      if (Times.isSameClock(times[i - 1], times[i])) {
        values[i] = Math.max(values[i], values[i - 1]);
      }
    }
  }

  /** Returns 0 if nothing had been observed on the clock of {@code time}. */
  long getBound(long time) {
    int index = countTimesBefore(time) - 1;
    return index >= 0 && Times.isSameClock(times[index], time) ? values[index] : 0;
  }

  private int countTimesBefore(long time) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
