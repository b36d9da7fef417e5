package dev.factd.cli.transfer;

import java.util.Map;

/**
 * One CSV record or JSON line.
 *
 * @param lineNumber the row's first line, from 1
 * @param cells the text of each cell, by normalized column name
 */
record Row(long lineNumber, Map<String, String> cells) {
  /** Returns the empty string for a column that the row lacks. */
  String getCell(String column) {
    return cells.getOrDefault(column, "");
  }
}
