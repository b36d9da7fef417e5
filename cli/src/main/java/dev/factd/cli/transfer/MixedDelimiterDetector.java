package dev.factd.cli.transfer;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows such as {@code b;2,5} or {@code c;Oak, brown}, which the header's delimiter has split
 * inside the value. One key in which a character cannot be a delimiter shows that it is text in all
 * keys.
 */
final class MixedDelimiterDetector {
  private static final Map<Character, String> DELIMITER_NAMES =
      Map.of(',', "comma", ';', "semicolon", '|', "vertical bar");
  private static final int MAX_EXCERPT_LENGTH = 60;

  // The parts of a number before and after its comma.
  private static final Pattern NUMBER_START =
      Pattern.compile("(.*;)?[\\h\\p{Sc}]*(\\p{Lu}{3}\\h)?[-+\\u2212]?\\d[\\d.\\h]*");
  private static final Pattern NUMBER_END =
      Pattern.compile(
          "(\\d+|\\d{3}\\.\\d+)(E[-+]\\d+)?(\\h*[%\\p{Sc}]|\\h\\p{L}{1,3})?\\h*+([,;].*)?");

  // These two patterns match the rest of a line after the other delimiter.
  private static final Pattern QUOTED_TEXT = Pattern.compile("\\h*+\"[^\"]*+\"\\h*+");
  private static final Pattern WORD_AND_NUMBER = Pattern.compile("[^\\h,;]*+[,;] ++[-+]?[\\d.,]++");

  // This one matches from the last character of the key: red,green or (3,5), but not 3,1.08.
  private static final Pattern CONTINUED_VALUE =
      Pattern.compile("\\p{L}[,;] *+\\p{L}|\\d[,;]\\d++(?!\\.\\d)");

  /** What a row shows about another delimiter in its key. */
  private enum Verdict {
    DELIMITER,
    TEXT,
    UNKNOWN
  }

  /** A delimiter other than the header's. */
  private static final class Candidate {
    final char delimiter;
    boolean isText;
    boolean isInAllKeys = true;
    // The keys of the first and the last row that have this delimiter, if it ends them.
    String firstKey = "";
    String lastKey = "";
    @Nullable BadRowException firstError;

    Candidate(char delimiter) {
      this.delimiter = delimiter;
    }
  }

  private final CsvHeaderFinder.Header header;
  private final List<Candidate> candidates;
  private final TextInput input;
  private final BufferedReader lines;
  private String line = "";
  private long lineNumber;

  /** {@code input} is a second reader of the file, because cells show neither quotes nor spaces. */
  MixedDelimiterDetector(CsvHeaderFinder.Header header, TextInput input) {
    this.header = header;
    this.input = input;
    lines = new BufferedReader(input);
    String otherDelimiters =
        switch (header.getDelimiter()) {
          case ',' -> ";|";
          case ';' -> ",|";
          default -> "";
        };
    candidates = otherDelimiters.chars().mapToObj(other -> new Candidate((char) other)).toList();
  }

  void addRow(long rowLineNumber, String key) throws IOException {
    for (Candidate candidate : candidates) {
      int index = key.indexOf(candidate.delimiter);
      candidate.isInAllKeys &= index >= 0;
      if (candidate.isText || index <= 0) {
        continue;
      }
      advanceToLine(rowLineNumber);
      Verdict verdict = classifyLine(key, index);
      String shortKey = key.substring(0, index);
      // Keys cannot repeat. Two comparisons suffice for keys such as row;1, sorted by either part.
      candidate.isText =
          verdict == Verdict.TEXT
              || shortKey.equals(candidate.firstKey)
              || shortKey.equals(candidate.lastKey);
      candidate.lastKey = shortKey;
      if (candidate.firstKey.isEmpty()) {
        candidate.firstKey = shortKey;
      }
      if (verdict == Verdict.DELIMITER && candidate.firstError == null) {
        candidate.firstError = createException(candidate.delimiter);
      }
    }
  }

  /** Call it after the last row. */
  void checkRows() throws BadRowException {
    for (Candidate candidate : candidates) {
      // Composite keys such as DE|2024 are far more common than a header with the wrong delimiter.
      boolean isKeySeparator = candidate.delimiter == '|' && candidate.isInAllKeys;
      if (!candidate.isText && !isKeySeparator && candidate.firstError != null) {
        throw candidate.firstError;
      }
    }
  }

  private Verdict classifyLine(String key, int delimiterIndex) {
    int keyStart = line.indexOf(key + header.getDelimiter());
    if (keyStart < 0) {
      return line.contains('"' + key + '"') ? Verdict.TEXT : Verdict.UNKNOWN;
    }
    int keyEnd = keyStart + key.length();
    String nextCells = line.substring(keyEnd + 1);
    String value = line.substring(keyStart + delimiterIndex + 1);
    if (nextCells.stripLeading().startsWith("\"")) {
      return Verdict.TEXT;
    }
    boolean isSplitNumber =
        header.getDelimiter() == ','
            && NUMBER_START.matcher(key.substring(delimiterIndex + 1)).matches()
            && NUMBER_END.matcher(nextCells).matches();
    if (isSplitNumber || QUOTED_TEXT.matcher(value).matches()) {
      return Verdict.DELIMITER;
    }
    if (nextCells.startsWith(" ") && !header.isPadded()) {
      return WORD_AND_NUMBER.matcher(value).matches() ? Verdict.UNKNOWN : Verdict.DELIMITER;
    }
    return CONTINUED_VALUE.matcher(line).region(keyEnd - 1, line.length()).lookingAt()
        ? Verdict.UNKNOWN
        : Verdict.TEXT;
  }

  private BadRowException createException(char delimiter) {
    return new BadRowException(
        lineNumber,
        "'%1$s' seems to have a %2$s as its delimiter, but the header has a %3$s. Use one delimiter in all rows, or give --allow-uneven-rows if the %2$s is part of the key."
            .formatted(
                Ascii.truncate(line, MAX_EXCERPT_LENGTH, "..."),
                DELIMITER_NAMES.get(delimiter),
                DELIMITER_NAMES.get(header.getDelimiter())));
  }

  private void advanceToLine(long targetLineNumber) throws IOException {
    while (lineNumber < targetLineNumber) {
      input.startRow(++lineNumber);
      line = Strings.nullToEmpty(lines.readLine());
    }
  }
}
