package dev.factd.cli.transfer;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads the rows below the header of a CSV file. */
final class CsvRowReader implements RowReader {
  // In concatenated files, a byte order mark hides the opening quote of a header.
  private static final CharMatcher NAME_PADDING = CharMatcher.anyOf("\"\uFEFF");

  private final TextInput input;
  private final InputOptions options;
  private final RowParser rowParser;
  private final boolean isExport;
  private final SkipListener skipListener;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> header;
  private final int headerEndLineNumber;
  private final char delimiter;
  private final String keyColumn;
  private final String valueColumn;
  private final MixedDelimiterDetector delimiterDetector;
  private CsvShapeChecker shapeChecker;
  private long lastHeaderLineNumber;
  private int cellCount;

  /** Reads through the header. {@code inputCopy} is a second reader of the same file. */
  CsvRowReader(
      TextInput input,
      TextInput inputCopy,
      InputOptions options,
      RowParser rowParser,
      boolean isExport,
      SkipListener skipListener)
      throws IOException {
    BufferedReader lines = new BufferedReader(input, 1 << 16);
    CsvHeaderFinder.Header found =
        new CsvHeaderFinder(options, rowParser::hasRequiredColumns, skipListener).readHeader(lines);
    this.input = input;
    this.isExport = isExport;
    this.options = options;
    this.rowParser = rowParser;
    this.skipListener = skipListener;
    parser = found.format().parse(lines);
    records = parser.iterator();
    header = found.names();
    headerEndLineNumber = found.endLineNumber();
    delimiter = found.getDelimiter();
    lastHeaderLineNumber = headerEndLineNumber;
    keyColumn = Columns.normalizeName(options.keyColumn);
    valueColumn = Columns.normalizeName(options.valueColumn);
    delimiterDetector = new MixedDelimiterDetector(delimiter, inputCopy);
    shapeChecker = new CsvShapeChecker(header, delimiter, rowParser);
  }

  @Override
  public @Nullable Row readRow() throws BadRowException {
    while (true) {
      long lineNumber = headerEndLineNumber + parser.getCurrentLineNumber() + 1;
      input.startRow(lineNumber);
      if (!hasNextRecord(lineNumber)) {
        return null;
      }
      List<String> cells = records.next().toList();
      if (isExport) {
        cellCount = cells.size();
        return createRow(lineNumber, cells);
      }
      List<String> names = cells.stream().map(CsvRowReader::normalizeCell).toList();
      if (isHeader(names)) {
        skipRepeatedHeader(lineNumber, names);
      } else if (!cells.stream().allMatch(String::isEmpty)) {
        if (options.quotes == InputOptions.Quotes.CHECKED) {
          shapeChecker.checkQuotes(lineNumber, cells);
        }
        cellCount = cells.size();
        return createRow(lineNumber, cells);
      }
    }
  }

  @Override
  public void checkShape(Row row) throws BadRowException, IOException {
    if (!options.allowUnevenRows) {
      shapeChecker.checkCellCount(row.lineNumber(), cellCount);
      if (!isExport && !options.allowDelimitersInKeys) {
        long lastLineNumber = headerEndLineNumber + parser.getCurrentLineNumber();
        delimiterDetector.checkKey(row.getCell(keyColumn), row.lineNumber(), lastLineNumber);
      }
    }
  }

  @Override
  public boolean isMarkdownRuler(Row row) {
    return delimiter == '|'
        && row.lineNumber() == lastHeaderLineNumber + 1
        && row.cells().values().stream().allMatch(CellPatterns::isMarkdownRuler);
  }

  private boolean hasNextRecord(long lineNumber) {
    try {
      return records.hasNext();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new SyntaxException(
            "line "
                + lineNumber
                + ": a quote is not closed, or text follows a closing quote. Give --quotes none if quotation marks are text.");
      }
      throw e;
    }
  }

  static String normalizeCell(String cell) {
    return Columns.normalizeName(NAME_PADDING.trimFrom(cell));
  }

  /** Concatenated files repeat their header, and the second may have other columns. */
  private boolean isHeader(List<String> names) {
    if (options.allowHeaderNames) {
      return removeTrailingBlanks(names).equals(removeTrailingBlanks(header));
    }
    int keyIndex = header.indexOf(Columns.KEY);
    return rowParser.hasRequiredColumns(names)
        || names.stream().anyMatch(rowParser::isSelectedColumn)
        || (keyIndex >= 0 && keyIndex < names.size() && names.get(keyIndex).equals(Columns.KEY))
        || names.stream()
                .filter(name -> !name.isEmpty() && header.contains(name))
                .distinct()
                .count()
            > 1;
  }

  private void skipRepeatedHeader(long lineNumber, List<String> names) {
    if (!removeTrailingBlanks(names).equals(removeTrailingBlanks(header))) {
      throw new SyntaxException(
          "line "
              + lineNumber
              + ": the header repeats with other columns, or in another order. Import each part as a file of its own. If the line is a record, give --allow-header-names.");
    }
    shapeChecker = new CsvShapeChecker(names, delimiter, rowParser);
    lastHeaderLineNumber = lineNumber;
    skipListener.onSkippedLine(lineNumber, "it repeats the header");
  }

  private static List<String> removeTrailingBlanks(List<String> names) {
    return names.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
  }

  private Row createRow(long lineNumber, List<String> cells) throws BadRowException {
    Map<String, String> cellsByName = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      if (i < header.size() && !header.get(i).isEmpty()) {
        cellsByName.put(header.get(i), cells.get(i));
      } else if (!cells.get(i).isEmpty()) {
        throw new BadRowException(
            lineNumber,
            "column %s has no name in the header. Quote a cell that contains the delimiter."
                .formatted(i + 1));
      }
    }
    // A row that ends before its value has a blank one, as if it were padded with delimiters.
    if (cells.size() < header.size()
        && header.contains(valueColumn)
        && !rowParser.hasRequiredColumns(header.subList(0, cells.size()))) {
      cellsByName.putIfAbsent(valueColumn, "");
    }
    return new Row(lineNumber, cellsByName);
  }
}
