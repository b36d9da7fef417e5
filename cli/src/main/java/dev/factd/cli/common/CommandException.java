package dev.factd.cli.common;

/** Ends a command with a message for the user and an {@link ExitStatus}. */
public final class CommandException extends RuntimeException {
  private final int exitStatus;

  public CommandException(int exitStatus, String message) {
    super(message);
    this.exitStatus = exitStatus;
  }

  public static CommandException createInvalidInput(String message) {
    return new CommandException(ExitStatus.INVALID_INPUT, message);
  }

  public int getExitStatus() {
    return exitStatus;
  }
}
