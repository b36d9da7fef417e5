package dev.factd.source;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** Turns a row, with the fields of {@link SourceTable#columns}, into an evidence key and value. */
final class RowEncoder {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.MAX_VALUE_BYTES)
                  .maxNumberLength(Limits.MAX_VALUE_BYTES)
                  .maxNameLength(Limits.MAX_VALUE_BYTES)
                  .build())
          .build();

  private final SourceTable table;
  private final int keyColumnCount;

  RowEncoder(SourceTable table) {
    this.table = table;
    this.keyColumnCount = table.mapping().key().columns().size();
  }

  String encodeKey(Row row) {
    List<String> values = new ArrayList<>(keyColumnCount);
    for (int index = 0; index < keyColumnCount; index++) {
      String text = row.getText(index);
      if (text == null) {
        throw new RestartException("a change of " + table.name() + " lacks a key column", true);
      }
      values.add(text);
    }
    String key = table.mapping().key().formatKey(values);
    checkSize("key", key, Utf8.encodedLength(key), Limits.MAX_KEY_BYTES);
    return key;
  }

  /**
   * Returns null if the row has no record, because its one value column is NULL. {@code
   * previousValue} supplies the omitted fields.
   */
  @Nullable ByteString encodeValue(String key, Row row, @Nullable ByteString previousValue) {
    ByteString value =
        table.mapping().isJson()
            ? encodeObject(row, previousValue)
            : encodeColumn(row, previousValue);
    checkSize("value", key, value == null ? 0 : value.size(), Limits.MAX_VALUE_BYTES);
    return value;
  }

  private @Nullable ByteString encodeColumn(Row row, @Nullable ByteString previousValue) {
    String text = row.getText(keyColumnCount);
    if (text == null) {
      return row.isOmitted(keyColumnCount) ? requirePrevious(previousValue) : null;
    }
    return switch (table.columns().get(keyColumnCount).type().baseOid()) {
      case Oid.BYTEA -> ByteString.fromHex(text.substring("\\x".length()));
      case Oid.BOOL -> ByteString.copyFromUtf8(formatBoolean(text));
      default -> ByteString.copyFromUtf8(text);
    };
  }

  private ByteString encodeObject(Row row, @Nullable ByteString previousValue) {
    StringBuilder json = new StringBuilder();
    for (int index = keyColumnCount; index < table.columns().size(); index++) {
      SourceTable.Column column = table.columns().get(index);
      appendString(json.append(index == keyColumnCount ? '{' : ','), column.name());
      json.append(':');
      if (row.isOmitted(index)) {
        json.append(extractField(requirePrevious(previousValue).toStringUtf8(), column.name()));
      } else {
        appendField(json, column, row.getText(index));
      }
    }
    return ByteString.copyFromUtf8(json.append('}').toString());
  }

  private static void appendField(
      StringBuilder json, SourceTable.Column column, @Nullable String text) {
    if (text == null) {
      json.append("null");
      return;
    }
    switch (column.type().baseOid()) {
      case Oid.BOOL -> json.append(formatBoolean(text));
      case Oid.JSON, Oid.JSONB -> json.append(text.strip());
      case Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC, Oid.FLOAT4, Oid.FLOAT8 -> {
        // NaN and the infinities are no JSON numbers.
        if (Character.isDigit(text.charAt(text.length() - 1))) {
          json.append(text);
        } else {
          appendString(json, text);
        }
      }
      default -> appendString(json, text);
    }
  }

  private static String formatBoolean(String text) {
    return Boolean.toString(text.equals("t"));
  }

  private static void appendString(StringBuilder json, String text) {
    JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
    json.append('"');
  }

  /** Returns the text of a field, since a parsed number or object would not keep its spelling. */
  private String extractField(String object, String name) {
    try (JsonParser parser = JSON.createParser(object.toCharArray())) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        if (field.equals(name)) {
          return object.substring(start, (int) parser.currentLocation().getCharOffset());
        }
      }
    } catch (IOException _) {
      // Another writer has replaced the record.
    }
    throw createMissingPrevious();
  }

  private ByteString requirePrevious(@Nullable ByteString previousValue) {
    if (previousValue == null) {
      throw createMissingPrevious();
    }
    return previousValue;
  }

  private RestartException createMissingPrevious() {
    return new RestartException(
        "factd lacks the unchanged TOAST value of a row of " + table.name(), true);
  }

  private void checkSize(String part, String key, int byteCount, int limit) {
    if (byteCount > limit) {
      throw new OversizedRowException(
          "the %s of row '%s' of table %s has %s bytes; the limit is %s. Change the row, and start the source again"
              .formatted(part, Ascii.truncate(key, 80, "..."), table.name(), byteCount, limit));
    }
  }
}
