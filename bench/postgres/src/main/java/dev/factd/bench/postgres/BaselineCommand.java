package dev.factd.bench.postgres;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadException;
import dev.factd.bench.workload.WorkloadParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One repetition of the baseline on a new cluster. bench/compare starts it in a new JVM. */
@Command(name = "postgres-baseline")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
public final class BaselineCommand implements Callable<Integer> {
  @Option(names = "--workload", required = true)
  private Path workloadFile;

  @Option(names = "--report", required = true)
  private Path reportFile;

  @Option(names = "--work-directory", required = true)
  private Path workDirectory;

  @Mixin private PostgresOptions options = new PostgresOptions();

  private final long startNanos = System.nanoTime();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BaselineCommand()).execute(arguments));
  }

  /** Throws {@link WorkloadException} for a feature that the baseline does not implement. */
  public static void validateWorkload(Workload workload) {
    requireFeature(
        workload.cluster().equals(new Workload.Cluster(3, 3)), "cluster: 3 nodes and 3 replicas");
    requireFeature(workload.subscriberCount() > 0, "subscribers: at least 1");
    requireFeature(
        workload.events().stream().allMatch(event -> event instanceof Event.Storm),
        "events: only the type storm");
    requireFeature(
        workload.lookups().stream().allMatch(lookups -> lookups.dependentsOf() == null),
        "lookups: no dependents_of");
    for (Workload.FactFamily family : workload.facts()) {
      requireFeature(family.failureFraction() == 0, "facts: no failure_fraction");
      requireFeature(!family.inputs().isEmpty(), "facts: at least one input");
      requireFeature(
          family.inputs().stream().allMatch(input -> input.switchOn() == null),
          "facts: no switch_on");
    }
  }

  @Override
  public Integer call() throws Exception {
    Workload workload = WorkloadParser.parseFile(workloadFile);
    validateWorkload(workload);
    Sleeps.minimizeTimerSlack();
    ObjectNode report =
        JsonNodeFactory.instance.objectNode().put("version", options.checkVersion());
    try (PostgresCluster cluster = new PostgresCluster(options, workDirectory)) {
      Baseline baseline = new Baseline(cluster, new StaticGraph(workload));
      cluster.startPrimary();
      printProgress("loading the graph");
      new GraphLoader(baseline.graph).loadGraph(cluster);
      printProgress("starting the standbys");
      cluster.startStandbys();
      runPhases(baseline, report.putArray("variants"));
      printProgress("checking the final state");
      baseline.checkFinalState();
      AnswerChecker checker = baseline.checker;
      report
          .put("checked_operation_count", checker.getCheckedCount())
          .put("violation_count", checker.getViolationCount());
      Files.writeString(reportFile, report.toPrettyString() + "\n");
      printProgress(
          String.format(
              Locale.ROOT,
              "checked %d answers, %d violations",
              checker.getCheckedCount(),
              checker.getViolationCount()));
      return checker.getViolationCount() == 0 ? 0 : 1;
    }
  }

  /** The peak phases come first, because they warm up the JVM and the buffers for the storms. */
  private void runPhases(Baseline baseline, ArrayNode variants) throws Exception {
    PeakPhases peak = new PeakPhases(baseline);
    printProgress("peak commits");
    variants.add(peak.measureCommits());
    for (int batchSize : PeakPhases.LOOKUP_BATCH_SIZES) {
      printProgress("peak lookups, " + batchSize + " keys per statement");
      variants.add(peak.measureLookups(batchSize));
    }
    for (LookupSender.Variant variant : LookupSender.VARIANTS) {
      printProgress("traffic, " + variant.name() + " lookups");
      variants.add(TrafficPhase.measureTraffic(baseline, variant));
    }
  }

  private void printProgress(String message) {
    System.err.printf("[%6.1f s] %s%n", (double) (System.nanoTime() - startNanos) / 1e9, message);
  }

  private static void requireFeature(boolean condition, String requirement) {
    if (!condition) {
      throw new WorkloadException("The PostgreSQL baseline requires " + requirement);
    }
  }
}
