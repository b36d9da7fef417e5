package dev.factd.bench.agent;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import dev.factd.bench.client.Credentials;
import dev.factd.bench.control.AddressConverter;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.participant.ParticipantCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code factd bench join}. */
@Command(
    name = "join",
    mixinStandardHelpOptions = true,
    description = "Run worker processes, subscribers or load generators for factd bench --listen.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class JoinCommand implements Callable<Integer> {
  /** The heaps of all children together, in percent of the machine's memory. */
  private static final double HEAP_PERCENTAGE = 70;

  @Spec private CommandSpec specification;

  @Parameters(paramLabel = "ROLE", description = "One of: ${COMPLETION-CANDIDATES}.")
  private Role role;

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The --listen address of factd bench. Retried for 5 minutes.")
  private HostAndPort coordinator;

  @Option(names = "--count", paramLabel = "N", description = "Processes to run. Default: 1.")
  private int processCount = 1;

  @Option(
      names = "--client-jvm-option",
      paramLabel = "FLAG",
      description = "A JVM flag for the processes. Repeatable.")
  private List<String> jvmOptions = List.of();

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where to keep the logs and the history. Default: the temporary directory.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private Credentials credentials;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (processCount < 1) {
      throw new ParameterException(specification.commandLine(), "--count must be at least 1");
    }
    Path directory =
        Files.createTempDirectory(Files.createDirectories(workDirectory), "factd-bench-");
    try (Connection connection = Connection.connectWithRetries(coordinator);
        Agent agent = new Agent(index -> createChild(directory, index))) {
      connection.sendMessage(new Message.OfferParticipants(role, processCount));
      agent.serveCoordinator(connection);
    } catch (IOException e) {
      throw new IOException("The run has failed (" + e + "). The logs remain in " + directory, e);
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return 0;
  }

  private ChildProcess createChild(Path runDirectory, int index) {
    Path directory = runDirectory.resolve(role + "-" + index);
    return new ChildProcess(
        ParticipantCommand.describeProcess(
                role, index, coordinator, credentials, runDirectory, directory.resolve("history"))
            .addArguments("--remote")
            .addJvmOptions(List.of("-XX:MaxRAMPercentage=" + HEAP_PERCENTAGE / processCount))
            .addJvmOptions(jvmOptions));
  }
}
