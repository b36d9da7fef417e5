package dev.factd.cli.transfer;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Map;

/**
 * Refuses an unquoted key that contains another delimiter than the header's. Below {@code
 * key,value}, the key of {@code b;2,5} may be {@code b;2} or {@code b}.
 */
final class MixedDelimiterDetector {
  private static final Map<Character, String> DELIMITER_NAMES =
      Map.of(',', "comma", ';', "semicolon", '|', "vertical bar");
  private static final CharMatcher DELIMITERS = CharMatcher.anyOf(",;|");
  private static final int MAX_EXCERPT_LENGTH = 60;

  private final char headerDelimiter;
  private final TextInput input;
  private final BufferedReader lines;
  private long lineNumber;

  /** {@code input} is a second reader of the file, because cells do not show their quotes. */
  MixedDelimiterDetector(char headerDelimiter, TextInput input) {
    this.headerDelimiter = headerDelimiter;
    this.input = input;
    lines = new BufferedReader(input);
  }

  void checkKey(String key, long firstLineNumber, long lastLineNumber)
      throws BadRowException, IOException {
    int index = DELIMITERS.indexIn(key, 1);
    // Nothing in a row with another delimiter is split at a tab, so that row lacks its value.
    if (index < 0 || headerDelimiter == '\t') {
      return;
    }
    String text = readLines(firstLineNumber, lastLineNumber);
    if (!text.contains('"' + key.replace("\"", "\"\"") + '"')) {
      throw new BadRowException(
          firstLineNumber,
          "'%1$s' may have a %2$s as its delimiter, but the header has a %3$s. Use one delimiter in all rows. If the %2$s is part of the key, quote the key, or give --allow-delimiters-in-keys."
              .formatted(
                  Ascii.truncate(text.strip(), MAX_EXCERPT_LENGTH, "..."),
                  DELIMITER_NAMES.get(key.charAt(index)),
                  DELIMITER_NAMES.get(headerDelimiter)));
    }
  }

  private String readLines(long firstLineNumber, long lastLineNumber) throws IOException {
    StringBuilder text = new StringBuilder();
    while (lineNumber < lastLineNumber) {
      input.startRow(++lineNumber);
      String line = Strings.nullToEmpty(lines.readLine());
      if (lineNumber >= firstLineNumber) {
        text.append(line).append('\n');
      }
    }
    return text.toString();
  }
}
