package dev.factd.cli.facts;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.FunctionInfo;
import dev.factd.server.http.ProtoJson;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
    name = "list",
    description = "List the functions with their versions, workers and rollouts.")
final class FunctionListCommand extends ClientCommand {
  @Override
  protected int execute(FactdClient client) {
    List<FunctionInfo> functions = client.listFunctions();
    if (isJson()) {
      functions.forEach(function -> printText(ProtoJson.format(function)));
      return ExitStatus.OK;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FUNCTION", "VERSION", "WORKERS", "STALE", "FAILED", "ROLLOUT"));
    for (FunctionInfo function : functions) {
      rows.add(
          List.of(
              function.getFunction(),
              Integer.toString(function.getVersion()),
              formatWorkers(function),
              Text.formatCount(function.getStaleCount() - function.getFailedCount()),
              Text.formatCount(function.getFailedCount()),
              function.hasRollout() ? RolloutFormat.formatState(function.getRollout()) : "-"));
    }
    printText(Text.formatTable(rows));
    return ExitStatus.OK;
  }

  private static String formatWorkers(FunctionInfo function) {
    return function.getWorkersCount() == 0
        ? "none"
        : function.getWorkersList().stream()
            .map(workers -> "v" + workers.getVersion() + ": " + workers.getWorkerCount())
            .collect(Collectors.joining(", "));
  }
}
