package dev.factd.cli.transfer;

import static dev.factd.cli.transfer.Columns.BASE64_SUFFIX;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.factd.cli.common.Definitions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Validates a row, and converts it to an evidence record or a definition. */
final class RowParser {
  private static final ObjectReader HINTS_READER =
      new JsonMapper()
          .readerForListOf(String.class)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Leaves room in a request for the records of the same batch. */
  private static final int MAX_DEFINITION_BYTES = Limits.MAX_REQUEST_BYTES / 2;

  private final InputOptions options;
  private final String keyColumn;
  private final String valueColumn;
  private final List<String> evidenceColumns;
  private final List<String> definitionColumns;

  RowParser(InputOptions options) {
    this.options = options;
    keyColumn = Columns.normalizeName(options.keyColumn);
    valueColumn = Columns.normalizeName(options.valueColumn);
    evidenceColumns = renameColumns(Columns.EVIDENCE);
    definitionColumns = renameColumns(Columns.DEFINITION);
  }

  boolean hasRequiredColumns(List<String> names) {
    return hasColumn(names, keyColumn) && (hasColumn(names, valueColumn) || isDefinition(names));
  }

  /** With --value-column, a column named "function" is only one more column of a catalogue. */
  private boolean isDefinition(Collection<String> names) {
    return valueColumn.equals(Columns.VALUE) && hasColumn(names, Columns.FUNCTION);
  }

  boolean isKnownColumn(String name) {
    return evidenceColumns.contains(name) || definitionColumns.contains(name);
  }

  /** Whether --key-column or --value-column has this name. The defaults are common words. */
  boolean isSelectedColumn(String name) {
    return (name.equals(keyColumn) || name.equals(valueColumn)) && !Columns.EVIDENCE.contains(name);
  }

  ImportRecord parseRow(Row row) throws BadRowException {
    try {
      if (hasColumn(row.cells().keySet(), valueColumn)) {
        checkColumns(row, evidenceColumns);
        ByteString value = readBytes(row, valueColumn, Limits.MAX_VALUE_BYTES);
        return new ImportRecord.EvidenceRow(
            row.lineNumber(), Put.newBuilder().setKey(readKey(row)).setValue(value).build());
      }
      if (isDefinition(row.cells().keySet())) {
        checkColumns(row, definitionColumns);
        return new ImportRecord.DefinitionRow(row.lineNumber(), parseDefinition(row));
      }
      throw new InvalidCellException("the row has neither a " + valueColumn + " nor a function");
    } catch (InvalidCellException e) {
      throw new BadRowException(row.lineNumber(), String.valueOf(e.getMessage()));
    }
  }

  private Definition parseDefinition(Row row) throws InvalidCellException {
    Definition definition =
        Definitions.createDefinition(
            readKey(row),
            readName(row, Columns.FUNCTION),
            readBytes(row, Columns.PARAMETERS, Limits.MAX_PARAMETER_BYTES),
            readHints(row, Columns.EVIDENCE_HINTS),
            readHints(row, Columns.FACT_HINTS));
    checkLimit("the hint count", definition.getInputHintsCount(), Limits.MAX_DIRECT_INPUT_COUNT);
    checkLimit("the size in bytes", definition.getSerializedSize(), MAX_DEFINITION_BYTES);
    return definition;
  }

  private String readKey(Row row) throws InvalidCellException {
    return checkName(keyColumn, options.keyPrefix + readName(row, keyColumn));
  }

  private void checkColumns(Row row, List<String> knownColumns) throws InvalidCellException {
    if (options.ignoreOtherColumns) {
      return;
    }
    for (Map.Entry<String, String> cell : row.cells().entrySet()) {
      if (!cell.getValue().isEmpty() && !knownColumns.contains(cell.getKey())) {
        throw new InvalidCellException(
            "the column '%s' is not one of %s. --ignore-other-columns skips it."
                .formatted(cell.getKey(), knownColumns));
      }
    }
  }

