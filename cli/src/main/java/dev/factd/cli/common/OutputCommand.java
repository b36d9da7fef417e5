package dev.factd.cli.common;

import dev.factd.server.http.ProtoJson;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints each result as text or as one line of JSON. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class OutputCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object a line.")
  private boolean isJson;

  protected final boolean isJson() {
    return isJson;
  }

  /** Prints the text, or with --json the object. Fails if standard output is closed. */
  protected final void printResult(String text, Supplier<?> jsonObject) {
    printText(isJson ? ProtoJson.format(jsonObject.get()) : text);
  }

  /** Prints results that are already formatted. Fails if standard output is closed. */
  protected final void printText(String text) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(Text.escapeLines(text));
    if (output.checkError()) {
      throw new CommandException(ExitStatus.FAILURE, "Cannot write to standard output");
    }
  }

  /** Prints a message that is not a result to standard error. */
  protected final void printDiagnostic(String text) {
    spec.commandLine().getErr().println(Text.escapeLines(text));
  }
}
