package dev.factd.bench.postgres.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.report.Figures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The results of all runs, as a table and as JSON. Owned by one thread. */
final class Comparison {
  static final String FACTD = "factd";
  static final String POSTGRES = "postgres";

  /** With more runs, the table has only the medians, so that it stays under 1,500 characters. */
  private static final int MAX_LISTED_RUN_COUNT = 10;

  /** {@code variants} have the format of {@code factd bench} reports. */
  record Run(String system, int repetition, boolean isSuccessful, List<JsonNode> variants) {}

  private final List<Run> runs = new ArrayList<>();

  void addRun(Run run) {
    runs.add(run);
  }

  boolean isSuccessful() {
    return runs.stream().allMatch(Run::isSuccessful);
  }

  String formatTable() {
    StringBuilder table = new StringBuilder();
    table
        .append(formatRow("", measure -> measure.heading))
        .append(formatRow("", measure -> measure.unit));
    for (Run run : runs.size() <= MAX_LISTED_RUN_COUNT ? runs : List.<Run>of()) {
      String label = run.system() + " " + run.repetition() + (run.isSuccessful() ? "" : " FAIL");
      table.append(
          formatRow(label, measure -> formatValue(measure.selectBestValue(run.variants()))));
    }
    for (String system : listSystems()) {
      table.append(
          formatRow(system + " median", measure -> formatValue(computeMedian(system, measure))));
    }
    if (listSystems().size() > 1) {
      table.append(
          formatRow(
              "factd speedup",
              measure ->
                  formatValue(
                      measure.computeSpeedup(
                          computeMedian(FACTD, measure), computeMedian(POSTGRES, measure)))));
    }
    long failedCount = runs.stream().filter(run -> !run.isSuccessful()).count();
    return table
        + String.format(
            Locale.ROOT,
            "Failed runs, left out of the medians: %d of %d.\n",
            failedCount,
            runs.size());
  }

  ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode entries = json.putArray("runs");
    for (Run run : runs) {
      ObjectNode entry =
          entries
              .addObject()
              .put("system", run.system())
              .put("repetition", run.repetition())
              .put("successful", run.isSuccessful());
      for (Measure measure : Measure.values()) {
        entry.put(measure.getFieldName(), Figures.round(measure.selectBestValue(run.variants())));
      }
    }
    ObjectNode medians = json.putObject("medians");
    for (String system : listSystems()) {
      ObjectNode entry = medians.putObject(system);
      for (Measure measure : Measure.values()) {
        entry.put(measure.getFieldName(), Figures.round(computeMedian(system, measure)));
      }
    }
    return json;
  }

  private List<String> listSystems() {
    return runs.stream().map(Run::system).distinct().toList();
  }

  private double computeMedian(String system, Measure measure) {
    return Measure.computeMedian(
        runs.stream()
            .filter(run -> run.system().equals(system) && run.isSuccessful())
            .mapToDouble(run -> measure.selectBestValue(run.variants())));
  }

  private static String formatRow(String label, Function<Measure, String> cells) {
    return Arrays.stream(Measure.values())
        .map(measure -> " %8s".formatted(cells.apply(measure)))
        .collect(Collectors.joining("", "%-15s".formatted(label), "\n"));
  }

  private static String formatValue(double value) {
    return Double.isFinite(value)
        ? String.format(Locale.ROOT, value < 100 ? "%.2f" : "%.0f", value)
        : "-";
  }
}
