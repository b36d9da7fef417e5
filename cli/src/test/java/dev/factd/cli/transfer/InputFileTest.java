package dev.factd.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Definitions;
import dev.factd.cli.transfer.ImportRecord.DefinitionRow;
import dev.factd.cli.transfer.ImportRecord.EvidenceRow;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFileTest {
  private static final String SPECIAL_CHARACTERS = "ab ,;\"'\t\r\n=+-@\\[{#\u00e9\u20ac\ufeff\0";

  @TempDir Path directory;
  private final InputOptions options = new InputOptions();
  private final List<Long> skippedLineNumbers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1.10\nb,caf\u00e9\n",
        "\ufeffkey,value\r\na,1.10\r\nb,caf\u00e9",
        "\ufeffkey,value\na,1.10\n\ufeffkey,value\nb,caf\u00e9\n",
        "key,value\ra,1.10\rb,caf\u00e9\r",
        "sep=;\nKey;VALUE\na;1.10\nb;caf\u00e9\n",
        "value\tkey\n1.10\ta\ncaf\u00e9\tb\n",
        "Prices, \"final\" 5\"\n,,\n\n,key,value,\n,a,1.10,\n,,,\n\n,b,caf\u00e9,\n\n",
        "\"key\", \"value\"\n a , 1.10\nkey,value\n\"b\", \"caf\u00e9\"\n"
      })
  void readsCsvAsSpreadsheetsSaveIt(String text) throws IOException {
    assertThat(readEvidence(FileFormat.CSV, text.getBytes(UTF_8)))
        .containsExactly("a=1.10", "b=caf\u00e9");
  }

  @Test
  void decodesByByteOrderMarkOrByOption() throws IOException {
    String text = "key,value\na,1\nb,caf\u00e9\n";
    assertThat(readEvidence(FileFormat.CSV, ("\ufeff" + text).getBytes(UTF_16LE)))
        .containsExactly("a=1", "b=caf\u00e9");
    assertThatThrownBy(() -> readEvidence(FileFormat.CSV, text.getBytes(ISO_8859_1)))
        .hasMessageContainingAll("line 3: value is not valid text", "--encoding");
    options.charset = ISO_8859_1;
    assertThat(readEvidence(FileFormat.CSV, text.getBytes(ISO_8859_1)))
        .containsExactly("a=1", "b=caf\u00e9");
  }

  @Test
  void selectsColumnsByOption() throws IOException {
    byte[] bytes = "SKU;Name;Unit Price\n17;chair;80,50\n".getBytes(UTF_8);
    options.keyColumn = "sku";
    options.valueColumn = "Unit price";
    options.keyPrefix = "price/";
    assertThatThrownBy(() -> readEvidence(FileFormat.CSV, bytes))
        .hasMessageContainingAll("line 2: the column 'name'", "--ignore-other-columns");
    options.ignoreOtherColumns = true;
    assertThat(readEvidence(FileFormat.CSV, bytes)).containsExactly("price/17=80,50");
  }

  @Test
  void reportsEachBadCsvRowWithItsLine() {
    assertRejected(
        FileFormat.CSV,
        "title\nkey,value\na,\"two\nlines\"\n\nb,1,5\n,2\nc\na,3\nd,%s\ne,\"open\nf,1\n"
            .formatted("x".repeat(Limits.MAX_VALUE_BYTES + 1)),
        "line 6: column 3 has no name",
        "line 7: key is empty",
        "line 8: the value of 'c' is blank",
        "line 9: the key 'a' is also on line 3",
        "line 10: value has 1048577 bytes",
        "line 11: a quote is not closed");
  }

  @Test
  void rejectsCsvWithoutUsableHeader() {
    assertRejected(FileFormat.CSV, "a,1\nb,2\n", "found no header");
    assertRejected(FileFormat.CSV, "key,value,Value\na,1,2\n", "the column 'value' twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,1\nb,2\nkey,value\nr,3\n",
        "title\na;f\nkey;function;parameters\nr;f\n",
        "\na,1\nkey,value\nr,3\n"
      })
  void refusesRecordsAboveTheHeaderUnlessTheHeaderLineIsGiven(String text) throws IOException {
    assertRejected(FileFormat.CSV, text, "line 2: the line looks like a record", "--header-line 3");
    options.headerLineNumber = 3;
    assertThat(readRecords(FileFormat.CSV, text.getBytes(UTF_8)))
        .map(ImportRecord::getKey)
        .containsExactly("r");
    assertThat(skippedLineNumbers).endsWith(2L);
    options.headerLineNumber = 2;
    assertRejected(FileFormat.CSV, text, "found no header on line 2");
  }

  @Test
  void skipsAndReportsALongPreambleWithItsOwnTable() throws IOException {
    String text =
        "SERIES\n"
            + "FX1,a label\n".repeat(36)
            + "\nOBSERVATIONS\ndate,EUR,USD\n2020-01-02,1.45,1.30\n";
    options.keyColumn = "date";
    options.valueColumn = "EUR";
    options.ignoreOtherColumns = true;
    assertThat(readEvidence(FileFormat.CSV, text.getBytes(UTF_8)))
        .containsExactly("2020-01-02=1.45");
    assertThat(skippedLineNumbers).hasSize(38).endsWith(37L, 39L);
    assertRejected(
        FileFormat.CSV, "title\n".repeat(1_001) + text, "1000 title lines", "--header-line");
  }

  @Test
  void optionsSettleTotalRowsAndMissingValues() throws IOException {
    String text = "key,value\nprice/total,1\nb,\nc,#N/A\nkey,value\nGrand Total,1\n";
    assertRejected(
        FileFormat.CSV,
        text,
        "line 3: the value of 'b' is blank. Give --missing-values skip",
        "line 4: the value of 'c' is #N/A",
        "line 6: 'Grand Total' looks like a spreadsheet's total. Give --total-rows skip");
    options.totalRows = SpreadsheetRowFilter.Action.SKIP;
    options.missingValues = SpreadsheetRowFilter.Action.STORE;
    assertThat(readEvidence(FileFormat.CSV, text.getBytes(UTF_8)))
        .containsExactly("price/total=1", "b=", "c=#N/A");
    assertThat(skippedLineNumbers).containsExactly(5L, 6L);
    options.totalRows = SpreadsheetRowFilter.Action.STORE;
    options.missingValues = SpreadsheetRowFilter.Action.SKIP;
    assertThat(readEvidence(FileFormat.CSV, text.getBytes(UTF_8)))
        .containsExactly("price/total=1", "Grand Total=1");
    assertThat(skippedLineNumbers).containsExactly(3L, 4L, 5L);
  }

  @Test
  void refusesARepeatedHeaderWithAnotherColumnOrder() {
    assertRejected(
        FileFormat.CSV, "key,value\na,1\nvalue,key\n2,b\n", "line 3: the header repeats");
  }

  @Test
  void refusesAKeyWithADecomposedAccent() {
    assertRejected(
        FileFormat.CSV, "key,value\ncafe\u0301,1\n", "line 2", "not in Unicode form NFC");
  }

  @Test
  void stopsAtAnOversizedRow() {
    String text = "x".repeat(TextInput.MAX_ROW_CHARACTERS + (1 << 17));
    assertRejected(FileFormat.CSV, "key,value\na,\"" + text, "line 2: the row exceeds");
    assertRejected(FileFormat.JSONL, "\n" + text, "line 2: the row exceeds");
  }

  @Test
  void keepsTheExactTextOfJsonValues() throws IOException {
    String text =
        """
        {"key": "a", "value": 1.10}

        {"Key": "b", "value": {"x": [1e3, "}"]} }
        {"key": "c", "value": null, "value_base64": "aGk="}
        """;
    assertThat(readEvidence(FileFormat.JSONL, text.getBytes(UTF_8)))
        .containsExactly("a=1.10", "b={\"x\": [1e3, \"}\"]}", "c=hi");
  }

  @Test
  void reportsEachBadJsonLine() {
    assertRejected(
        FileFormat.JSONL,
        """
        [{"key": "a", "value": "1"}]
        {"key": "a", "value": "1"
        {"key": "a", "value": "1", "value": "2"}
        {"key": "a", "value": "1"} {"key": "b", "value": "1"}
        {"key": "a", "value_base64": "!"}
        {"key": "a", "function": "f", "params": "1"}
        {"key": "a", "function": "f", "fact_hints": [["b"]]}
        {"key": "a", "function": "f", "value": "1"}
        """,
        "line 1: expected one JSON object",
        "line 2: expected one JSON object",
        "line 3: the field 'value' occurs twice",
        "line 4: text follows",
        "line 5: value_base64 is not Base64",
        "line 6: the column 'params'",
        "line 7: fact_hints is not a JSON array",
        "line 8: the column 'function'");
  }

  @ParameterizedTest
  @EnumSource
  void exportedRecordsImportUnchanged(FileFormat format) throws IOException {
    Random random = new Random(1);
    List<Put> puts = new ArrayList<>();
    List<Definition> definitions = new ArrayList<>();
    StringWriter evidenceText = new StringWriter();
    StringWriter definitionText = new StringWriter();
    RowWriter evidenceWriter = new RowWriter(evidenceText, format, Columns.EVIDENCE);
    RowWriter definitionWriter = new RowWriter(definitionText, format, Columns.DEFINITION);
    for (int i = 0; i < 3000; i++) {
      String key = drawText(random) + i + drawText(random);
      ByteString value =
          i % 5 == 0
              ? ByteString.copyFrom(new byte[] {(byte) i, -1})
              : ByteString.copyFromUtf8(drawText(random));
      puts.add(Put.newBuilder().setKey(key).setValue(value).build());
      evidenceWriter.writeEvidence(EvidenceRecord.newBuilder().setKey(key).setValue(value).build());
      List<String> hints = List.of(key, "x").subList(0, i % 3);
      definitions.add(Definitions.createDefinition(key, key, value, hints, hints.reversed()));
      definitionWriter.writeDefinition(definitions.getLast());
    }
    assertThat(readRecords(format, evidenceText.toString().getBytes(UTF_8)))
        .map(record -> ((EvidenceRow) record).put())
        .isEqualTo(puts);
    assertThat(readRecords(format, definitionText.toString().getBytes(UTF_8)))
        .map(record -> ((DefinitionRow) record).definition())
        .isEqualTo(definitions);
  }

  @Test
  void csvExportContainsNoFormula() throws IOException {
    StringWriter text = new StringWriter();
    RowWriter writer = new RowWriter(text, FileFormat.CSV, Columns.EVIDENCE);
    for (String value : List.of("=1+1", "-1.5")) {
      writer.writeEvidence(
          EvidenceRecord.newBuilder().setKey("a").setValue(ByteString.copyFromUtf8(value)).build());
    }
    assertThat(text.toString().lines())
        .containsExactly(
            "key,value,key_base64,value_base64", "\"a\",,,\"PTErMQ==\"", "\"a\",\"-1.5\",,");
  }

  @Test
  void exportToATsvFileUsesTabs() throws IOException {
    StringWriter text = new StringWriter();
    FileFormat format = FileFormat.findByExtension(Path.of("a.tsv")).orElseThrow();
    new RowWriter(text, format, Columns.EVIDENCE)
        .writeEvidence(EvidenceRecord.newBuilder().setKey("a").build());
    assertThat(text.toString().lines())
        .containsExactly("key\tvalue\tkey_base64\tvalue_base64", "\"a\"\t\"\"\t\t");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL"})
  void mutatedInputIsReadOrRejectedWithALineNumber(FileFormat format) throws IOException {
    String sample =
        format == FileFormat.CSV
            ? "key,function,parameters_base64,fact_hints\na,f,aGk=,\"[\"\"b\"\"]\"\nb,f,,c\n"
            : "{\"key\":\"a\",\"function\":\"f\",\"fact_hints\":[\"b\"]}\n{\"key\":\"b\",\"value\":{}}";
    Random random = new Random(2);
    for (int i = 0; i < 1000; i++) {
      byte[] bytes = sample.getBytes(UTF_8);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      bytes[random.nextInt(bytes.length)] = bytes[random.nextInt(bytes.length)];
      try {
        assertThat(readRecords(format, bytes)).isNotEmpty();
      } catch (CommandException e) {
        assertThat(e.getMessage()).containsPattern("line \\d+: |found no header");
      }
    }
  }

  private static String drawText(Random random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(4), 0, SPECIAL_CHARACTERS.length())
        .forEach(index -> text.append(SPECIAL_CHARACTERS.charAt(index)));
    return text.toString();
  }

  private void assertRejected(FileFormat format, String text, String... expectedMessages) {
    assertThatThrownBy(() -> readRecords(format, text.getBytes(UTF_8)))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll(expectedMessages);
  }

  private List<String> readEvidence(FileFormat format, byte[] bytes) throws IOException {
    return readRecords(format, bytes).stream()
        .map(record -> ((EvidenceRow) record).put())
        .map(put -> put.getKey() + "=" + put.getValue().toStringUtf8())
        .toList();
  }

  private List<ImportRecord> readRecords(FileFormat format, byte[] bytes) throws IOException {
    InputFile file =
        new InputFile(Files.write(directory.resolve("input"), bytes), "input", format, options);
    skippedLineNumbers.clear();
    long recordCount =
        file.validate(_ -> {}, (lineNumber, _) -> skippedLineNumbers.add(lineNumber));
    List<ImportRecord> records = new ArrayList<>();
    file.readRecords(records::add);
    assertThat(records).hasSize((int) recordCount);
    return records;
  }
}
