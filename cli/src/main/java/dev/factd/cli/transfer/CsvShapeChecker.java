package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows below one header whose cells may have moved to other columns or other rows. */
final class CsvShapeChecker {
  private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n|[\r\n]");
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
  private static final int MIN_KEY_PREFIX_LENGTH = 3;

  /** Matches "tv" and "SKU-1", but not "Springfield", "new york" or "12". */
  private static final Pattern IDENTIFIER =
      Pattern.compile("(?!\\p{Lu}\\p{Ll}[-\\p{L}]*+$)(?=.*\\p{L})[\\p{L}\\d][-\\p{L}\\d_/.:]*+");

  private static final Pattern WORDS = Pattern.compile("[-\\p{L} ]++");

  /** Matches neither "1 Main Street, Suite 200" nor "Via Roma, 12". */
  private static final Pattern WORDS_AND_TEXT = Pattern.compile(WORDS.pattern() + ", \\p{L}");

  private static final Pattern UNPADDED_ROW = Pattern.compile("[^,]*\\p{L},[^,\\h][^,]*");

  /** A quotation mark after such a number can mean inches. A postal code is longer. */
  private static final Pattern TRAILING_SIZE = Pattern.compile("[\\hx]\\d{1,3}([./]\\d{1,2})?$");

  private record CellCount(long lineNumber, int count) {}

  private final int headerCellCount;
  private final char delimiter;
  private final boolean isHeaderPadded;
  // Rows with up to this many cells differ only by optional cells that they omit. A further cell
  // could be the rest of the one before it, as in an unquoted 1,299.00.
  private final int unambiguousWidth;
  private final boolean hasOnlyRequiredColumns;
  private final boolean hasIgnoredColumns;
  private final boolean isLastColumnRequired;
  private @Nullable CellCount firstCount;

  CsvShapeChecker(List<String> header, char delimiter, boolean isHeaderPadded, RowParser parser) {
    this.isHeaderPadded = isHeaderPadded;
    this.delimiter = delimiter;
    headerCellCount = header.size();
    int namedWidth =
        1 + IntStream.range(0, header.size()).filter(i -> !header.get(i).isEmpty()).max().orElse(0);
    List<String> names = header.stream().filter(name -> !name.isEmpty()).toList();
    int requiredWidth =
        IntStream.rangeClosed(1, names.size())
            .filter(width -> parser.hasRequiredColumns(names.subList(0, width)))
            .findFirst()
            .orElse(namedWidth);
    unambiguousWidth = delimiter == '\t' ? namedWidth : Math.min(namedWidth, requiredWidth + 1);
    hasOnlyRequiredColumns = names.size() == 2;
    hasIgnoredColumns = !names.stream().allMatch(parser::isKnownColumn);
    isLastColumnRequired = !parser.hasRequiredColumns(names.subList(0, names.size() - 1));
  }

  void checkQuotes(long lineNumber, List<String> cells) throws BadRowException {
    for (int column = 0; column < cells.size(); column++) {
      if (hasMergedRows(cells, column)) {
        throw new BadRowException(
            lineNumber,
            "the quoted cell in column %s spans lines that each look like a row. Give --quotes none if quotation marks are text, or --quotes strict if the cell has line breaks."
                .formatted(column + 1));
      }
    }
  }

  /** Whether the cell's first and last lines would end and begin a row, if quotes were text. */
  private boolean hasMergedRows(List<String> cells, int column) {
    if (!LINE_BREAK.matchesAnyOf(cells.get(column))) {
      return false;
    }
    List<String> lines = LINE_SPLITTER.splitToList(cells.get(column));
    if (delimiter != ',') {
      return countDelimiters(cells.get(column)) > 0
          && (delimiter == '\t' || countDelimiters(lines.getLast()) == column);
    }
    // Commas are common in a text of several lines, so their counts must fit exactly.
    boolean hasRowWidths =
        countDelimiters(lines.getFirst()) == cells.size() - 1 - column
            && countDelimiters(lines.getLast()) == column;
    // An empty first line is the form of two ditto marks.
    return (cells.size() == 2 && column == 1 && !lines.getFirst().isEmpty())
        ? hasMergedValues(cells.getFirst(), lines, hasRowWidths)
        : hasRowWidths;
  }

  /** In two columns, an address that ends with "Springfield, IL" has the widths of rows too. */
  private boolean hasMergedValues(String key, List<String> lines, boolean hasRowWidths) {
    // Whoever has escaped a quotation mark, as in JSON, has quoted the cell on purpose.
    if (lines.stream().anyMatch(line -> line.contains("\""))) {
      return false;
    }
    String lastLine = lines.getLast();
    boolean endsWithSize = TRAILING_SIZE.matcher(lastLine).find();
    if (!hasRowWidths) {
      return endsWithSize && startsWithIdentifier(lastLine);
    }
    if (!lastLine.contains(", ")
        || Strings.commonPrefix(key, lastLine).length() >= MIN_KEY_PREFIX_LENGTH) {
      return true;
    }
    List<String> innerLines = lines.subList(1, lines.size() - 1);
    if (startsWithIdentifier(lastLine)) {
      return endsWithSize
          || isHeaderPadded
          || innerLines.stream().anyMatch(CsvShapeChecker::startsWithIdentifier);
    }
    // Words can be the key of a row if key has that form too.
    return !IDENTIFIER.matcher(key).matches()
        && WORDS.matcher(key).matches()
        && ((endsWithSize && WORDS_AND_TEXT.matcher(lastLine).lookingAt())
            || innerLines.stream().anyMatch(UNPADDED_ROW.asMatchPredicate()));
  }

  private static boolean startsWithIdentifier(String line) {
    int commaIndex = line.indexOf(',');
    return commaIndex > 0 && IDENTIFIER.matcher(line).region(0, commaIndex).matches();
  }

  private int countDelimiters(String text) {
    return CharMatcher.is(delimiter).countIn(text);
  }

  /** A surplus or missing cell is harmless only if no cell can be taken for another column's. */
  void checkCellCount(long lineNumber, int cellCount) throws BadRowException {
    if (hasOnlyRequiredColumns) {
      return;
    }
    CellCount actual = new CellCount(lineNumber, cellCount);
    if (cellCount > headerCellCount && delimiter == ',' && !isLastColumnRequired) {
      throw createException(actual);
    }
    CellCount first = firstCount == null ? actual : firstCount;
    boolean isEven = fillOptionalCells(cellCount) == fillOptionalCells(first.count);
    firstCount = cellCount == headerCellCount ? actual : first;
    if (!isEven) {
      throw createException(cellCount == headerCellCount ? first : actual);
    }
  }

  private int fillOptionalCells(int cellCount) {
    return hasIgnoredColumns ? cellCount : Math.max(cellCount, unambiguousWidth);
  }

  private BadRowException createException(CellCount row) {
    return new BadRowException(
        row.lineNumber,
        "the row has %s cells, and the header %s. Quote a cell that contains the delimiter, or give --allow-uneven-rows if each cell is below its name."
            .formatted(row.count, headerCellCount));
  }
}
