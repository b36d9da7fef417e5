package dev.factd.cli.transfer;

import java.util.Map;

/**
 * One CSV record or JSON line.
 *
 * @param lineNumber the row's first line, from 1
 * @param cells the text of each cell, by normalized column name
 */
record Row(long lineNumber, Map<String, String> cells) {}
