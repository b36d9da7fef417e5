package dev.factd.cli.transfer;

/** A row that cannot be imported. Reading may continue with the next row. */
final class BadRowException extends Exception {
  BadRowException(long lineNumber, String cause) {
    super("line " + lineNumber + ": " + cause, null, false, false);
  }
}
