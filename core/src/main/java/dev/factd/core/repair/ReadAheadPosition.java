package dev.factd.core.repair;

/** How far the remote inputs of one list of rows have been fetched. */
final class ReadAheadPosition {
  /** The fact of the last visited row, which may have left the list since. */
  long lastHash;

  /** The visited rows that are not loaded yet. Rows that leave the list otherwise still count. */
  int rowCount;

  /** The next batch is due when {@link #rowCount} has fallen to this. */
  int refillRowCount;
}
