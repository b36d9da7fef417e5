package dev.factd.cli.cluster;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.server.http.ProtoJson;
import picocli.CommandLine.Command;

@Command(
    name = "trust-disks",
    description = {
      "End the wait of restarted nodes for a node that is down, without a restart.",
      "Like --trust-disk, it loses acknowledged writes if a running node has an old copy of its disk."
          + " Every fact is computed again, and subscribers must resynchronize."
    })
final class TrustDisksCommand extends ClientCommand {
  @Override
  protected int execute(FactdClient client) {
    TrustDisksResponse response = client.trustDisks();
    printResult(
        "Nodes "
            + response.getTrustedNodesList()
            + " trust their disks, and continue without nodes "
            + response.getMissingNodesList()
            + ". 'factd status' shows the progress.",
        () -> ProtoJson.toObject(response));
    return ExitStatus.OK;
  }
}
