package dev.factd.cli.transfer;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.Definitions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.KeyKind;
import dev.factd.server.http.ProtoJson;
import java.io.IOException;
import java.io.Writer;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/** Writes records so that an import restores their exact bytes. */
final class RowWriter {
  // A spreadsheet that expects another delimiter ignores the quotes, and splits a cell at its own.
  private static final Pattern FORMULA_START =
      Pattern.compile("(^|[,;|\\t\\r\\n])[ \\f\\x0B\"]*+[-=+@]");
  private static final Pattern FORMULA_CHARACTER = Pattern.compile("[-=+@]");
  private static final Pattern SIGNED_NUMBER = Pattern.compile("[-+]\\d+([.,]\\d+)?");
  private static final Pattern BLANK_OR_SEVERAL_ROWS =
      Pattern.compile("(?s)[\\h\\p{Cf}]+|(?=.*[\\r\\n]).*[,\\t].*");

  private final Writer output;
  private final FileFormat format;
  private final CSVFormat csvFormat;
  private final List<String> columns;

  /** Writes the header, if the format has one. */
  RowWriter(Writer output, FileFormat format, List<String> columns) throws IOException {
    this.output = output;
    this.format = format;
    this.columns = columns;
    csvFormat = createCsvFormat(format);
    if (format != FileFormat.JSONL) {
      output
          .append(String.join(csvFormat.getDelimiterString(), columns))
          .append(csvFormat.getRecordSeparator());
    }
  }

  /** Quotes every cell that has a value. A parser with this format reads any other as null. */
  static CSVFormat createCsvFormat(FileFormat format) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(format == FileFormat.TSV ? '\t' : ',')
        .setQuoteMode(QuoteMode.ALL_NON_NULL)
        .get();
  }

  void writeEvidence(EvidenceRecord record) throws IOException {
    Map<String, Object> row = new LinkedHashMap<>();
    putBytes(row, Columns.KEY, record.getKeyBytes());
    putBytes(row, Columns.VALUE, record.getValue());
    writeRow(row);
  }

  void writeDefinition(Definition definition) throws IOException {
    Map<String, Object> row = new LinkedHashMap<>();
    putBytes(row, Columns.KEY, definition.getKeyBytes());
    putBytes(row, Columns.FUNCTION, definition.getFunctionBytes());
    putBytes(row, Columns.PARAMETERS, definition.getParameters());
    putHints(
        row, Columns.EVIDENCE_HINTS, Definitions.getHints(definition, KeyKind.KEY_KIND_EVIDENCE));
    putHints(row, Columns.FACT_HINTS, Definitions.getHints(definition, KeyKind.KEY_KIND_FACT));
    writeRow(row);
  }

  private void putBytes(Map<String, Object> row, String column, ByteString bytes) {
    if (bytes.isValidUtf8() && !needsBase64(column, bytes.toStringUtf8())) {
      row.put(column, bytes.toStringUtf8());
      return;
    }
    String base64 = Base64.getEncoder().encodeToString(bytes.toByteArray());
    row.put(
        column + Columns.BASE64_SUFFIX,
        format != FileFormat.JSONL && base64.startsWith("+")
            ? Columns.BASE64_PREFIX + base64
            : base64);
  }

  /** Whether a spreadsheet would evaluate the text, or an import would take it for a mistake. */
  private boolean needsBase64(String column, String text) {
    boolean isName = column.equals(Columns.KEY) || column.equals(Columns.FUNCTION);
    if (isName && CellPatterns.findNameDefect(text) != null) {
      return true;
    }
    return format != FileFormat.JSONL
        && (isFormula(text)
            || CellPatterns.isFormulaError(text)
            || BLANK_OR_SEVERAL_ROWS.matcher(text).matches()
            || (column.equals(Columns.KEY)
                && (CellPatterns.isTotalLabel(text)
                    || CellPatterns.isRuler(text)
                    || CellPatterns.hasScientificNumber(text)))
            || (column.equals(Columns.PARAMETERS) && CellPatterns.isScientificNumber(text))
            || columns.contains(CsvRowReader.normalizeCell(text)));
  }

  private void putHints(Map<String, Object> row, String column, List<String> keys) {
    if (!keys.isEmpty()) {
      row.put(column, format != FileFormat.JSONL ? formatHints(keys) : keys);
    }
  }

  private static String formatHints(List<String> keys) {
    String json = ProtoJson.format(keys);
    return isFormula(json)
        ? FORMULA_CHARACTER
            .matcher(json)
            .replaceAll(
                match -> String.format(Locale.ROOT, "\\\\u%04X", (int) match.group().charAt(0)))
        : json;
  }

  private void writeRow(Map<String, Object> row) throws IOException {
    switch (format) {
      case CSV, TSV -> csvFormat.printRecord(output, columns.stream().map(row::get).toArray());
      case JSONL -> output.append(ProtoJson.format(row)).append('\n');
    }
  }

  /** True if a spreadsheet would evaluate a cell with this text. */
  private static boolean isFormula(String text) {
    return FORMULA_START.matcher(text).find() && !SIGNED_NUMBER.matcher(text).matches();
  }
}
