package dev.factd.bench;

import dev.factd.bench.agent.JoinCommand;
import dev.factd.bench.agent.NodeCommand;
import dev.factd.bench.calls.CallsCommand;
import dev.factd.bench.report.Report;
import dev.factd.bench.run.BenchOptions;
import dev.factd.bench.run.BenchRunner;
import dev.factd.bench.run.DurationConverters;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadParser;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code factd bench}. */
@Command(
    name = "bench",
    description = "Run a workload file on real processes, check every answer, and write a report.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    subcommands = {JoinCommand.class, NodeCommand.class, CallsCommand.class})
@SuppressWarnings("NullAway.Init") // picocli sets the specification.
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  // Not declared as required, which would also apply to the subcommand.
  @Option(names = "--workload", paramLabel = "FILE", description = "The workload. Required.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "The JSON report to write. A page with the extension .html is written too.")
  private @Nullable Path reportFile;

  @Option(names = "--seed", paramLabel = "N", description = "Override the workload's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverters.Seconds.class,
      description = "Override duration_s. Events that would start later are dropped.")
  private @Nullable Double durationSeconds;

  @Mixin private BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws Exception {
    CommandLine commandLine = specification.commandLine();
    validateOptions();
    Report report =
        BenchRunner.runWorkload(readWorkload(), options, List.of(), commandLine.getErr());
    PrintWriter output = commandLine.getOut();
    output.print(report.formatSummary());
    output.flush();
    if (reportFile != null) {
      report.writeFiles(reportFile);
    }
    return report.isSuccessful() ? 0 : 1;
  }

  private Workload readWorkload() {
    if (workloadFile == null) {
      throw new ParameterException(
          specification.commandLine(), "Missing required option: '--workload=FILE'");
    }
    Workload workload = WorkloadParser.parseFile(workloadFile);
    workload = seed == null ? workload : workload.withSeed(seed);
    return durationSeconds == null ? workload : workload.withDuration(durationSeconds);
  }

  private void validateOptions() {
    requireOption(durationSeconds == null || durationSeconds > 0, "--duration must be above 0");
    requireOption(
        !options.checksOnWorkers || options.listenAddress != null,
        "--check-on-workers requires --listen");
    requireOption(options.warmupSeconds >= 0, "--warmup must be at least 0");
    requireOption(options.peakPhaseSeconds > 0, "--peak-phase must be above 0");
    requireOption(options.peerDelayMillis >= 0, "--peer-delay-ms must be at least 0");
    requireOption(options.loadGeneratorCount >= 0, "--load-generators must not be negative");
    requireOption(
        options.endpoints.isEmpty()
            || (options.serverArguments.isEmpty() && options.peerDelayMillis == 0),
        "--server-option and --peer-delay-ms cannot be used with --endpoints");
  }

  private void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(specification.commandLine(), message);
    }
  }
}
