package dev.factd.cli.evidence;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.DurationConverter;
import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import dev.factd.protocol.HoldPolicy;
import dev.factd.protocol.Limits;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "hold",
    description = "Limit how long churn coalescing holds writes, by key prefix.",
    subcommands = {HoldCommand.SetCommand.class, HoldCommand.RemoveCommand.class})
public final class HoldCommand {
  @Command(name = "set", description = "Set the maximum hold. The longest matching prefix applies.")
  static final class SetCommand extends WriteCommand {
    @Parameters(index = "0", paramLabel = "PREFIX", description = "A prefix of evidence keys.")
    private String prefix = "";

    @Parameters(
        index = "1",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "The maximum hold, such as 200ms; 0 never holds.")
    private Duration duration = Duration.ZERO;

    @Override
    protected List<Change> createChanges() {
      if (duration.toMillis() > Limits.MAX_HOLD_MILLIS) {
        throw CommandException.createInvalidInput(
            "DURATION is above " + Limits.MAX_HOLD_MILLIS + "ms, the longest hold of any write");
      }
      return toChanges(
          HoldPolicy.newBuilder().setPrefix(prefix).setMaxHoldMs((int) duration.toMillis()));
    }
  }

  @Command(name = "remove", description = "Remove the policy of a prefix.")
  static final class RemoveCommand extends WriteCommand {
    @Parameters(paramLabel = "PREFIX", description = "The prefix of the policy.")
    private String prefix = "";

    @Override
    protected List<Change> createChanges() {
      return toChanges(HoldPolicy.newBuilder().setPrefix(prefix));
    }
  }

  private static List<Change> toChanges(HoldPolicy.Builder policy) {
    return List.of(Change.newBuilder().setSetHoldPolicy(policy).build());
  }
}
