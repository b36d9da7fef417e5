package dev.factd.bench.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.bench.report.Report;
import dev.factd.bench.run.BenchOptions;
import dev.factd.bench.run.BenchRunner;
import dev.factd.bench.run.DurationConverters;
import dev.factd.bench.run.RunAction;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.Violation;
import dev.factd.client.FactdException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code factd verify}. */
@Command(
    name = "verify",
    description = "Inject random faults into a local cluster under load, and check every promise.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the specification.
public final class VerifyCommand implements Callable<Integer> {
  /** Small limits, so that a run of a minute reaches the outbox quota and takes snapshots. */
  private static final List<String> SERVER_ARGUMENTS =
      List.of(
          "--outbox-quota-bytes=24576",
          "--snapshot-log-bytes=32768",
          "--snapshot-bytes-per-second=1000000",
          "--sweep-interval-ms=2000");

  @Spec private CommandSpec specification;

  @Option(
      names = "--seed",
      required = true,
      paramLabel = "N",
      description = "Determines the graph, the traffic and the order of faults.")
  private long seed;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverters.Seconds.class,
      description = "How long faults are started. At least four are drawn. Default: 120s.")
  private double durationSeconds = 120;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "The JSON report to write, in the format of 'factd bench'.")
  private @Nullable Path reportFile;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "3 or 5. Default: 3 for an odd seed, and 5 for an even one.")
  private @Nullable Integer nodeCount;

  @Option(names = "--replicas", paramLabel = "N", description = "3 or 5. Default: 3.")
  private int replicaCount = 3;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "TYPE",
      description = "Draw only these. Default: all of ${COMPLETION-CANDIDATES}.")
  private List<FaultType> faultTypes = List.of(FaultType.values());

  @Option(
      names = "--rejoin-timeout",
      paramLabel = "DURATION",
      converter = DurationConverters.Seconds.class,
      description =
          "How long a rejoin, or a storm's repair during a fault, may take. Default: 180s.")
  private double rejoinTimeoutSeconds = BenchOptions.DEFAULT_REJOIN_TIMEOUT_SECONDS;

  @Option(
      names = "--server-option",
      paramLabel = "FLAG",
      description = "A flag for every node, as in --server-option=--shards=12. Repeatable.")
  private List<String> serverArguments = new ArrayList<>();

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where to create the run's directory, which remains only after a failure.")
  private @Nullable Path workDirectory;

  @Override
  public Integer call() throws Exception {
    CommandLine commandLine = specification.commandLine();
    Workload workload = VerifyWorkload.createWorkload(seed, durationSeconds, validateCluster());
    BenchOptions options = new BenchOptions();
    options.warmupSeconds = 0;
    options.rejoinTimeoutSeconds = rejoinTimeoutSeconds;
    // With the default fanout, five nodes need no barrier relay.
    List<String> relayArguments = seed % 4 == 0 ? List.of() : List.of("--relay-fanout=1");
    // With five root voters on five nodes, neither a shard nor most nodes can be in the minority.
    // A quarter of the seeds does without those faults, unless --faults names them.
    boolean needsThreeVoters =
        replicaCount == 3
            && (seed % 4 != 0 || faultTypes.size() < FaultType.values().length)
            && (faultTypes.contains(FaultType.SHARD_IN_MINORITY)
                || faultTypes.contains(FaultType.LARGE_MINORITY));
    List<String> voterArguments = needsThreeVoters ? List.of("--max-root-voters=3") : List.of();
    options.serverArguments =
        Stream.of(SERVER_ARGUMENTS, relayArguments, voterArguments, serverArguments)
            .flatMap(List::stream)
            .toList();
    if (workDirectory != null) {
      options.workDirectory = workDirectory;
    }
    // Of three nodes, the largest minority is one node, which the fault partition covers.
    FaultScheduler scheduler =
        new FaultScheduler(
            faultTypes.stream()
                .filter(
                    type ->
                        type != FaultType.LARGE_MINORITY
                            || (workload.cluster().nodeCount() > 3
                                && (needsThreeVoters || replicaCount > 3)))
                .toList());

    LeaseProbe leaseProbe = new LeaseProbe();
    List<RunAction> actions =
        List.of(
            leaseProbe::sendCommits,
            run -> PinnedTraffic.sendDuring(run, scheduler::injectFaults),
            LeadershipCheck::pollNodes);
    PrintWriter output = commandLine.getOut();
    Report report;
    try {
      report = BenchRunner.runWorkload(workload, options, actions, commandLine.getErr());
    } catch (ExecutionException e) {
      output.printf(Locale.ROOT, "Seed %d failed: %s%n", seed, e.getMessage());
      output.flush();
      return 1;
    }

    report.json().put("rejected_probe_commit_count", leaseProbe.getRejectionCount());
    ArrayNode lastingFaults = report.json().putArray("lasting_faults");
    scheduler.getLastingFaults().forEach(type -> lastingFaults.add(type.toString()));
    Multiset<FaultType> injectedFaults = HashMultiset.create(scheduler.getInjectedFaults());
    for (FaultType type : faultTypes) {
      if (type.scope == FaultType.Scope.RECOVERY && report.isSuccessful()) {
        checkRecovery(type, options.workDirectory, report);
        injectedFaults.add(type);
      }
    }
    putFaultCounts(report.json(), workload, injectedFaults);
    for (JsonNode timeout : report.json().path("timeouts")) {
      output.printf(Locale.ROOT, "Seed %d failed: %s%n", seed, timeout.asText());
    }
    output.print(report.formatSummary());
    output.printf(
        "faults: %s %s%n", report.json().get("fault_count"), report.json().get("fault_counts"));
    output.flush();
    if (reportFile != null) {
      report.writeFiles(reportFile);
    }
    return report.isSuccessful() ? 0 : 1;
  }

  private void checkRecovery(FaultType procedure, Path parentDirectory, Report report)
      throws IOException, InterruptedException {
    PrintWriter progress = specification.commandLine().getErr();
    progress.println("checking " + procedure + " on a new cluster");
    Path directory = Files.createTempDirectory(parentDirectory, "factd-" + procedure + "-");
    Set<Violation> violations = new LinkedHashSet<>();
    try {
      int lostCount =
          RecoveryCheck.runProcedure(
              procedure,
              seed,
              directory,
              Duration.ofNanos(Sleeps.toNanos(rejoinTimeoutSeconds)),
              violations::add);
      report.json().withObjectProperty("lost_record_counts").put(procedure.toString(), lostCount);
    } catch (TimeoutException | FactdException | IOException e) {
      report.addTimeout(procedure + " did not finish: " + e.getMessage());
    }
    violations.forEach(report::addViolation);
    if (report.isSuccessful()) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } else {
      progress.println("The logs and data remain in " + directory);
    }
  }

  private Workload.Cluster validateCluster() {
    int nodes = nodeCount != null ? nodeCount : seed % 2 == 0 ? 5 : 3;
    requireOption(durationSeconds > 0, "--duration must be above 0");
    requireOption(rejoinTimeoutSeconds > 0, "--rejoin-timeout must be above 0");
    requireOption(nodes == 3 || nodes == 5, "--nodes must be 3 or 5, but is " + nodes);
    requireOption(
        replicaCount == 3 || replicaCount == nodes,
        String.format(
            Locale.ROOT,
            "--replicas must be 3 or the node count (%d), but is %d",
            nodes,
            replicaCount));
    return new Workload.Cluster(nodes, replicaCount);
  }

  private void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(specification.commandLine(), message);
    }
  }

  private static void putFaultCounts(
      ObjectNode report, Workload workload, Multiset<FaultType> injectedFaults) {
    ObjectNode counts = report.putObject("fault_counts");
    for (FaultType type : FaultType.values()) {
      counts.put(type.toString(), injectedFaults.count(type));
    }
    for (Event event : workload.events()) {
      String name =
          switch (event) {
            case Event.WorkerFault fault -> fault.kind().name().toLowerCase(Locale.ROOT);
            case Event.StopSubscriber _ -> "stop_subscriber";
            default -> null;
          };
      if (name != null) {
        counts.put(name, counts.path(name).asInt() + 1);
      }
    }
    report.put("fault_count", counts.valueStream().mapToInt(count -> count.asInt()).sum());
  }
}
