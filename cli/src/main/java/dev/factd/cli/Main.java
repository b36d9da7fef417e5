package dev.factd.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.factd.bench.BenchCommand;
import dev.factd.bench.verify.VerifyCommand;
import dev.factd.cli.backup.BackupCommand;
import dev.factd.cli.cluster.ClusterCommand;
import dev.factd.cli.cluster.CredentialsCommand;
import dev.factd.cli.cluster.InitCommand;
import dev.factd.cli.cluster.NodeCommand;
import dev.factd.cli.cluster.ReplicasCommand;
import dev.factd.cli.cluster.SplitCommand;
import dev.factd.cli.cluster.UpgradeCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ErrorReporter;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.connectors.SinkCommand;
import dev.factd.cli.connectors.SourceCommand;
import dev.factd.cli.demo.DemoCommand;
import dev.factd.cli.evidence.DeleteCommand;
import dev.factd.cli.evidence.GetCommand;
import dev.factd.cli.evidence.HoldCommand;
import dev.factd.cli.evidence.PutCommand;
import dev.factd.cli.facts.DefineCommand;
import dev.factd.cli.facts.DefineOnReadCommand;
import dev.factd.cli.facts.DependentsCommand;
import dev.factd.cli.facts.ExplainCommand;
import dev.factd.cli.facts.FunctionCommand;
import dev.factd.cli.facts.InvalidateCommand;
import dev.factd.cli.facts.ListCommand;
import dev.factd.cli.facts.LookupCommand;
import dev.factd.cli.facts.RedefineCommand;
import dev.factd.cli.facts.WaitCommand;
import dev.factd.cli.facts.WorkerCommand;
import dev.factd.cli.notices.SubscriptionCommand;
import dev.factd.cli.notices.WatchCommand;
import dev.factd.cli.status.StatusCommand;
import dev.factd.cli.transfer.ExportCommand;
import dev.factd.cli.transfer.ImportCommand;
import dev.factd.server.ServerCommand;
import java.io.PrintWriter;
import java.util.Arrays;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code factd} command. */
@Command(
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      InitCommand.class,
      NodeCommand.class,
      ReplicasCommand.class,
      UpgradeCommand.class,
      SplitCommand.class,
      ServerCommand.class,
      CredentialsCommand.class,
      StatusCommand.class,
      PutCommand.class,
      GetCommand.class,
      DeleteCommand.class,
      DefineCommand.class,
      RedefineCommand.class,
      InvalidateCommand.class,
      LookupCommand.class,
      ExplainCommand.class,
      ListCommand.class,
      DependentsCommand.class,
      WaitCommand.class,
      WatchCommand.class,
      SubscriptionCommand.class,
      FunctionCommand.class,
      WorkerCommand.class,
      HoldCommand.class,
      DefineOnReadCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      SourceCommand.class,
      SinkCommand.class,
      BackupCommand.class,
      BenchCommand.class,
      VerifyCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main extends RootCommand {
  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("server")) {
      ServerCommand.raiseStartPriority();
    }
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    PrintWriter error = new PrintWriter(System.err, true, UTF_8);
    System.exit(runCommand(output, error, arguments));
  }

  /** Runs one command in this JVM, and returns its {@link ExitStatus}. */
  public static int runCommand(PrintWriter output, PrintWriter error, String... arguments) {
    // The JVM silently replaces bytes that the locale cannot decode.
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      ErrorReporter.printFailure(
          error,
          CommandException.createInvalidInput(
              "an argument is not valid text in the locale's character set. Set LC_ALL to a"
                  + " UTF-8 locale, or use 'put --value-file' for binary values."),
          ErrorReporter.hasJsonOption(arguments));
      return ExitStatus.INVALID_INPUT;
    }
    ErrorReporter reporter = new ErrorReporter();
    CommandLine command =
        createCommandLine(arguments)
            .setOut(output)
            .setErr(error)
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler(reporter)
            .setExecutionExceptionHandler(reporter);
    return arguments.length == 0 ? command.execute("--help") : command.execute(arguments);
  }

  /** Adds only the named subcommand if possible, because picocli's reflection on all is slow. */
  private static CommandLine createCommandLine(String[] arguments) {
    if (arguments.length > 0 && !arguments[0].equals("help")) {
      for (Class<?> subcommand : Main.class.getAnnotation(Command.class).subcommands()) {
        if (subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
          return new CommandLine(new RootCommand()).addSubcommand(subcommand);
        }
      }
    }
    return new CommandLine(new Main());
  }
}
