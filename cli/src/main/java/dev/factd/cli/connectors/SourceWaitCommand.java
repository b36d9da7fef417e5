package dev.factd.cli.connectors;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.protocol.SystemKeys;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description =
        "Wait until the evidence has a source's transactions through an LSN, or --timeout.")
final class SourceWaitCommand extends ClientCommand {
  private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

  @Parameters(index = "0", paramLabel = "SOURCE")
  private String source = "";

  @Parameters(
      index = "1",
      paramLabel = "LSN",
      description = "pg_current_wal_lsn() after the commit.")
  private String lsn = "";

  @Override
  protected int execute(FactdClient client) throws InterruptedException, TimeoutException {
    if (client.get(SystemKeys.getSourceLsnKey(source)).getVersion() == 0) {
      printDiagnostic("Waiting for the first start of a source named '" + source + "'");
    }
    long revision =
        client.waitForSource(
            source, lsn, Objects.requireNonNullElse(getExplicitTimeout(), NO_TIMEOUT));
    printResult(
        "Source %s has reached %s at revision %s".formatted(source, lsn, revision),
        () -> ImmutableMap.of("revision", Long.toString(revision)));
    return ExitStatus.OK;
  }
}
