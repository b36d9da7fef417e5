package dev.factd.source;

/** Stops the source, because no retry can give the right evidence. The message names the cause. */
public class SourceException extends RuntimeException {
  SourceException(String message) {
    super(message);
  }
}
