package dev.factd.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV. The header fixes the delimiter, and lines above it are titles. */
final class CsvRowReader implements RowReader {
  private static final int MAX_TITLE_LINE_COUNT = 20;
  private static final List<CSVFormat> FORMATS =
      ",;\t|"
          .chars()
          .mapToObj(
              delimiter ->
                  CSVFormat.RFC4180
                      .builder()
                      .setDelimiter((char) delimiter)
                      .setIgnoreSurroundingSpaces(true)
                      .get())
          .toList();

  private final TextInput input;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> header;
  private final int headerLineNumber;

  private CsvRowReader(
      TextInput input, CSVParser parser, List<String> header, int headerLineNumber) {
    this.input = input;
    this.parser = parser;
    this.records = parser.iterator();
    this.header = header;
    this.headerLineNumber = headerLineNumber;
  }

  /** Reads through the first line whose normalized cells satisfy {@code isHeader}. */
  static CsvRowReader open(TextInput input, Predicate<List<String>> isHeader) throws IOException {
    BufferedReader lines = new BufferedReader(input, 1 << 16);
    for (int lineNumber = 1; lineNumber <= MAX_TITLE_LINE_COUNT + 1; lineNumber++) {
      String line = lines.readLine();
      if (line == null) {
        break;
      }
      for (CSVFormat format : FORMATS) {
        List<String> names = parseNames(line, format);
        if (isHeader.test(names)) {
          checkDistinct(names, lineNumber);
          return new CsvRowReader(input, format.parse(lines), names, lineNumber);
        }
      }
    }
    throw new SyntaxException(
        "found no header. Expected a line with the columns key and value (evidence), or key and"
            + " function (definitions), separated by commas, semicolons or tabs. --key-column and"
            + " --value-column select other columns, and --encoding another character set.");
  }

  @Override
  public @Nullable Row readRow() throws BadRowException {
    while (true) {
      long lineNumber = headerLineNumber + parser.getCurrentLineNumber() + 1;
      input.startRow(lineNumber);
      if (!hasNextRecord(lineNumber)) {
        return null;
      }
      String[] cells = records.next().values();
      if (!isEmptyOrHeader(cells)) {
        return createRow(lineNumber, cells);
      }
    }
  }

  private boolean hasNextRecord(long lineNumber) {
    try {
      return records.hasNext();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new SyntaxException(
            "line " + lineNumber + ": a quote is not closed, or text follows a closing quote");
      }
      throw e;
    }
  }

  /** Concatenated files repeat their header. */
  private boolean isEmptyOrHeader(String[] cells) {
    boolean isEmpty = true;
    boolean isHeader = cells.length == header.size();
    for (int i = 0; i < cells.length && (isEmpty || isHeader); i++) {
      isEmpty &= cells[i].isEmpty();
      isHeader = isHeader && Columns.normalizeName(cells[i]).equals(header.get(i));
    }
    return isEmpty || isHeader;
  }

  private Row createRow(long lineNumber, String[] cells) throws BadRowException {
    Map<String, String> cellsByName = new HashMap<>();
    for (int i = 0; i < cells.length; i++) {
      if (i < header.size() && !header.get(i).isEmpty()) {
        cellsByName.put(header.get(i), cells[i]);
      } else if (!cells[i].isEmpty()) {
        throw new BadRowException(
            lineNumber,
            "column %s has no name in the header. Quote a cell that contains the delimiter."
                .formatted(i + 1));
      }
    }
    return new Row(lineNumber, cellsByName);
  }

  private static List<String> parseNames(String line, CSVFormat format) throws IOException {
    try (CSVParser parser = CSVParser.parse(line, format)) {
      return parser.stream().flatMap(CSVRecord::stream).map(Columns::normalizeName).toList();
    } catch (UncheckedIOException _) {
      // The line is a title, or has another delimiter.
      return List.of();
    }
  }

  private static void checkDistinct(List<String> names, int lineNumber) {
    Set<String> seenNames = new HashSet<>();
    for (String name : names) {
      if (!name.isEmpty() && !seenNames.add(name)) {
        throw new SyntaxException(
            "line " + lineNumber + ": the header has the column '" + name + "' twice");
      }
    }
  }
}
