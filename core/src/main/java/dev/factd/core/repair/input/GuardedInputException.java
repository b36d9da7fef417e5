package dev.factd.core.repair.input;

/** An evidence record has a guarded prefix, so it may be part of an unfinished load. */
public final class GuardedInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  GuardedInputException() {
    super(null, null, false, false);
  }
}
