package dev.factd.cli.transfer;

import com.google.common.base.Ascii;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Finds the header of a CSV file, which fixes the delimiter, and checks the lines above it. */
final class CsvHeaderFinder {
  private static final int MAX_EXCERPT_LENGTH = 60;
  private static final int MAX_TITLE_LINE_COUNT = 1_000;
  // A quoted cell in or above the header may continue for this many characters after a line break.
  private static final int MAX_CONTINUATION_LENGTH = 1 << 14;

  /**
   * {@code names} are normalized. A name may have line breaks, so the header may have several
   * lines.
   */
  record Header(int lineNumber, int endLineNumber, CSVFormat format, List<String> names) {
    char getDelimiter() {
      return format.getDelimiterString().charAt(0);
    }
  }

  private final List<CSVFormat> formats;
  private final @Nullable Integer requiredLineNumber;
  private final Predicate<List<String>> hasRequiredColumns;
  private final SkipListener skipListener;
  // For each format, the last line of the record that began above the present line.
  private final Map<CSVFormat, Integer> recordEndLineNumbers = new HashMap<>();

  CsvHeaderFinder(
      InputOptions options, Predicate<List<String>> hasRequiredColumns, SkipListener skipListener) {
    this.requiredLineNumber = options.headerLineNumber;
    this.hasRequiredColumns = hasRequiredColumns;
    this.skipListener = skipListener;
    CSVFormat.Builder builder = CSVFormat.RFC4180.builder().setIgnoreSurroundingSpaces(true);
    if (options.quotes == InputOptions.Quotes.NONE) {
      builder.setQuote(null);
    }
    formats =
        ",;\t|"
            .chars()
            .mapToObj(delimiter -> builder.setDelimiter((char) delimiter).get())
            .toList();
  }

  /** Consumes {@code lines} through the header. */
  Header readHeader(BufferedReader lines) throws IOException {
    List<String> titles = new ArrayList<>();
    int lastLineNumber = Objects.requireNonNullElse(requiredLineNumber, MAX_TITLE_LINE_COUNT + 1);
    for (int lineNumber = 1; lineNumber <= lastLineNumber; lineNumber++) {
      String line = lines.readLine();
      if (line == null) {
        break;
      }
      Header header =
          requiredLineNumber == null || lineNumber == lastLineNumber
              ? parseHeader(line.contains("\"") ? line + "\n" + peekText(lines) : line, lineNumber)
              : null;
      if (header != null) {
        skipTitles(titles, header);
        for (int skipped = lineNumber; skipped < header.endLineNumber; skipped++) {
          var _ = lines.readLine();
        }
        return header;
      }
      titles.add(line);
    }
    String range =
        requiredLineNumber != null
            ? " on line " + requiredLineNumber
            : titles.size() < lastLineNumber
                ? ""
                : " after the limit of " + MAX_TITLE_LINE_COUNT + " title lines";
    throw new SyntaxException(
        "found no header"
            + range
            + ". Expected a line with the columns key and value (evidence), or key and"
            + " function (definitions), separated by commas, semicolons or tabs. --key-column and"
            + " --value-column select other columns, --header-line another line, and --encoding"
            + " another character set.");
  }

  private static String peekText(BufferedReader lines) throws IOException {
    char[] text = new char[MAX_CONTINUATION_LENGTH];
    lines.mark(MAX_CONTINUATION_LENGTH + 2);
    int length = IOUtils.read(lines, text);
    lines.reset();
    return new String(text, 0, length);
  }

  /** Returns the first record of {@code text} if it is the header. */
  private @Nullable Header parseHeader(String text, int lineNumber) throws IOException {
    for (CSVFormat format : formats) {
      if (lineNumber <= recordEndLineNumbers.getOrDefault(format, 0)) {
        continue;
      }
      List<String> cells = parseCells(text, format);
      int endLineNumber = lineNumber + (int) (String.join(",", cells) + ",").lines().count() - 1;
      recordEndLineNumbers.put(format, endLineNumber);
      List<String> names = cells.stream().map(Columns::normalizeName).toList();
      if (hasRequiredColumns.test(names)) {
        checkDistinct(names, lineNumber);
        return new Header(lineNumber, endLineNumber, format, names);
      }
    }
    return null;
  }

  private void skipTitles(List<String> titles, Header header) throws IOException {
    if (requiredLineNumber == null) {
      checkNoRecords(titles, header);
    }
    for (int index = 0; index < titles.size(); index++) {
      if (!isEmptyRow(titles.get(index), header)) {
        skipListener.onSkippedLine(
            index + 1,
            "it is above the header: "
                + Ascii.truncate(titles.get(index), MAX_EXCERPT_LENGTH, "..."));
      }
    }
  }

  /** A table that is narrower than the header, and has a title below it, is part of a preamble. */
  private void checkNoRecords(List<String> titles, Header header) throws IOException {
    boolean isAboveTitle = false;
    for (int index = titles.size() - 1; index >= 0; index--) {
      List<String> cells = parseCells(titles.get(index), header.format);
      List<String> filledColumns =
          IntStream.range(0, Math.min(cells.size(), header.names.size()))
              .filter(column -> !cells.get(column).isEmpty())
              .mapToObj(header.names::get)
              .toList();
      if (!hasRequiredColumns.test(filledColumns)) {
        isAboveTitle |= !isEmptyRow(titles.get(index), header);
      } else if (!isAboveTitle || cells.size() >= header.names.size()) {
        throw new SyntaxException(
            ("line %s: the line looks like a record, but is above the header on line %s. Move the"
                    + " header to the top, or give --header-line %s to skip every line above it.")
                .formatted(index + 1, header.lineNumber, header.lineNumber));
      }
    }
  }

  private static boolean isEmptyRow(String line, Header header) {
    return line.replace(header.format.getDelimiterString(), "").isBlank();
  }

  private static List<String> parseCells(String text, CSVFormat format) throws IOException {
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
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
