package dev.factd.source;

/** The key or value of a row exceeds the limit of an evidence record. */
final class OversizedRowException extends SourceException {
  OversizedRowException(String message) {
    super(message);
  }
}
