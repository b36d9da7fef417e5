package dev.factd.cli.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines. A field that is not a string keeps its exact JSON text; null is absent. */
final class JsonRowReader implements RowReader {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final TextInput input;
  private final BufferedReader lines;
  private long lineNumber;

  JsonRowReader(TextInput input) {
    this.input = input;
    this.lines = new BufferedReader(input, 1 << 16);
  }

  @Override
  public @Nullable Row readRow() throws IOException, BadRowException {
    String line;
    do {
      input.startRow(++lineNumber);
      line = lines.readLine();
      if (line == null) {
        return null;
      }
    } while (line.isBlank());
    try (JsonParser parser = FACTORY.createParser(line.toCharArray())) {
      return new Row(lineNumber, parseFields(parser, line));
    } catch (JsonProcessingException e) {
      throw new BadRowException(
          lineNumber, "expected one JSON object on each line: " + e.getOriginalMessage());
    }
  }

  private Map<String, String> parseFields(JsonParser parser, String line)
      throws IOException, BadRowException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw new BadRowException(lineNumber, "expected one JSON object on each line");
    }
    Map<String, String> fields = new HashMap<>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = Columns.normalizeName(parser.currentName());
      if (parser.nextToken() != JsonToken.VALUE_NULL
          && fields.put(name, readText(parser, line)) != null) {
        throw new BadRowException(lineNumber, "the field '" + name + "' occurs twice");
      }
    }
    if (parser.nextToken() != null) {
      throw new BadRowException(lineNumber, "text follows the JSON object");
    }
    return fields;
  }

  private static String readText(JsonParser parser, String line) throws IOException {
    if (parser.currentToken().isScalarValue()) {
      return parser.getText();
    }
    int startIndex = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    return line.substring(startIndex, (int) parser.currentLocation().getCharOffset());
  }
}
