package dev.factd.cli.common;

import dev.factd.client.FactdClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that calls a cluster. */
public abstract class ClientCommand extends OutputCommand {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  /** Returns the {@link ExitStatus}. */
  protected abstract int execute(FactdClient client) throws Exception;

  @Override
  public final Integer call() throws Exception {
    try (FactdClient client = connectClient()) {
      return execute(client);
    }
  }

  protected FactdClient connectClient() throws IOException, InterruptedException {
    return connection.connect();
  }

  /** Returns the value of --timeout, or null if the user gave none. */
  protected final @Nullable Duration getExplicitTimeout() {
    return connection.timeout;
  }
}
