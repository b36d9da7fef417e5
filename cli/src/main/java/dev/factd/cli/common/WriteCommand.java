package dev.factd.cli.common;

import com.google.common.collect.ImmutableMap;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that applies changes in one atomic write, and prints the new version. */
public abstract class WriteCommand extends ClientCommand {
  @Option(
      names = "--if",
      paramLabel = "KEY=VERSION",
      description = "Write only if this evidence record has this version; 0 means absent.")
  private List<String> conditions = new ArrayList<>();

  @Option(
      names = "--max-hold",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The longest time that churn coalescing may hold the write; 0 publishes now.")
  private @Nullable Duration maxHold;

  protected abstract List<Change> createChanges() throws IOException;

  @Override
  protected final int execute(FactdClient client) throws IOException {
    WriteRequest.Builder request = WriteRequest.newBuilder().addAllChanges(createChanges());
    conditions.forEach(condition -> request.addConditions(parseCondition(condition)));
    if (maxHold != null) {
      request.setMaxHoldMs((int) maxHold.toMillis());
    }
    WriteResponse response = client.write(request.build());
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED) {
      Condition condition = request.getConditions(response.getFailedIndex());
      throw new CommandException(
          ExitStatus.CONFLICT,
          "Nothing was written: %s did not have version %s at revision %s"
              .formatted(condition.getKey(), condition.getVersion(), response.getRevision()));
    }
    printResult(
        response.getIsOverwritten()
            ? "overwritten by a later write"
            : "version " + response.getVersion(),
        () ->
            ImmutableMap.of(
                "revision",
                response.getRevision(),
                "version",
                response.getVersion(),
                "held_ms",
                response.getHeldMs(),
                "is_overwritten",
                response.getIsOverwritten()));
    return ExitStatus.OK;
  }

  private static Condition parseCondition(String text) {
    if (!text.matches("(?s).+=\\d{1,18}")) {
      throw CommandException.createInvalidInput("--if expects KEY=VERSION, but got '" + text + "'");
    }
    int separatorIndex = text.lastIndexOf('=');
    return Condition.newBuilder()
        .setKey(text.substring(0, separatorIndex))
        .setVersion(Long.parseLong(text.substring(separatorIndex + 1)))
        .build();
  }
}
