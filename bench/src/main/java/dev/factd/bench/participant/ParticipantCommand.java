package dev.factd.bench.participant;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import dev.factd.bench.client.Credentials;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.timing.Sleeps;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code factd bench join}, which is also the main class of the participants of a local run. */
@Command(
    name = "join",
    mixinStandardHelpOptions = true,
    description = "Run one worker process, subscriber or load generator for factd bench --listen.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class ParticipantCommand implements Callable<Integer> {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "ROLE", description = "One of: ${COMPLETION-CANDIDATES}.")
  private Role role;

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The --listen address of factd bench. Retried for 5 minutes.")
  private HostAndPort coordinator;

  @Mixin private Credentials credentials;

  @Option(names = "--index", hidden = true)
  private int index = Message.UNASSIGNED_INDEX;

  /** The coordinator's own directory, which makes an upload unnecessary. */
  @Option(names = "--history-directory", hidden = true)
  private @Nullable Path historyDirectory;

  /** Parses HOST:PORT. */
  public static final class AddressConverter implements CommandLine.ITypeConverter<HostAndPort> {
    @Override
    public HostAndPort convert(String value) {
      HostAndPort address = HostAndPort.fromString(value);
      if (!address.hasPort()) {
        throw new CommandLine.TypeConversionException("expected HOST:PORT, got " + value);
      }
      return address;
    }
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ParticipantCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Sleeps.minimizeTimerSlack();
    boolean isRemote = historyDirectory == null;
    Path directory =
        historyDirectory == null
            ? Files.createDirectory(Files.createTempDirectory("factd-bench-").resolve("history"))
            : historyDirectory;
    try (Connection connection = new Connection(openSocket())) {
      new Participant(connection, role, directory, isRemote, credentials).runUntilFinished(index);
    } finally {
      if (isRemote) {
        MoreFiles.deleteRecursively(
            Objects.requireNonNull(directory.getParent()), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    return 0;
  }

  private Socket openSocket() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      try {
        return new Socket(coordinator.getHost(), coordinator.getPort());
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("Cannot connect to the coordinator at " + coordinator, e);
        }
        Thread.sleep(CONNECT_INTERVAL);
      }
    }
  }
}
