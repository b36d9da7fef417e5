package dev.factd.cli.transfer;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Path;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;

/**
 * The text of an input file, with a limit on the length of a row. Undecodable bytes become an
 * unpaired surrogate, which {@link RowParser} reports with its line; the decoder reads ahead, and
 * so cannot know the line.
 */
final class TextInput extends ProxyReader {
  /** Holds a value of the maximum size with every byte escaped. */
  static final int MAX_ROW_CHARACTERS = 32 << 20;

  private long rowLineNumber = 1;
  private long rowCharacterCount;

  private TextInput(Reader reader) {
    super(reader);
  }

  /** A byte order mark overrides {@code charset}. */
  static TextInput open(Path file, Charset charset) throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder().setPath(file).setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE).get();
    return new TextInput(
        new InputStreamReader(
            bytes,
            (bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : charset)
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(Character.MIN_LOW_SURROGATE))));
  }

  void startRow(long lineNumber) {
    rowLineNumber = lineNumber;
    rowCharacterCount = 0;
  }

  @Override
  protected void afterRead(int characterCount) {
    rowCharacterCount += characterCount;
    if (rowCharacterCount > MAX_ROW_CHARACTERS) {
      throw new SyntaxException(
          "line %s: the row exceeds %s characters, or a quote is not closed"
              .formatted(rowLineNumber, MAX_ROW_CHARACTERS));
    }
  }
}
