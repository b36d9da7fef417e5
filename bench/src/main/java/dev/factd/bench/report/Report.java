package dev.factd.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.CheckResult;
import dev.factd.checker.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The result of a run, in the format of workloads/README.md. */
public record Report(ObjectNode json) {
  /** Combines the checker's verdict with the measured {@code figures}. */
  public static Report create(
      Workload workload, CheckResult check, boolean hasFinalWaitSucceeded, ObjectNode figures) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", workload.name())
            .put("seed", workload.seed())
            .put("duration_s", workload.durationSeconds())
            .put("violation_count", check.violationCount())
            .put("converged", hasFinalWaitSucceeded && check.isConverged())
            .put("operation_count", check.operationCount())
            .put("checked_operation_count", check.checkedOperationCount())
            .put("constrained_lookup_count", check.constrainedLookupCount())
            .put("no_quorum_lookup_count", check.noQuorumLookupCount())
            .put("unconverged_fact_count", check.unconvergedFactCount());
    ObjectNode counts = json.putObject("violation_counts");
    check.violationCounts().forEach((rule, count) -> counts.put(rule.name(), count));
    ArrayNode violations = json.putArray("violations");
    check.violations().forEach(violation -> violations.add(violation.toString()));
    json.setAll(figures);
    json.withObjectProperty("notices")
        .put("delivered_count", check.deliveredNoticeCount())
        .put("missing_count", check.missingNoticeCount())
        .put("duplicate_count", check.duplicateNoticeCount());
    return new Report(json);
  }

  /** Adds a violation that was found outside the history. */
  public void addViolation(Violation violation) {
    ObjectNode counts = json.withObjectProperty("violation_counts");
    counts.put(violation.rule().name(), counts.path(violation.rule().name()).asLong() + 1);
    json.put("violation_count", json.path("violation_count").asLong() + 1);
    json.withArrayProperty("violations").add(violation.toString());
  }

  public void addTimeout(String description) {
    json.put("converged", false).withArrayProperty("timeouts").add(description);
  }

  public boolean isSuccessful() {
    return json.path("violation_count").asLong() == 0 && json.path("converged").asBoolean();
  }

  /** Returns a few lines with the key figures. */
  public String formatSummary() {
    return Summary.formatSummary(json);
  }

  /** Writes the JSON file, and beside it a self-contained page with the extension .html. */
  public void writeFiles(Path jsonFile) throws IOException {
    MoreFiles.createParentDirectories(jsonFile);
    Files.writeString(jsonFile, json.toPrettyString() + "\n");
    ObjectNode pageData = json.deepCopy().put("summary", formatSummary());
    // The escape keeps the workload's strings from ending the script element.
    String page =
        Resources.toString(Resources.getResource(Report.class, "report.html"), UTF_8)
            .replace("REPORT_JSON", pageData.toString().replace("<", "\\u003c"));
    String name = jsonFile.getFileName().toString().replaceFirst("\\.json$", "");
    Files.writeString(jsonFile.resolveSibling(name + ".html"), page);
  }
}
