package dev.factd.bench.participant;

import com.google.common.net.HostAndPort;
import dev.factd.bench.client.Credentials;
import dev.factd.bench.control.AddressConverter;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Role;
import dev.factd.bench.timing.Sleeps;
import dev.factd.launcher.JavaProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The main class of a participant, which the coordinator or an agent starts. */
@Command(name = "participant")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class ParticipantCommand implements Callable<Integer> {
  @Parameters private Role role;

  @Option(names = "--coordinator", required = true, converter = AddressConverter.class)
  private HostAndPort coordinator;

  @Option(names = "--index", required = true)
  private int index;

  @Option(names = "--history-directory", required = true)
  private Path historyDirectory;

  /** The process shares neither the coordinator's clock nor its history directory. */
  @Option(names = "--remote")
  private boolean isRemote;

  @Mixin private Credentials credentials;

  public static JavaProcess.Builder describeProcess(
      Role role,
      int index,
      HostAndPort coordinator,
      Credentials credentials,
      Path logDirectory,
      Path historyDirectory) {
    return JavaProcess.builder(
            ParticipantCommand.class.getName(), logDirectory.resolve(role + "-" + index + ".log"))
        .addArguments(role.toString(), "--coordinator", coordinator.toString())
        .addArguments(credentials.listArguments())
        .addArguments("--index", Integer.toString(index))
        .addArguments("--history-directory", historyDirectory.toString());
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ParticipantCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Sleeps.minimizeTimerSlack();
    Files.createDirectories(historyDirectory);
    try (Connection connection = Connection.connectWithRetries(coordinator)) {
      new Participant(connection, role, historyDirectory, isRemote, credentials)
          .runUntilFinished(index);
    }
    return 0;
  }
}
