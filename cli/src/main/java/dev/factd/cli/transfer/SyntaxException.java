package dev.factd.cli.transfer;

/** An error in an input file after which the start of the next row is unknown. */
final class SyntaxException extends RuntimeException {
  SyntaxException(String message) {
    super(message);
  }
}
