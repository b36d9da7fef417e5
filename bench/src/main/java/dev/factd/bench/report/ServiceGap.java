package dev.factd.bench.report;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the longest time with requests outstanding and no success, among the requests of one client
 * to one group. Thread-safe.
 */
final class ServiceGap {
  private final LongArrayList startNanos = new LongArrayList();
  private final LongArrayList endNanos = new LongArrayList();
  private final LongArrayList successNanos = new LongArrayList();

  synchronized void addRequest(long requestStartNanos, long requestEndNanos, boolean isSuccess) {
    startNanos.add(requestStartNanos);
    endNanos.add(requestEndNanos);
    if (isSuccess) {
      successNanos.add(requestEndNanos);
    }
  }

  synchronized long computeLongestNanos() {
    startNanos.unstableSort(null);
    endNanos.unstableSort(null);
    successNanos.unstableSort(null);
    long longestNanos = 0;
    long gapStartNanos = 0;
    int successIndex = 0;
    for (int index = 0; index < endNanos.size(); index++) {
      // With both lists sorted, nothing is outstanding between end[i - 1] and a later start[i].
      if (index == 0 || startNanos.getLong(index) > endNanos.getLong(index - 1)) {
        gapStartNanos = startNanos.getLong(index);
      }
      long nanos = endNanos.getLong(index);
      longestNanos = Math.max(longestNanos, nanos - gapStartNanos);
      if (successIndex < successNanos.size() && successNanos.getLong(successIndex) == nanos) {
        successIndex++;
        gapStartNanos = nanos;
      }
    }
    return longestNanos;
  }
}
