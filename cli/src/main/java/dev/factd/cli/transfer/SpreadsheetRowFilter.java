package dev.factd.cli.transfer;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the rows that have the form of a record, but probably are none. */
final class SpreadsheetRowFilter {
  /** What the import does with one kind of ambiguous row. */
  enum Action {
    REFUSE,
    SKIP,
    STORE
  }

  private static final Pattern BLANK = Pattern.compile("[\\h\\p{Cf}]*");

  /** A row of shorter cells is a record, such as that of the operator "==". */
  private static final int MIN_RULER_LENGTH = 3;

  private final InputOptions options;
  private final boolean mayBeFromSpreadsheet;
  private final SkipListener skipListener;
  private final String keyColumn;
  private final String valueColumn;

  SpreadsheetRowFilter(
      InputOptions options, boolean mayBeFromSpreadsheet, SkipListener skipListener) {
    this.options = options;
    this.mayBeFromSpreadsheet = mayBeFromSpreadsheet;
    this.skipListener = skipListener;
    keyColumn = Columns.normalizeName(options.keyColumn);
    valueColumn = Columns.normalizeName(options.valueColumn);
  }

  /** Returns false, and tells the listener, if an option says to skip {@code row}. */
  boolean shouldImport(Row row, boolean isMarkdownRuler) throws BadRowException {
    return (!mayBeFromSpreadsheet
            || (checkTotal(row)
                && checkErrors(row)
                && checkBlank(row)
                && checkHeading(row)
                && checkRounding(row)
                && checkRuler(row, isMarkdownRuler)))
        && checkName(row, keyColumn)
        && (row.cells().containsKey(valueColumn) || checkName(row, Columns.FUNCTION));
  }

  private boolean checkName(Row row, String column) throws BadRowException {
    String name = row.getCell(column);
    String defect = CellPatterns.findNameDefect(name);
    return defect == null
        || applyAction(
            row,
            options.unusualKeys,
            "--unusual-keys",
            "the %s '%s' %s, so it differs from the same text as typed"
                .formatted(column, name, defect));
  }

  /** A spreadsheet saves a long article number as it shows it, with most digits lost. */
  private boolean checkRounding(Row row) throws BadRowException {
    if (CellPatterns.hasScientificNumber(row.getCell(keyColumn))) {
      return applyRoundingAction(row, keyColumn);
    }
    return row.cells().containsKey(valueColumn)
        || !CellPatterns.isScientificNumber(row.getCell(Columns.PARAMETERS))
        || applyRoundingAction(row, Columns.PARAMETERS);
  }

  private boolean applyRoundingAction(Row row, String column) throws BadRowException {
    return applyAction(
        row,
        options.unusualKeys,
        "--unusual-keys",
        ("'%s' in the column %s looks like a number that a spreadsheet has rounded; format that"
                + " column as text to keep all digits")
            .formatted(row.getCell(column), column));
  }

  private boolean checkTotal(Row row) throws BadRowException {
    for (String label : hasKey(row) ? List.of(row.getCell(keyColumn)) : row.cells().values()) {
      if (CellPatterns.isTotalLabel(label)) {
        return applyAction(
            row,
            options.totalRows,
            "--total-rows",
            "'" + label + "' looks like a spreadsheet's total");
      }
    }
    return true;
  }

  private boolean checkRuler(Row row, boolean isMarkdownRuler) throws BadRowException {
    String key = row.getCell(keyColumn);
    Collection<String> cells = row.cells().values();
    boolean isRuler =
        CellPatterns.isRuler(key)
            && cells.stream().allMatch(cell -> cell.isEmpty() || CellPatterns.isRuler(cell))
            && cells.stream().anyMatch(cell -> cell.length() >= MIN_RULER_LENGTH);
    return !(isRuler || isMarkdownRuler)
        || applyAction(
            row, options.totalRows, "--total-rows", "the row of '" + key + "' looks like a ruler");
  }

  private boolean checkErrors(Row row) throws BadRowException {
    List<String> columns =
        row.cells().containsKey(valueColumn)
            ? List.of(keyColumn, valueColumn)
            : List.of(
                keyColumn,
                Columns.FUNCTION,
                Columns.PARAMETERS,
                Columns.EVIDENCE_HINTS,
                Columns.FACT_HINTS);
    for (String column : columns) {
      if (CellPatterns.isFormulaError(row.getCell(column))) {
        return applyMissingValueAction(row, column, row.getCell(column));
      }
    }
    return true;
  }

  private boolean checkBlank(Row row) throws BadRowException {
    String value = row.cells().get(valueColumn);
    return value == null
        || !BLANK.matcher(value).matches()
        || !hasKey(row)
        || !row.getCell(valueColumn + Columns.BASE64_SUFFIX).isEmpty()
        || applyMissingValueAction(row, valueColumn, "blank");
  }

  /** Covers the headings that are no key with a blank value. Such a row cannot be stored. */
  private boolean checkHeading(Row row) throws BadRowException {
    List<String> texts = row.cells().values().stream().filter(cell -> !cell.isEmpty()).toList();
    boolean hasRecordCell =
        Stream.of(keyColumn, valueColumn, Columns.FUNCTION)
            .anyMatch(column -> hasCell(row, column));
    if (texts.size() > 1 && hasRecordCell) {
      return true;
    }
    String heading = texts.stream().max(Comparator.comparingInt(String::length)).orElse("");
    if (hasKey(row)
        && (row.cells().containsKey(valueColumn)
            || row.cells().containsKey(valueColumn + Columns.BASE64_SUFFIX))) {
      return true;
    }
    if (String.join("", texts).codePoints().noneMatch(Character::isLetter)) {
      return true; // It is a record that lacks a cell, which the parser refuses.
    }
    String cause =
        "the %s is empty, and '%s' looks like a section heading"
            .formatted(hasKey(row) ? Columns.FUNCTION : keyColumn, heading);
    if (options.missingValues != Action.SKIP) {
      throw new BadRowException(row.lineNumber(), cause + ". Give --missing-values skip.");
    }
    skipListener.onSkippedLine(row.lineNumber(), cause);
    return false;
  }

  private boolean hasKey(Row row) {
    return hasCell(row, keyColumn);
  }

  private static boolean hasCell(Row row, String column) {
    return !row.getCell(column).isEmpty() || !row.getCell(column + Columns.BASE64_SUFFIX).isEmpty();
  }

  private boolean applyMissingValueAction(Row row, String column, String description)
      throws BadRowException {
    String owner = column.equals(keyColumn) ? "" : " of '" + row.getCell(keyColumn) + "'";
    return applyAction(
        row,
        options.missingValues,
        "--missing-values",
        "the " + column + owner + " is " + description);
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