  private List<String> renameColumns(List<String> names) {
    Map<String, String> newNames =
        Map.of(
            Columns.KEY,
            keyColumn,
            Columns.KEY + BASE64_SUFFIX,
            keyColumn + BASE64_SUFFIX,
            Columns.VALUE,
            valueColumn,
            Columns.VALUE + BASE64_SUFFIX,
            valueColumn + BASE64_SUFFIX);
    return names.stream().map(name -> newNames.getOrDefault(name, name)).toList();
  }

  private static boolean hasColumn(Collection<String> names, String name) {
    return names.contains(name) || names.contains(name + BASE64_SUFFIX);
  }

  private static String readName(Row row, String column) throws InvalidCellException {
    ByteString bytes = readBytes(row, column, Limits.MAX_KEY_BYTES);
    if (!bytes.isValidUtf8()) {
      throw new InvalidCellException(column + BASE64_SUFFIX + " does not decode to UTF-8");
    }
    return checkName(column, bytes.toStringUtf8());
  }

  /** Returns empty bytes if the row has neither form of the column. */
  private static ByteString readBytes(Row row, String column, int maxBytes)
      throws InvalidCellException {
    String text = row.getCell(column);
    String base64 = row.getCell(column + BASE64_SUFFIX);
    if (base64.isEmpty()) {
      checkLength(column, measureText(column, text), maxBytes);
      return ByteString.copyFromUtf8(text);
    }
    if (!text.isEmpty()) {
      throw new InvalidCellException(
          "both %s and %s are set".formatted(column, column + BASE64_SUFFIX));
    }
    try {
      byte[] bytes =
          Base64.getDecoder()
              .decode(
                  base64.startsWith(Columns.BASE64_PREFIX)
                      ? base64.substring(Columns.BASE64_PREFIX.length())
                      : base64);
      checkLength(column, bytes.length, maxBytes);
      return ByteString.copyFrom(bytes);
    } catch (IllegalArgumentException e) {
      throw new InvalidCellException(column + BASE64_SUFFIX + " is not Base64: " + e.getMessage());
    }
  }

  /** A cell holds one key, or a JSON array of keys. */
  private static List<String> readHints(Row row, String column) throws InvalidCellException {
    String text = row.getCell(column);
    if (text.isEmpty()) {
      return List.of();
    }
    try {
      List<String> keys = text.startsWith("[") ? HINTS_READER.readValue(text) : List.of(text);
      for (String key : keys) {
        checkName("a key in " + column, key == null ? "" : key);
      }
      return keys;
    } catch (JsonProcessingException _) {
      throw new InvalidCellException(column + " is not a JSON array of keys");
    }
  }

  private static String checkName(String column, String name) throws InvalidCellException {
    if (name.isEmpty()) {
      throw new InvalidCellException(column + " is empty. Fill it in, or delete the row.");
    }
    checkLength(column, measureText(column, name), Limits.MAX_KEY_BYTES);
    return name;
  }

  /** Returns the length in UTF-8. See {@link TextInput} for undecodable bytes. */
  private static int measureText(String column, String text) throws InvalidCellException {
    try {
      return Utf8.encodedLength(text);
    } catch (IllegalArgumentException _) {
      throw new InvalidCellException(
          column
              + " is not valid text. Save the file as UTF-8, or give its character set, such as"
              + " --encoding windows-1252.");
    }
  }

  private static void checkLength(String column, int byteCount, int maxBytes)
      throws InvalidCellException {
    if (byteCount > maxBytes) {
      throw new InvalidCellException(
          "%s has %s bytes, above the limit of %s".formatted(column, byteCount, maxBytes));
    }
  }

  private static void checkLimit(String quantity, int actual, int limit)
      throws InvalidCellException {
    if (actual > limit) {
      throw new InvalidCellException(quantity + " is " + actual + ", above the limit of " + limit);
    }
  }

  private static final class InvalidCellException extends Exception {
    InvalidCellException(String message) {
      super(message, null, false, false);
    }
  }
}
