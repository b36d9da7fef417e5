package dev.factd.bench.postgres.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.postgres.BaselineCommand;
import dev.factd.bench.postgres.PostgresOptions;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench/compare}, which sets the system property factd.root. Runs on the main thread. */
@Command(
    name = "bench/compare",
    description = "Run factd and the PostgreSQL baseline alternately, and compare them.",
    sortOptions = false)
public final class CompareCommand implements Callable<Integer> {
  private static final Path ROOT = Path.of(System.getProperty("factd.root", "."));
  private static final List<String> SYSTEMS = List.of(Comparison.FACTD, Comparison.POSTGRES);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "Default: workloads/compare.json.")
  private Path workloadFile = ROOT.resolve("workloads/compare.json");

  @Option(
      names = "--repetitions",
      paramLabel = "N",
      description = "Runs of each system. Default: 3.")
  private int repetitionCount = 3;

  @Option(
      names = "--cores",
      paramLabel = "LIST",
      description = "Pin servers and clients to these cores, as in 0-15. Default: all.")
  private @Nullable String cores;

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Default: factd,postgres.")
  private List<String> systems = SYSTEMS;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "For compare.json and each run's reports and logs. Default: target/compare.")
  private Path outputDirectory = ROOT.resolve("target/compare");

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "For the servers' data. Default: the temporary directory.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private PostgresOptions postgresOptions = new PostgresOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    Runtime.getRuntime().addShutdownHook(new Thread(CompareCommand::stopChildren));
    CommandLine commandLine = new CommandLine(new CompareCommand());
    commandLine.setExecutionExceptionHandler(
        (exception, _, _) -> {
          boolean isInputError = exception instanceof IllegalArgumentException;
          System.err.println("compare: " + (isInputError ? exception.getMessage() : exception));
          return CommandLine.ExitCode.USAGE;
        });
    System.exit(commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    Files.createDirectories(outputDirectory);
    Path jsonFile = outputDirectory.resolve("compare.json");
    Comparison comparison = new Comparison();
    for (int repetition = 1; repetition <= repetitionCount; repetition++) {
      for (String system : systems) {
        comparison.addRun(
            system.equals(Comparison.FACTD) ? runFactd(repetition) : runPostgres(repetition));
        ObjectNode json =
            comparison.toJson().put("workload", workloadFile.toString()).put("cores", cores);
        Files.writeString(jsonFile, json.toPrettyString() + "\n");
      }
    }
    System.out.print(comparison.formatTable());
    System.out.println("JSON: " + jsonFile);
    return comparison.isSuccessful() ? 0 : 1;
  }

  private void validateOptions() throws IOException, InterruptedException {
    if (repetitionCount < 1) {
      throw new IllegalArgumentException(
          "--repetitions must be at least 1, not " + repetitionCount);
    }
    if (systems.isEmpty()
        || !SYSTEMS.containsAll(systems)
        || Set.copyOf(systems).size() < systems.size()) {
      throw new IllegalArgumentException(
          "--systems must be a subset of " + SYSTEMS + ", not " + systems);
    }
    if (cores != null && createProcess(List.of("true")).start().waitFor() != 0) {
      throw new IllegalArgumentException(
          "--cores must be a list of this machine's cores, as in 0-3,8, not " + cores);
    }
    Workload workload = WorkloadParser.parseFile(workloadFile);
    if (systems.contains(Comparison.POSTGRES)) {
      BaselineCommand.validateWorkload(workload);
      System.err.println("compare: " + postgresOptions.checkVersion());
    }
  }

  private Comparison.Run runFactd(int repetition) throws IOException, InterruptedException {
    String program = ROOT.resolve("bin/factd").toString();
    Outcome traffic = runBenchmark("factd-" + repetition, List.of(program, "bench"));
    Outcome peak =
        runBenchmark("factd-" + repetition + "-peak", List.of(program, "bench", "--peak"));
    return new Comparison.Run(
        Comparison.FACTD,
        repetition,
        traffic.isSuccessful() && peak.isSuccessful(),
        List.of(traffic.report(), peak.report()));
  }

  private Comparison.Run runPostgres(int repetition) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@" + ROOT.resolve("launcher/src/main/resources/dev/factd/launcher/common.options"),
                "-XX:+UseZGC",
                "-Xms4g",
                "-XX:+AlwaysPreTouch",
                "-cp",
                System.getProperty("java.class.path"),
                BaselineCommand.class.getName()));
    command.addAll(postgresOptions.toArguments());
    Outcome outcome = runBenchmark("postgres-" + repetition, command);
    return new Comparison.Run(
        Comparison.POSTGRES,
        repetition,
        outcome.isSuccessful(),
        outcome.report().path("variants").valueStream().toList());
  }

  private record Outcome(boolean isSuccessful, JsonNode report) {}

  private Outcome runBenchmark(String name, List<String> command)
      throws IOException, InterruptedException {
    Path reportFile = outputDirectory.resolve(name + ".json");
    Path logFile = outputDirectory.resolve(name + ".log");
    Files.deleteIfExists(reportFile);
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(
        List.of(
            "--workload=" + workloadFile,
            "--report=" + reportFile,
            "--work-directory=" + workDirectory));
    long startNanos = System.nanoTime();
    int exitCode =
        createProcess(arguments)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start()
            .waitFor();
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    System.err.printf(
        "compare: %s %s after %d s%n",
        name, exitCode == 0 ? "passed" : "failed (see " + logFile + ")", seconds);
    ObjectMapper mapper = new ObjectMapper();
    return new Outcome(
        exitCode == 0,
        Files.exists(reportFile) ? mapper.readTree(reportFile.toFile()) : mapper.missingNode());
  }

  private ProcessBuilder createProcess(List<String> command) {
    List<String> prefix = cores == null ? List.of() : List.of("taskset", "-c", cores);
    return new ProcessBuilder(Stream.concat(prefix.stream(), command.stream()).toList());
  }

  /** Sends SIGTERM to the running benchmark, which then stops its servers. */
  private static void stopChildren() {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroy();
      child.onExit().completeOnTimeout(child, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
  }
}
