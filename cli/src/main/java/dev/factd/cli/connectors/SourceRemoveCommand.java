package dev.factd.cli.connectors;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.source.PrefixClaims;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description =
        "Forget a source that has stopped. Its evidence stays, and any client may change it.")
final class SourceRemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "SOURCE")
  private String source = "";

  @Override
  protected int execute(FactdClient client) throws IOException {
    String stateKey = SystemKeys.getSourceStateKey(source);
    long stateVersion = client.get(stateKey).getVersion();
    if (stateVersion == 0) {
      throw new CommandException(ExitStatus.NOT_FOUND, "Source " + source + " does not exist.");
    }
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .addConditions(Condition.newBuilder().setKey(SystemKeys.getSourceHeartbeatKey(source)))
            .addConditions(Condition.newBuilder().setKey(stateKey).setVersion(stateVersion));
    for (String prefix : PrefixClaims.readPrefixes(client, source)) {
      request.addChanges(Change.newBuilder().setDeleteEvidence(SourceKeys.getOwnerKey(prefix)));
      request.addChangesBuilder().setDeleteEvidence(SourceKeys.getSavedGuardKey(source, prefix));
    }
    for (String key :
        List.of(
            stateKey,
            SourceKeys.getSourcePrefixesKey(source),
            SourceKeys.getSourceLeaseKey(source),
            SystemKeys.getSourcePositionKey(source),
            SourceKeys.getSourceCommitKey(source),
            SystemKeys.getSourceLsnKey(source),
            SourceKeys.getSourceBarrierKey(source),
            SystemKeys.getSourceErrorKey(source))) {
      request.addChanges(Change.newBuilder().setDeleteEvidence(key));
    }
    if (client.write(request.build()).getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
      throw new CommandException(
          ExitStatus.CONFLICT,
          "Source " + source + " has a heartbeat. Stop it, and wait until that expires.");
    }
    printResult(
        "Removed source " + source + ". Drop its replication slot and publication in PostgreSQL.",
        () -> ImmutableMap.of("removed", source));
    return ExitStatus.OK;
  }
}
