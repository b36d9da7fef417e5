package dev.factd.bench.postgres.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** A column of the comparison, and where a report holds it. */
enum Measure {
  RECOVERY_MS("recovery", "ms", true, "/recovery_ms"),
  FLOOR_MS("floor", "ms", true, "/floor_ms"),
  ACK_MS("ack", "ms", true, "/ack_ms"),
  LOOKUP_P99_MS("p99", "ms", true, "/lookups/p99_ms"),
  LOOKUP_P999_MS("p99.9", "ms", true, "/lookups/p999_ms"),
  COMMITS_PER_S("commits", "/s", false, "/peak/commits_per_s"),
  LOOKUPS_PER_S("lookups", "/s", false, "/peak/lookups_per_s"),
  LOOKUPS_PER_SERVER_CPU_S("lookups", "/CPU-s", false, "/peak/lookups_per_server_cpu_s");

  final String heading;
  final String unit;

  /** Lower is better for the times of a storm, and higher for the peak rates. */
  private final boolean isStormTime;

  private final String pointer;

  Measure(String heading, String unit, boolean isStormTime, String pointer) {
    this.heading = heading;
    this.unit = unit;
    this.isStormTime = isStormTime;
    this.pointer = pointer;
  }

  String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the best value among the variants' reports, or NaN if none has it. */
  double selectBestValue(List<JsonNode> variants) {
    DoubleStream values = variants.stream().mapToDouble(this::readValue).filter(Double::isFinite);
    return (isStormTime ? values.min() : values.max()).orElse(Double.NaN);
  }

  /** Returns a ratio that is above 1 if {@code value} is better than {@code baselineValue}. */
  double computeSpeedup(double value, double baselineValue) {
    return isStormTime ? baselineValue / value : value / baselineValue;
  }

  /** Returns NaN for no values, or if any is NaN. */
  static double computeMedian(DoubleStream values) {
    double[] array = values.toArray();
    return array.length == 0 ? Double.NaN : Quantiles.median().compute(array);
  }

  private double readValue(JsonNode report) {
    Stream<JsonNode> nodes = isStormTime ? report.path("storms").valueStream() : Stream.of(report);
    return computeMedian(
        nodes
            .map(node -> node.at(pointer))
            .mapToDouble(node -> node.isNumber() ? node.asDouble() : Double.NaN));
  }
}
