package dev.factd.cli.facts;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.WorkerInfo;
import dev.factd.server.http.ProtoJson;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
    name = "worker",
    description = "Inspect workers.",
    subcommands = WorkerCommand.ListWorkersCommand.class)
public final class WorkerCommand {
  @Command(name = "list", description = "List the connected workers with their function versions.")
  static final class ListWorkersCommand extends ClientCommand {
    @Override
    protected int execute(FactdClient client) {
      List<WorkerInfo> workers = client.listWorkers();
      if (isJson()) {
        workers.forEach(worker -> printText(ProtoJson.format(worker)));
        return ExitStatus.OK;
      }
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("WORKER", "SLOTS", "LEASES", "NODES", "FUNCTIONS"));
      for (WorkerInfo worker : workers) {
        rows.add(
            List.of(
                worker.getName(),
                Text.formatCount(worker.getSlotCount()),
                Text.formatCount(worker.getLeaseCount()),
                worker.getNodeIdsList().stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")),
                worker.getFunctionsList().stream()
                    .map(offer -> offer.getFunction() + " v" + offer.getVersion())
                    .collect(Collectors.joining(", "))));
      }
      printText(Text.formatTable(rows));
      return ExitStatus.OK;
    }
  }
}
