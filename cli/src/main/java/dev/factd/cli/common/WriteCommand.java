package dev.factd.cli.common;

import dev.factd.client.FactdClient;
import dev.factd.client.PermanentException;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.http.ProtoJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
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

  @Option(
      names = "--wait",
      description = "Then wait until the dependents of the write are repaired or FAILED.")
  private boolean isWaiting;

  @Mixin private final RepairWait wait = new RepairWait();

  protected abstract List<Change> createChanges() throws IOException;

  /** Returns what follows the message of a FAILED_PRECONDITION error. */
  protected String getPreconditionHint() {
    return "";
  }

  protected String formatResponse(WriteResponse response) {
    return "version " + response.getVersion();
  }

  /** Whether the user gave an option that applies only to one atomic write. */
  protected final boolean hasWriteOptions() {
    return !conditions.isEmpty() || maxHold != null || isWaiting;
  }

  @Override
  protected int execute(FactdClient client) throws IOException {
    WriteRequest.Builder request = WriteRequest.newBuilder().addAllChanges(createChanges());
    conditions.forEach(condition -> request.addConditions(parseCondition(condition)));
    if (maxHold != null) {
      request.setMaxHoldMs((int) maxHold.toMillis());
    }
    WriteResponse response = submitWrite(client, request.build());
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED) {
      Condition condition = request.getConditions(response.getFailedIndex());
      throw new CommandException(
          ExitStatus.CONFLICT,
          "Nothing was written: %s did not have version %s at revision %s"
              .formatted(condition.getKey(), condition.getVersion(), response.getRevision()));
    }
    String text =
        response.getIsOverwritten() ? "overwritten by a later write" : formatResponse(response);
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("revision", response.getRevision());
    object.put("version", response.getVersion());
    object.put("held_ms", response.getHeldMs());
    object.put("is_overwritten", response.getIsOverwritten());
    if (!isWaiting) {
      printResult(text, () -> object);
      return ExitStatus.OK;
    }
    RepairProgress progress =
        waitForRepairs(client, request.getChangesList(), response.getRevision());
    object.put("repairs", ProtoJson.toObject(progress));
    printResult(text + "\n" + RepairWait.formatResult(progress), () -> object);
    return RepairWait.getExitStatus(progress);
  }

  private WriteResponse submitWrite(FactdClient client, WriteRequest request) {
    try {
      return client.write(request);
    } catch (PermanentException e) {
      if (e.getCode() != ErrorCode.ERROR_CODE_FAILED_PRECONDITION) {
        throw e;
      }
      throw new CommandException(ExitStatus.CONFLICT, e.getMessage() + getPreconditionHint());
    }
  }

  private RepairProgress waitForRepairs(FactdClient client, List<Change> changes, long revision) {
    WaitForRepairsRequest.Builder request =
        WaitForRepairsRequest.newBuilder().setRevision(revision);
    changes.forEach(
        change ->
            request
                .addKeysBuilder()
                .setKind(ChangeKeys.getKind(change))
                .setKey(ChangeKeys.getKey(change)));
    return wait.waitForWrite(client, request.build(), this::printDiagnostic);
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
