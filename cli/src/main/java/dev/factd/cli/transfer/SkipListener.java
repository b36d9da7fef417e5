package dev.factd.cli.transfer;

/** Receives each line that has text, but is not imported. */
interface SkipListener {
  void onSkippedLine(long lineNumber, String cause);
}
