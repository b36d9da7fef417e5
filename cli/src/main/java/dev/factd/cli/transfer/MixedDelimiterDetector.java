package dev.factd.cli.transfer;

import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows such as {@code b;2,5} in a comma-separated file, which has split them inside a number.
 * One key whose semicolon cannot be a delimiter shows that the semicolons of all keys are text.
 */
final class MixedDelimiterDetector {
  private static final Pattern KEY_AND_NUMBER_START =
      Pattern.compile("([^;]+);(.*;)?[\\h\\p{Sc}]*[-+\\u2212]?\\d[\\d.\\h]*");
  private static final Pattern NUMBER_END =
      Pattern.compile("(\\d+|\\d{3}\\.\\d+)(E[-+]\\d+)?(\\h*[%\\p{Sc}]|\\h\\p{L}{1,3})?(;.*)?");

  /** {@code intendedKey} is the key if the semicolon is the delimiter. */
  private record AmbiguousRow(long lineNumber, String text, String intendedKey) {}

  private final InputOptions options;
  private final String keyColumn;
  private final String valueColumn;
  private @Nullable AmbiguousRow firstRow;
  private String lastIntendedKey = "";
  private boolean isSemicolonText;

  MixedDelimiterDetector(InputOptions options, boolean mayBeFromSpreadsheet) {
    this.options = options;
    keyColumn = Columns.normalizeName(options.keyColumn);
    valueColumn = Columns.normalizeName(options.valueColumn);
    isSemicolonText = options.allowUnevenRows || !mayBeFromSpreadsheet;
  }

  void addRow(Row row) {
    String key = row.getCell(keyColumn);
    if (isSemicolonText || !key.contains(";")) {
      return;
    }
    String value = row.cells().getOrDefault(valueColumn, row.getCell(Columns.FUNCTION));
    Matcher match = KEY_AND_NUMBER_START.matcher(key);
    if (!match.matches() || !NUMBER_END.matcher(value).matches() || isDuplicate(match.group(1))) {
      isSemicolonText = true;
      return;
    }
    lastIntendedKey = match.group(1);
    if (firstRow == null) {
      firstRow = new AmbiguousRow(row.lineNumber(), key + "," + value, lastIntendedKey);
    }
  }

  /** Two comparisons suffice for keys such as {@code row;1}, sorted by either part. */
  private boolean isDuplicate(String intendedKey) {
    return intendedKey.equals(lastIntendedKey)
        || (firstRow != null && intendedKey.equals(firstRow.intendedKey));
  }

  /** Call it after the last row of {@code file}. */
  void checkRows(Path file) throws IOException, BadRowException {
    // The parsed cells do not show quotes, spaces after the comma, or the delimiter.
    if (!isSemicolonText
        && firstRow != null
        && readLine(file, firstRow.lineNumber).contains(firstRow.text)) {
      throw new BadRowException(
          firstRow.lineNumber,
          "'%s' seems to have a semicolon as its delimiter, but the header has a comma. Use one delimiter in all rows, or give --allow-uneven-rows if the semicolon is part of the key."
              .formatted(firstRow.text));
    }
  }

  private String readLine(Path file, long lineNumber) throws IOException {
    try (TextInput input = TextInput.open(file, options.charset)) {
      BufferedReader lines = new BufferedReader(input);
      String line = "";
      for (long number = 1; number <= lineNumber; number++) {
        input.startRow(number);
        line = Strings.nullToEmpty(lines.readLine());
      }
      return line;
    }
  }
}
