package dev.factd.core.lookup;

import dev.factd.core.admission.Admission;
import dev.factd.protocol.DurationHistogram;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupStatistics;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts the keys of a node's unfinished and finished lookups. Thread-safe. */
final class LookupCounters {
  private static final long[] BUCKET_LIMITS_MICROS = {
    250,
    500,
    1_000,
    2_500,
    5_000,
    10_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    10_000_000
  };

  static final class Histogram {
    private final LongAdder[] counts = createAdders(BUCKET_LIMITS_MICROS.length + 1);
    private final LongAdder sumMicros = new LongAdder();

    void recordDuration(long durationNanos, int count) {
      if (count > 0) {
        long micros = TimeUnit.NANOSECONDS.toMicros(durationNanos);
        int index = Arrays.binarySearch(BUCKET_LIMITS_MICROS, micros);
        counts[index < 0 ? -index - 1 : index].add(count);
        sumMicros.add(micros * count);
      }
    }

    private DurationHistogram toMessage() {
      DurationHistogram.Builder message =
          DurationHistogram.newBuilder().setSumMicros(sumMicros.sum());
      Arrays.stream(BUCKET_LIMITS_MICROS).forEach(message::addBucketLimitsMicros);
      Stream.of(counts).forEach(count -> message.addBucketCounts(count.sum()));
      return message.build();
    }
  }

  final Admission unreadKeys = new Admission("lookups", 1 << 20);
  final Histogram latency = new Histogram();
  final Histogram staleWait = new Histogram();
  private final Admission forwardedKeys = new Admission("lookups of stale facts", 1 << 18);
  private final Admission waitingKeys = new Admission("waiting lookups", 1 << 18);
  private final LongAdder[] statusCounts = createAdders(FactStatus.values().length);

  private static LongAdder[] createAdders(int count) {
    return Stream.generate(LongAdder::new).limit(count).toArray(LongAdder[]::new);
  }

  /** Lookups that wait have a limit of their own, so that they cannot displace the others. */
  Admission getForwardedKeys(LookupCall call) {
    return call.hasWait ? waitingKeys : forwardedKeys;
  }

  void countResults(int statusNumber, int count) {
    statusCounts[statusNumber].add(count);
  }

  LookupStatistics getStatistics() {
    return LookupStatistics.newBuilder()
        .setValidCount(statusCounts[FactStatus.FACT_STATUS_VALID_VALUE].sum())
        .setStaleCount(statusCounts[FactStatus.FACT_STATUS_STALE_VALUE].sum())
        .setFailedCount(statusCounts[FactStatus.FACT_STATUS_FAILED_VALUE].sum())
        .setNotFoundCount(statusCounts[FactStatus.FACT_STATUS_NOT_FOUND_VALUE].sum())
        .setRefusedCount(statusCounts[FactStatus.FACT_STATUS_REFUSED_VALUE].sum())
        .setLatency(latency.toMessage())
        .setStaleWait(staleWait.toMessage())
        .build();
  }
}
