package dev.factd.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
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
  private final TextInput input;
  private final SkipListener skipListener;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final List<String> header;
  private final int headerLineNumber;

  /** Reads through the header. */
  CsvRowReader(TextInput input, CsvHeaderFinder headerFinder, SkipListener skipListener)
      throws IOException {
    BufferedReader lines = new BufferedReader(input, 1 << 16);
    CsvHeaderFinder.Header found = headerFinder.readHeader(lines);
    this.input = input;
    this.skipListener = skipListener;
    parser = found.format().parse(lines);
    records = parser.iterator();
    header = found.names();
    headerLineNumber = found.lineNumber();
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
      if (isRepeatedHeader(lineNumber, cells)) {
        skipListener.onSkippedLine(lineNumber, "it repeats the header");
      } else if (!Arrays.stream(cells).allMatch(String::isEmpty)) {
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
  private boolean isRepeatedHeader(long lineNumber, String[] cells) {
    if (cells.length != header.size() || !header.contains(Columns.normalizeName(cells[0]))) {
      return false;
    }
    List<String> names = Arrays.stream(cells).map(Columns::normalizeName).toList();
    if (names.containsAll(header) && !names.equals(header)) {
      throw new SyntaxException(
          "line "
              + lineNumber
              + ": the header repeats with its columns in another order. Import each part as a file of its own.");
    }
    return names.equals(header);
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
}
