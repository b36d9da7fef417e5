package dev.factd.cli.facts;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Definitions;
import dev.factd.cli.common.DurationConverter;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.LookupFormat;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lookup", description = "Read facts. The exit status is 0 only if all are VALID.")
public final class LookupCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "KEY", description = "Fact keys.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Raise the priority of the repair, and wait this long for it.")
  private Duration wait = Duration.ZERO;

  @Option(names = "--stale-value", description = "Show the last value of a STALE or FAILED fact.")
  private boolean includeStaleValue;

  @Option(
      names = "--max-stale-age",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Show a stale value only if it has been outdated for at most this long.")
  private @Nullable Duration maxStaleAge;

  @Option(
      names = "--consistent",
      description = "Return VALID values that all hold at one revision, and show that revision.")
  private boolean isConsistent;

  @Option(
      names = "--define",
      paramLabel = "FUNCTION",
      description = "Define an undefined KEY with this function; see define-on-read.")
  private @Nullable String function;

  @Option(names = "--parameters", paramLabel = "TEXT", description = "The parameters for --define.")
  private String parameters = "";

  @Override
  protected int execute(FactdClient client) {
    if (wait.toMillis() > Limits.MAX_WAIT_MILLIS) {
      throw CommandException.createInvalidInput(
          "--wait must be at most " + Limits.MAX_WAIT_MILLIS / 1000 + "s");
    }
    LookupOptions options = new LookupOptions((int) wait.toMillis(), includeStaleValue);
    if (maxStaleAge != null) {
      options = options.withStaleValue(maxStaleAge);
    }
    LookupResponse response = lookUpFacts(client, options);
    int exitStatus = ExitStatus.OK;
    for (int i = 0; i < keys.size(); i++) {
      String key = keys.get(i);
      LookupResult result = response.getResults(i);
      String text = LookupFormat.formatText(key, result);
      if (result.hasValidFromRevision()) {
        printResult(
            text + "  at revision " + response.getRevision(),
            () -> {
              Map<String, Object> object = LookupFormat.toJsonObject(key, result);
              object.put("revision", response.getRevision());
              return object;
            });
      } else {
        printResult(text, () -> LookupFormat.toJsonObject(key, result));
      }
      exitStatus = Math.max(exitStatus, getExitStatus(result));
    }
    return exitStatus;
  }

  private LookupResponse lookUpFacts(FactdClient client, LookupOptions options) {
    if (function == null) {
      if (!parameters.isEmpty()) {
        throw CommandException.createInvalidInput("--parameters needs --define");
      }
      return isConsistent
          ? client.lookupConsistent(keys, options)
          : LookupResponse.newBuilder().addAllResults(client.lookupAll(keys, options)).build();
    }
    if (keys.size() > 1 || isConsistent) {
      throw CommandException.createInvalidInput("--define takes one KEY, without --consistent");
    }
    Definition definition =
        Definitions.createDefinition(
            keys.getFirst(), function, ByteString.copyFromUtf8(parameters), List.of(), List.of());
    return LookupResponse.newBuilder()
        .addResults(client.lookupOrDefine(definition, options))
        .build();
  }

  private static int getExitStatus(LookupResult result) {
    return switch (result.getStatus()) {
      case FACT_STATUS_VALID -> ExitStatus.OK;
      case FACT_STATUS_NOT_FOUND -> ExitStatus.NOT_FOUND;
      default -> ExitStatus.NOT_VALID;
    };
  }
}
