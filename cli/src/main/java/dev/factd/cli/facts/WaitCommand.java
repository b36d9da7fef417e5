package dev.factd.cli.facts;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.RepairWait;
import dev.factd.client.FactdClient;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.server.http.ProtoJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Wait until the dependents of a write are repaired or FAILED.")
public final class WaitCommand extends ClientCommand {
  @Option(
      names = "--revision",
      required = true,
      paramLabel = "REVISION",
      description = "The revision of the write.")
  private long revision;

  @Mixin private final RepairWait wait = new RepairWait();

  @Override
  protected int execute(FactdClient client) {
    if (revision < 1) {
      throw CommandException.createInvalidInput(
          "--revision must be at least 1, but is " + revision);
    }
    RepairProgress progress =
        wait.waitForRepairs(
            client,
            WaitForRepairsRequest.newBuilder().setRevision(revision).build(),
            this::printDiagnostic);
    printResult(RepairWait.formatResult(progress), () -> ProtoJson.toObject(progress));
    return RepairWait.getExitStatus(progress);
  }
}
