package dev.factd.bench.calls;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.FormatMethod;
import dev.factd.bench.client.Clients;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.worker.Worker;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code factd bench calls}. */
@Command(
    name = "calls",
    mixinStandardHelpOptions = true,
    description = "Time SDK calls and commands on a temporary cluster, and print a Markdown table.")
@SuppressWarnings("NullAway.Init") // picocli sets the specification.
public final class CallsCommand implements Callable<Integer> {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  @Spec private CommandSpec specification;

  @Option(
      names = "--program",
      paramLabel = "FILE",
      description = "The factd script whose commands are timed. Default: bin/factd.")
  private Path program = Path.of("bin/factd");

  @Option(
      names = "--dependent-count",
      paramLabel = "N",
      description =
          "The facts that depend on one record, for waits and listings. Default: 1000000.")
  private int dependentCount = 1_000_000;

  @Option(
      names = "--include",
      paramLabel = "REGEX",
      description = "Time only the calls whose names contain a match.")
  private Pattern namePattern = Pattern.compile("");

  @Override
  public Integer call() throws Exception {
    if (!Files.isExecutable(program)) {
      throw new ParameterException(
          specification.commandLine(), "--program " + program + " is not an executable file");
    }
    Path directory = Files.createTempDirectory("factd-calls-");
    try {
      Floors floors = Floors.measure(directory);
      try (LocalCluster cluster = LocalCluster.builder(directory).setHttpEnabled(true).start()) {
        cluster.waitUntilReady(START_TIMEOUT);
        printTable(floors, cluster, directory);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private void printTable(Floors floors, LocalCluster cluster, Path directory) throws Exception {
    List<String> endpoints = cluster.getEndpoints();
    printLine(
        "Round trip %.3f ms, fsync %.3f ms, transfer %.2f GB/s, JVM start %.0f ms.%n",
        floors.roundTripNanos() / 1e6,
        floors.syncNanos() / 1e6,
        1 / floors.nanosPerByte(),
        floors.jvmStartNanos() / 1e6);
    printLine("| Call | Input | Median, ms | Floor, ms | Ratio |%n| --- | --- | --- | --- | --- |");
    ClientOptions options = Clients.createOptions(endpoints);
    CommandCalls commands = new CommandCalls(program.toAbsolutePath(), endpoints, directory);
    try (FactdClient client = FactdClient.connect(options);
        Worker _ = Dataset.startWorker(options)) {
      Dataset.load(client);
      // Reads come first, because the writes add keys.
      printRows(SdkCalls.listReads(client, options), floors);
      printRows(commands.listReads(), floors);
      printRows(commands.listWrites(), floors);
      printRows(SdkCalls.listWrites(client), floors);
      try (RepairCalls repairs =
          new RepairCalls(client, options, cluster.getNode(0).getHttpEndpoint(), dependentCount)) {
        repairs.loadFacts();
        printRows(repairs.listCalls(commands), floors);
      }
    }
  }

  private void printRows(List<Call> calls, Floors floors) throws Exception {
    for (Call call : Iterables.filter(calls, next -> namePattern.matcher(next.name()).find())) {
      double nanos = Timer.measureMedianNanos(call.action());
      double startNanos = call.name().startsWith("factd ") ? floors.jvmStartNanos() : 0;
      double floorNanos = startNanos + floors.computeNanos(call.work());
      printLine(
          "| `%s` | %s | %.2f | %.2f | %.0f |",
          call.name(), call.input(), nanos / 1e6, floorNanos / 1e6, nanos / floorNanos);
    }
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    PrintWriter output = specification.commandLine().getOut();
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
