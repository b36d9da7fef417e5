package dev.factd.bench.report;

import dev.factd.bench.timing.Interval;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the longest time with requests outstanding and no success, among the requests of one client
 * to one group. Thread-safe.
 */
final class ServiceGap {
  private final LongArrayList startNanos = new LongArrayList();
  private final LongArrayList endNanos = new LongArrayList();
  private final LongArrayList successNanos = new LongArrayList();

  /** {@code groupKey} identifies the client and the group. It is computed only if needed. */
  record Request(LongSupplier groupKey, long startNanos, long endNanos, boolean isSuccess) {}

  /** Returns the longest gap of any client and group that overlaps {@code window}. */
  static long findLongestNanos(Supplier<Stream<Request>> requests, Interval window) {
    // A slow request reaches beyond the window, and the successes there end its gap too.
    LongSummaryStatistics bounds =
        requests
            .get()
            .filter(request -> window.overlaps(request.startNanos(), request.endNanos()))
            .flatMapToLong(request -> LongStream.of(request.startNanos(), request.endNanos()))
            .summaryStatistics();
    Interval span = new Interval(bounds.getMin(), bounds.getMax());
    Map<Long, ServiceGap> gaps = new ConcurrentHashMap<>();
    requests
        .get()
        .filter(request -> span.overlaps(request.startNanos(), request.endNanos()))
        .forEach(
            request ->
                gaps.computeIfAbsent(request.groupKey().getAsLong(), _ -> new ServiceGap())
                    .addRequest(request.startNanos(), request.endNanos(), request.isSuccess()));
    return gaps.values().parallelStream()
        .mapToLong(gap -> gap.computeLongestNanos(window))
        .max()
        .orElse(0);
  }

  private synchronized void addRequest(
      long requestStartNanos, long requestEndNanos, boolean isSuccess) {
    startNanos.add(requestStartNanos);
    endNanos.add(requestEndNanos);
    if (isSuccess) {
      successNanos.add(requestEndNanos);
    }
  }

  private synchronized long computeLongestNanos(Interval window) {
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
      if (window.overlaps(gapStartNanos, nanos)) {
        longestNanos = Math.max(longestNanos, nanos - gapStartNanos);
      }
      if (successIndex < successNanos.size() && successNanos.getLong(successIndex) == nanos) {
        successIndex++;
        gapStartNanos = nanos;
      }
    }
    return longestNanos;
  }
}
