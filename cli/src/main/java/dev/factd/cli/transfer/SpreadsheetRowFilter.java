package dev.factd.cli.transfer;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the CSV rows that have the form of a record, but probably are none. */
final class SpreadsheetRowFilter {
  /** What the import does with one kind of ambiguous row. */
  enum Action {
    REFUSE,
    SKIP,
    STORE
  }

  /** Matches "Total", "Grand total:", "Chairs Total" and their common translations. */
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(.* )?((sub)?total[se]?|totaal|sum|(gesamt)?(summe|ergebnis)|gesamt):?",
          Pattern.CASE_INSENSITIVE);

  /** Matches a blank cell, and the result of a formula that failed. */
  private static final Pattern MISSING_VALUE =
      Pattern.compile("\\h*|#(N/A|NAME\\?|(REF|DIV/0|VALUE|NUM|NULL)!)");

  private final InputOptions options;
  private final SkipListener skipListener;
  private final String keyColumn;
  private final String valueColumn;

  SpreadsheetRowFilter(InputOptions options, SkipListener skipListener) {
    this.options = options;
    this.skipListener = skipListener;
    keyColumn = Columns.normalizeName(options.keyColumn);
    valueColumn = Columns.normalizeName(options.valueColumn);
  }

  /** Returns false, and tells the listener, if an option says to skip {@code row}. */
  boolean shouldImport(Row row) throws BadRowException {
    // An export has this column, and each of its rows is a record.
    if (row.cells().containsKey(keyColumn + Columns.BASE64_SUFFIX)) {
      return true;
    }
    String key = row.cells().getOrDefault(keyColumn, "");
    if (!Normalizer.isNormalized(key, Normalizer.Form.NFC)) {
      throw new BadRowException(
          row.lineNumber(),
          "the key '"
              + key
              + "' is not in Unicode form NFC, so it differs from the same key as typed. Retype it, or give its exact bytes in a column "
              + keyColumn
              + Columns.BASE64_SUFFIX
              + ".");
    }
    for (String label : key.isEmpty() ? row.cells().values() : List.of(key)) {
      if (TOTAL_LABEL.matcher(label).matches()
          && !applyAction(
              row,
              options.totalRows,
              "--total-rows",
              "'" + label + "' looks like a spreadsheet's total")) {
        return false;
      }
    }
    String value = row.cells().get(valueColumn);
    if (key.isEmpty() || value == null || !MISSING_VALUE.matcher(value).matches()) {
      return true;
    }
    return applyAction(
        row,
        options.missingValues,
        "--missing-values",
        "the %s of '%s' is %s"
            .formatted(valueColumn, key, value.startsWith("#") ? value : "blank"));
  }

  private boolean applyAction(Row row, Action action, String optionName, String cause)
      throws BadRowException {
    if (action == Action.REFUSE) {
      throw new BadRowException(
          row.lineNumber(),
          "%s. Give %s skip or %s store.".formatted(cause, optionName, optionName));
    }
    if (action == Action.SKIP) {
      skipListener.onSkippedLine(row.lineNumber(), cause);
    }
    return action == Action.STORE;
  }
}
