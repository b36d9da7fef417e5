package dev.factd.source;

/** A newer instance of the source has taken over. */
public final class FencedException extends SourceException {
  FencedException(String sourceName) {
    super("a newer instance of source " + sourceName + " has taken over");
  }
}
