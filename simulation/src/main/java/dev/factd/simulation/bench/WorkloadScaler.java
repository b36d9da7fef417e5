package dev.factd.simulation.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Shrinks a workload's counts, rates and slots by one factor, so that a storm keeps its floor and
 * the background traffic keeps its share of the slots.
 */
final class WorkloadScaler {
  /** A smaller family keeps its size, so each of its records keeps its share of the dependents. */
  private static final int MIN_SCALED_COUNT = 100;

  private WorkloadScaler() {}

  static Workload parseScaledFile(Path file, double scale) throws IOException {
    Workload unscaled = WorkloadParser.parseFile(file);
    if (scale == 1) {
      return unscaled;
    }
    ObjectMapper mapper = new ObjectMapper();
    JsonNode json = mapper.readTree(file.toFile());
    Map<String, Integer> counts = new HashMap<>();
    for (JsonNode family : Iterables.concat(json.path("evidence"), json.path("facts"))) {
      int count = family.path("count").asInt();
      int scaledCount = count < MIN_SCALED_COUNT ? count : roundCount(count * scale);
      counts.put(family.path("name").asText(), scaledCount);
      ((ObjectNode) family).put("count", scaledCount);
      if (family.path("tag_count").asInt() >= MIN_SCALED_COUNT) {
        ((ObjectNode) family)
            .put("tag_count", roundCount(family.path("tag_count").asInt() * scale));
      }
    }
    for (JsonNode entry :
        Iterables.concat(json.path("lookups"), json.path("writes"), json.path("events"))) {
      if (entry.path("indexes") instanceof ArrayNode indexes) {
        int count = Objects.requireNonNull(counts.get(entry.path("evidence").asText()));
        List<Integer> scaled =
            indexes.valueStream().map(index -> index.asInt() % count).distinct().toList();
        indexes.removeAll();
        scaled.forEach(indexes::add);
      } else if (entry.has("rate_per_s")) {
        ((ObjectNode) entry).put("rate_per_s", entry.path("rate_per_s").asDouble() * scale);
      }
    }
    // Processes go first, so that each worker keeps its slots and its batch sizes.
    Workload.Workers workers = unscaled.workers();
    double exactProcessCount = workers.processCount() * scale;
    int processCount = roundCount(exactProcessCount);
    json.withObjectProperty("workers")
        .put("processes", processCount)
        .put(
            "workers_per_process",
            roundCount(workers.workersPerProcess() * exactProcessCount / processCount));
    return WorkloadParser.parseJson(mapper.writeValueAsBytes(json));
  }

  private static int roundCount(double count) {
    return (int) Math.max(1, Math.round(count));
  }
}
