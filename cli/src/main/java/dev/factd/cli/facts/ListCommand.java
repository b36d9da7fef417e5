package dev.factd.cli.facts;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.FactGroups;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.RepairState;
import dev.factd.server.http.ProtoJson;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "List facts by status, function or prefix, and group them by cause.")
public class ListCommand extends ClientCommand {
  /** The values of --status. */
  enum StatusFilter {
    VALID,
    STALE,
    FAILED
  }

  @Option(
      names = "--status",
      split = ",",
      paramLabel = "STATUS",
      description = "Only facts with one of these statuses: valid, stale, failed.")
  private Set<StatusFilter> statuses = new LinkedHashSet<>();

  @Option(
      names = "--function",
      paramLabel = "FUNCTION",
      description = "Only facts of this function.")
  private String function = "";

  @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only facts with this prefix.")
  private String prefix = "";

  @Option(names = "--summary", description = "Print only the groups, and no line for each fact.")
  private boolean isSummary;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description =
          "Print one page, and the cursor of the next. The first page has cursor 0. Default: print all pages.")
  private @Nullable Long cursor;

  ListFactsRequest.Builder createRequest(FactdClient client) {
    return ListFactsRequest.newBuilder();
  }

  @Override
  protected final int execute(FactdClient client) {
    ListFactsRequest.Builder request =
        createRequest(client)
            .setFunction(function)
            .setPrefix(prefix)
            .setOmitFacts(isSummary)
            .setCursor(cursor == null ? 0 : cursor);
    statuses.forEach(status -> request.addStatuses(FactStatus.valueOf("FACT_STATUS_" + status)));
    FactGroups groups = new FactGroups();
    do {
      ListFactsResponse page = client.listFactsPage(request.build());
      printFacts(page.getFactsList());
      page.getGroupsList().forEach(groups::addGroup);
      request.setCursor(page.getNextCursor());
    } while (cursor == null && request.getCursor() != 0);
    printResult(
        formatGroups(groups.getGroups())
            + (request.getCursor() == 0 ? "" : "\nnext page: --cursor " + request.getCursor()),
        () ->
            ImmutableMap.of(
                "groups",
                groups.getGroups().stream().map(ProtoJson::toObject).toList(),
                "next_cursor",
                request.getCursor()));
    return ExitStatus.OK;
  }

  private void printFacts(List<ListedFact> facts) {
    if (!facts.isEmpty()) {
      printText(
          facts.stream()
              .map(fact -> isJson() ? ProtoJson.format(fact) : formatFact(fact))
              .collect(Collectors.joining("\n")));
    }
  }

  private static String formatFact(ListedFact fact) {
    String detail =
        fact.getStatus() == FactStatus.FACT_STATUS_FAILED
            ? fact.getFailureMessage()
            : formatCause(fact.getRepairState(), String.join(", ", fact.getWaitsForList()));
    return Text.escapeControls(fact.getKey())
        + "  "
        + ProtoJson.formatEnum(fact.getStatus().getValueDescriptor())
        + (detail.isEmpty() ? "" : "  " + Text.escapeControls(detail))
        + formatDependence(fact.getIsDependenceUnknown());
  }

  private static String formatDependence(boolean isUnknown) {
    return isUnknown ? "  (dependence unknown)" : "";
  }

  private String formatGroups(List<FactGroup> groups) {
    if (groups.isEmpty()) {
      return "No fact matches.";
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FACTS", "STATUS", "FUNCTION", "EXAMPLE", "CAUSE"));
    for (FactGroup group : groups) {
      rows.add(
          List.of(
              Text.formatCount(group.getCount()),
              ProtoJson.formatEnum(group.getStatus().getValueDescriptor()),
              group.getFunction(),
              group.getExampleKey(),
              formatCause(group.getRepairState(), group.getCause())
                  + formatDependence(group.getIsDependenceUnknown())));
    }
    return (isSummary ? "" : "\n") + Text.formatTable(rows);
  }

  private static String formatCause(RepairState state, String cause) {
    return state == RepairState.REPAIR_STATE_NONE
        ? cause
        : (ProtoJson.formatEnum(state.getValueDescriptor()) + " " + cause).stripTrailing();
  }
}
