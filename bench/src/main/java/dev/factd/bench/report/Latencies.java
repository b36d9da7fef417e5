package dev.factd.bench.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.client.Clients;
import dev.factd.bench.sample.LookupSample;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The latencies of requests, from their scheduled starts. Owned by one thread at a time. */
final class Latencies {
  private final Histogram micros = new Histogram(3);
  private long validCount;
  private long refusedCount;

  static Latencies fromWrites(Collection<Measurements.Write> writes) {
    Latencies latencies = new Latencies();
    for (Measurements.Write write : writes) {
      latencies.addRequest(write.endNanos() - write.scheduledNanos(), !write.isApplied());
    }
    return latencies;
  }

  void addLookup(LookupSample lookup) {
    long minNanos = lookup.isValid() ? 0 : TimeUnit.MILLISECONDS.toNanos(lookup.waitMillis());
    addRequest(Math.max(lookup.endNanos() - lookup.scheduledNanos(), minNanos), lookup.isRefused());
    validCount += lookup.isValid() ? 1 : 0;
  }

  void addLatency(long nanos) {
    micros.recordValue(Math.ceilDiv(Math.max(nanos, 0), 1000));
  }

  void addAll(Latencies other) {
    micros.add(other.micros);
    validCount += other.validCount;
    refusedCount += other.refusedCount;
  }

  long getCount() {
    return micros.getTotalCount();
  }

  long getAnsweredCount() {
    return getCount() - refusedCount;
  }

  @Nullable Double getPercentileMillis(double percentile) {
    return getCount() == 0
        ? null
        : Figures.divideCount(micros.getValueAtPercentile(percentile), 1000);
  }

  ObjectNode toJson(double seconds) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("count", getCount())
        .put("achieved_per_s", Figures.divideCount(getAnsweredCount(), seconds))
        .put("p50_ms", getPercentileMillis(50))
        .put("p99_ms", getPercentileMillis(99))
        .put("p999_ms", getPercentileMillis(99.9))
        .put("max_ms", getPercentileMillis(100))
        .put("refused_fraction", getCount() == 0 ? 0 : (double) refusedCount / getCount());
  }

  ObjectNode toLookupJson(double seconds) {
    return toJson(seconds)
        .put("valid_fraction", Figures.divideCount(validCount, (double) getCount()));
  }

  private void addRequest(long nanos, boolean isRefused) {
    addLatency(isRefused ? Math.max(nanos, Clients.REQUEST_TIMEOUT.toNanos()) : nanos);
    refusedCount += isRefused ? 1 : 0;
  }
}
