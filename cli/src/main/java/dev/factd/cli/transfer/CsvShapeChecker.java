package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows below one header whose cells may have moved to other columns or other rows. */
final class CsvShapeChecker {
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");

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
      String cell = cells.get(column);
      if (LINE_BREAK.matchesAnyOf(cell) && cell.indexOf(delimiter) >= 0) {
        throw new BadRowException(
            lineNumber,
            "the quoted cell in column %s contains a line break and the delimiter, so it may be several rows between stray quotation marks. Give --quotes none if quotation marks are text, or --quotes strict if the cell has line breaks."
                .formatted(column + 1));
      }
    }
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
