package dev.factd.simulation.bench;

import com.google.common.io.MoreFiles;
import dev.factd.bench.report.Report;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the benchmark in virtual time. */
@Command(
    name = "simulation/bench",
    description = {
      "Runs a workload file on the production state machines in virtual time.",
      "Exits with 1 if a final value is wrong or the run does not converge."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class VirtualBenchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WORKLOAD", description = "A file in the format of workloads/README.md.")
  private Path workloadFile = Path.of("");

  @Option(names = "--report", description = "Writes all figures to this JSON file.")
  private @Nullable Path reportFile;

  @Option(names = "--scale", description = "Multiplies the counts, the rates and the slots.")
  private double scale = 1;

  @Option(names = "--duration", description = "Overrides duration_s, and drops later events.")
  private @Nullable Double durationSeconds;

  @Mixin private ModelOptions options = new ModelOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new VirtualBenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload workload;
    try {
      workload = WorkloadScaler.parseScaledFile(workloadFile, scale);
    } catch (WorkloadException error) {
      System.err.println(error.getMessage());
      return CommandLine.ExitCode.USAGE;
    }
    Report report =
        new Report(
            VirtualBenchmark.runWorkload(
                durationSeconds == null ? workload : workload.withDuration(durationSeconds),
                options));
    System.out.print(VirtualSummary.formatSummary(report.json()));
    if (reportFile != null) {
      MoreFiles.createParentDirectories(reportFile);
      Files.writeString(reportFile, report.json().toPrettyString() + "\n");
    }
    return report.isSuccessful() ? 0 : 1;
  }
}
