package dev.factd.cli.connectors;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.source.FencedException;
import dev.factd.source.PostgresSource;
import dev.factd.source.SourceConfig;
import dev.factd.source.SourceException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "postgres",
    description = "Mirror PostgreSQL tables as evidence, until it is stopped.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PostgresSourceCommand extends ConnectorCommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A JSON file with the source's name, the database and the tables.")
  private Path configFile;

  @Option(
      names = "--snapshot",
      description =
          "Start with a new snapshot, which replaces all records with the tables' prefixes.")
  private boolean isSnapshotRequested;

  @Override
  void runConnector(FactdClient client) throws IOException, InterruptedException {
    try {
      new PostgresSource(client, SourceConfig.read(configFile), isSnapshotRequested).run();
    } catch (SourceException e) {
      throw new CommandException(
          e instanceof FencedException ? ExitStatus.CONFLICT : ExitStatus.FAILURE,
          String.valueOf(e.getMessage()));
    }
  }
}
