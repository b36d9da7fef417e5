package dev.factd.cli.facts;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.VersionedKey;
import dev.factd.server.http.ProtoJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Show a fact's inputs, why it is stale, and what its repair waits for.")
public final class ExplainCommand extends ClientCommand {
  private static final int MAX_LIST_LENGTH = 50;

  @Parameters(paramLabel = "KEY", description = "A fact key.")
  private String key = "";

  @Override
  protected int execute(FactdClient client) {
    ExplainResponse response = client.explain(key);
    if (response.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND) {
      throw new CommandException(ExitStatus.NOT_FOUND, "No fact has the key " + key);
    }
    printResult(formatExplanation(response), () -> ProtoJson.toObject(response));
    return ExitStatus.OK;
  }

  private String formatExplanation(ExplainResponse response) {
    List<String> lines = new ArrayList<>();
    lines.add(key + "  " + ProtoJson.formatEnum(response.getStatus().getValueDescriptor()));
    lines.add(
        "definition: %s(%s), on shard %s"
            .formatted(
                response.getDefinition().getFunction(),
                Text.formatBytes(response.getDefinition().getParameters()),
                response.getShard()));
    lines.add(
        response.getVersion() == 0
            ? "last commit: none"
            : "last commit: version %s, validated at revision %s, fencing token %s.%s"
                .formatted(
                    response.getCommitVersion(),
                    response.getValidatedRevision(),
                    response.getToken().getTerm(),
                    response.getToken().getCounter()));
    if (response.getCommitTimeMs() > 0) {
      lines.add(
          "committed at %s by function version %s"
              .formatted(
                  Instant.ofEpochMilli(response.getCommitTimeMs()), response.getFunctionVersion()));
    }
    if (response.hasStaleAgeMs()) {
      lines.add("outdated for at most " + Text.formatSeconds(response.getStaleAgeMs()));
    }
    if (response.getVersion() != response.getCommitVersion()) {
      lines.add("value withdrawn: version " + response.getVersion());
    }
    addList(lines, "direct inputs", response.getDirectInputsList(), ExplainCommand::formatInput);
    addList(
        lines,
        "transitive evidence",
        response.getTransitiveEvidenceList(),
        ExplainCommand::formatInput);
    addList(lines, "stale because of", response.getStaleCausesList(), ExplainCommand::formatCause);
    if (response.getRepairState() != RepairState.REPAIR_STATE_NONE) {
      lines.add("repair: " + ProtoJson.formatEnum(response.getRepairState().getValueDescriptor()));
    }
    addList(lines, "waits for", response.getWaitsForList(), name -> name);
    if (response.getAttemptCount() > 0) {
      lines.add("unsuccessful attempts: " + response.getAttemptCount());
    }
    if (!response.getFailureMessage().isEmpty()) {
      lines.add("failure: " + response.getFailureMessage());
    }
    return String.join("\n", lines.stream().map(Text::escapeControls).toList());
  }

  private static <T> void addList(
      List<String> lines, String title, List<T> items, Function<T, String> formatter) {
    if (items.isEmpty()) {
      return;
    }
    lines.add(title + ":");
    items.stream().limit(MAX_LIST_LENGTH).forEach(item -> lines.add("  " + formatter.apply(item)));
    if (items.size() > MAX_LIST_LENGTH) {
      lines.add("  and " + (items.size() - MAX_LIST_LENGTH) + " more, which --json lists");
    }
  }

  private static String formatInput(VersionedKey input) {
    return formatKey(input.getKind(), input.getKey()) + "  version " + input.getVersion();
  }

  private static String formatCause(StaleCause cause) {
    String key = formatKey(cause.getKind(), cause.getKey());
    if (cause.getKind() == KeyKind.KEY_KIND_FACT) {
      return key + "  redefined, invalidated or deleted at revision " + cause.getCurrentVersion();
    }
    boolean isUnknown = cause.getKind() == KeyKind.KEY_KIND_FUNCTION && cause.getUsedVersion() == 0;
    return key
        + "  version "
        + (isUnknown ? "unknown" : cause.getUsedVersion())
        + " -> "
        + cause.getCurrentVersion();
  }

  private static String formatKey(KeyKind kind, String key) {
    return ProtoJson.formatEnum(kind.getValueDescriptor()).toLowerCase(Locale.ROOT) + " " + key;
  }
}
