package dev.factd.cli.facts;

import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Text;
import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "function",
    description = "List functions, and deploy their versions.",
    subcommands = {
      FunctionListCommand.class,
      RolloutCommands.StartCommand.class,
      RolloutCommands.StatusCommand.class,
      RolloutCommands.PauseCommand.class,
      RolloutCommands.ResumeCommand.class,
      RolloutCommands.AbortCommand.class,
      FunctionCommand.SetVersionCommand.class
    })
public final class FunctionCommand {
  @Command(
      name = "set-version",
      description =
          "Make all facts of the function stale at once. Only workers with this version repair them.")
  static final class SetVersionCommand extends WriteCommand {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "The name of the function.")
    private String function = "";

    @Parameters(index = "1", paramLabel = "VERSION", description = "The new version, from 1.")
    private int version;

    @Option(names = "--force", description = "Set the version although no connected worker has it.")
    private boolean isForced;

    @Override
    protected String getPreconditionHint() {
      return ". Start such a worker first, or pass --force.";
    }

    @Override
    protected String formatResponse(WriteResponse response) {
      return "%s has version %s since revision %s"
          .formatted(Text.escapeControls(function), version, response.getRevision());
    }

    @Override
    protected List<Change> createChanges() {
      if (version < 1) {
        throw CommandException.createInvalidInput("VERSION must be at least 1, but is " + version);
      }
      FunctionVersion functionVersion =
          FunctionVersion.newBuilder()
              .setFunction(function)
              .setVersion(version)
              .setRequireWorker(!isForced)
              .build();
      return List.of(Change.newBuilder().setSetFunctionVersion(functionVersion).build());
    }
  }
}
