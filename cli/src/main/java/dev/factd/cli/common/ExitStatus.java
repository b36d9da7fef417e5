package dev.factd.cli.common;

/** The exit statuses of the factd command. docs/cli.md lists them for users. */
public final class ExitStatus {
  public static final int OK = 0;
  public static final int FAILURE = 1;
  public static final int INVALID_INPUT = 2;

  /** The cluster could not be reached or refused the request, which changed nothing. */
  public static final int UNAVAILABLE = 3;

  public static final int OUTCOME_UNKNOWN = 4;

  /** A condition failed, or the request conflicts with stored state. */
  public static final int CONFLICT = 5;

  public static final int NOT_FOUND = 6;

  /** A fact is STALE or FAILED. */
  public static final int NOT_VALID = 7;

  /** The token is missing or unknown, or lacks the role. */
  public static final int ACCESS_DENIED = 8;

  private ExitStatus() {}
}
