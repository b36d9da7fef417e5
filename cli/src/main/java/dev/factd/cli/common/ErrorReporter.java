package dev.factd.cli.common;

import com.google.common.collect.ImmutableMap;
import dev.factd.client.FactdException;
import dev.factd.server.http.ProtoJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an expected failure into a message on standard error and an exit status. */
public final class ErrorReporter
    implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter error = command.getErr();
    boolean isJson = hasJsonOption(arguments);
    printFailure(
        error, CommandException.createInvalidInput(String.valueOf(exception.getMessage())), isJson);
    if (!isJson) {
      UnmatchedArgumentException.printSuggestions(exception, error);
      error.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return ExitStatus.INVALID_INPUT;
  }

  /** Rethrows an unexpected exception, so that picocli prints its stack trace. */
  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) throws Exception {
    CommandException failure = findFailure(exception);
    if (failure == null) {
      throw exception;
    }
    printFailure(command.getErr(), failure, command.getParseResult().hasMatchedOption("--json"));
    return failure.getExitStatus();
  }

  /** For arguments that could not be parsed. */
  public static boolean hasJsonOption(String[] arguments) {
    return Arrays.stream(arguments)
        .takeWhile(argument -> !argument.equals("--"))
        .anyMatch("--json"::equals);
  }

  public static void printFailure(PrintWriter error, CommandException failure, boolean isJson) {
    String message = String.valueOf(failure.getMessage());
    if (isJson) {
      error.println(
          ProtoJson.format(
              ImmutableMap.of("error", message, "exit_status", failure.getExitStatus())));
    } else {
      // A server's message may quote a user's text.
      error.println("factd: " + Text.escapeLines(message));
    }
  }

  /** Returns the message and the exit status for an exception, or null if it is unexpected. */
  public static @Nullable CommandException findFailure(Exception exception) {
    boolean isWrapper =
        exception instanceof ExecutionException
            || exception instanceof CompletionException
            || exception instanceof UncheckedIOException;
    if (isWrapper && exception.getCause() instanceof Exception cause) {
      return findFailure(cause);
    }
    String message = String.valueOf(exception.getMessage());
    return switch (exception) {
      case CommandException e -> e;
      case FactdException e -> classifyClientFailure(e, message);
      case IllegalArgumentException _ -> CommandException.createInvalidInput(message);
      case NoSuchFileException _ ->
          CommandException.createInvalidInput(message + ": no such file or directory");
      case FileAlreadyExistsException _ ->
          new CommandException(ExitStatus.FAILURE, message + ": a file with this name exists");
      case AccessDeniedException _ ->
          new CommandException(ExitStatus.FAILURE, message + ": permission denied");
      case IOException _, TimeoutException _ -> new CommandException(ExitStatus.FAILURE, message);
      default -> null;
    };
  }

  private static CommandException classifyClientFailure(FactdException exception, String message) {
    return switch (exception.getCode()) {
      case ERROR_CODE_INVALID_ARGUMENT -> CommandException.createInvalidInput(message);
      case ERROR_CODE_NOT_FOUND -> new CommandException(ExitStatus.NOT_FOUND, message);
      case ERROR_CODE_FAILED_PRECONDITION, ERROR_CODE_RESYNCHRONIZATION_REQUIRED ->
          new CommandException(ExitStatus.CONFLICT, message);
      case ERROR_CODE_UNAVAILABLE ->
          new CommandException(
              ExitStatus.UNAVAILABLE,
              message
                  + "\nCheck that a majority of the nodes run, and check --endpoints or FACTD_ENDPOINTS."
                  + "\nSet --ca-file or FACTD_CA_FILE if and only if the nodes use TLS.");
      case ERROR_CODE_ACCESS_DENIED -> new CommandException(ExitStatus.ACCESS_DENIED, message);
      case ERROR_CODE_OVERLOADED, ERROR_CODE_REQUEST_EXPIRED ->
          new CommandException(ExitStatus.UNAVAILABLE, message);
      case ERROR_CODE_OUTCOME_UNKNOWN -> new CommandException(ExitStatus.OUTCOME_UNKNOWN, message);
      default -> new CommandException(ExitStatus.FAILURE, message);
    };
  }
}
