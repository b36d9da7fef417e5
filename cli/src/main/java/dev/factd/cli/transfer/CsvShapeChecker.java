package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows below one header whose cells may have moved to other columns or other rows. */
final class CsvShapeChecker {
  private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n|[\r\n]");
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
  private static final int MIN_KEY_PREFIX_LENGTH = 3;

  private record CellCount(long lineNumber, int count) {}

  private final int headerCellCount;
  private final char delimiter;
  // Rows with up to this many cells differ only by optional cells that they omit. A further cell
  // could be the rest of the one before it, as in an unquoted 1,299.00.
  private final int unambiguousWidth;
  private final boolean hasOnlyRequiredColumns;
  private final boolean hasIgnoredColumns;
  private final boolean isLastColumnRequired;
  private @Nullable CellCount firstCount;

  CsvShapeChecker(List<String> header, char delimiter, RowParser parser) {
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
    return !(cells.size() == 2 && column == 1 && isText(cells.getFirst(), lines))
        && countDelimiters(lines.getFirst()) == cells.size() - 1 - column
        && countDelimiters(lines.getLast()) == column;
  }

  /**
   * Whether a value beside its {@code key} is one text, although its last line may have a comma.
   */
  private static boolean isText(String key, List<String> lines) {
    // An empty first line is the form of two ditto marks.
    if (lines.getFirst().isEmpty()) {
      return false;
    }
    // Whoever has escaped a quotation mark, as in JSON, has quoted the cell on purpose.
    return lines.stream().anyMatch(line -> line.contains("\""))
        || (lines.getLast().contains(", ")
            && Strings.commonPrefix(key, lines.getLast()).length() < MIN_KEY_PREFIX_LENGTH);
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
