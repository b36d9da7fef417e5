package dev.factd.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.Definitions;
import dev.factd.cli.transfer.ImportRecord.EvidenceRow;
import dev.factd.cli.transfer.SpreadsheetRowFilter.Action;
import dev.factd.protocol.EvidenceRecord;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is either read as its author meant it, or refused with the line and the cause. */
class AmbiguousFileTest {
  private static final String EXPORT_HEADER = "key,value,key_base64,value_base64\n";

  @TempDir Path directory;
  private final InputOptions options = new InputOptions();
  private FileFormat format = FileFormat.CSV;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"Product\n(name, colour)\",SKU,Price,Stock\r\n\"Chair, oak\",C-1,80.00,5\r\n",
        "Old,\"Article\r\nname\",SKU,Price,\"In\nstock\"\r\n17,Chair,C-1,80.00,\r\n",
        "\"Columns:\nSKU,Price\nand more\"\nPrice,SKU,Stock\n80.00,C-1,5\n"
      })
  void readsWrappedHeadersAndTitles(String text) throws IOException {
    selectCatalogueColumns();
    assertThat(readEvidence(text)).containsExactly("C-1=80.00");
    assertRefused(text + "x,y,z,w,v,u\n", "line " + (text.lines().count() + 1) + ": column");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SKU,Cost,Price",
        "SKU,Cost,Stock",
        "Article,Price,Stock",
        "Price,SKU",
        "Article,Cost,Price",
        "Stock,SKU,Net"
      })
  void refusesASecondHeaderWithOtherColumns(String header) {
    selectCatalogueColumns();
    assertRefused(
        "SKU,Price,Stock\nchair,80,5\n" + header + "\nlamp,20,36\n", "line 3: the header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\ufeff\"key\",\"value\"\r\n\"a\",\"1\"\r\n\ufeff\"key\",\"value\"\r\n\"b\",\"2\"\r\n",
        "key,value\na,1\nkey,value,,\nb,2,,\n",
        "key,value,note,\na,1,,\nkey,value,note\nb,2,\n"
      })
  void skipsASecondHeaderWithTheSameColumns(String text) throws IOException {
    assertThat(readEvidence(text)).containsExactly("a=1", "b=2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SKU,Price,Notes\nchair,80.00,\nsofa,1,299.00,\n",
        "SKU,Price,Notes,,\nchair,80.00,,,\nsofa,1,299.00,,,\n",
        "SKU;Name;Cost;Price;Notes\n\nsofa;Sofa; oak;50;80;\nlamp;Lamp;20;36;new\n",
        "SKU,Cost,Price,Stock\nchair,50,80,5\nlamp,36,7\n",
        "title\nSKU,Price,Notes\nsofa,1,299.00,\n"
      })
  void refusesARowWhoseCellsMayHaveShifted(String text) throws IOException {
    selectCatalogueColumns();
    assertRefused(text, "line 3: the row has", "--allow-uneven-rows");
    options.allowUnevenRows = true;
    assertThat(readEvidence(text)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"chair,quote,80.00", "chair,quote"})
  void refusesParametersThatMayHaveSpilledIntoTheHints(String shortRow) throws IOException {
    String text = "key,function,parameters,fact_hints\n" + shortRow + "\ntable,quote,1,299.00\n";
    assertRefused(text, "line 2: the row has", "--allow-uneven-rows");
    assertThat(readRecords(text.replace(',', '\t'))).hasSize(2);
  }

  @Test
  void acceptsUnevenRowsThatCannotHaveShifted() throws IOException {
    assertThat(readRecords("key,function,parameters\na,f\nb,f,1\n")).hasSize(2);
    assertThat(readEvidence("key,value\na,1,\nb,2\n")).containsExactly("a=1", "b=2");
    selectCatalogueColumns();
    options.totalRows = Action.SKIP;
    assertThat(readEvidence("SKU|Price|Notes\na|1|x|\nb|2||\nTotal|3\n"))
        .containsExactly("a=1", "b=2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#SPILL!",
        "#ERROR!",
        "Err:502",
        "Fehler:508",
        "#NV",
        "#NOM?",
        "#N/D",
        "#\u00a1VALOR!",
        "#\u041d/\u0414",
        "#DIV/0!",
        "#GETTING_DATA",
        "########",
        "#Num!",
        "#N/A\u00a0"
      })
  void refusesAFormulaErrorInAnyImportedColumn(String error) throws IOException {
    for (String text :
        List.of(
            "key,value\na,%s\n",
            "key,value\n%s,1\n", "key,function,parameters\na,f,%s\n", EXPORT_HEADER + "a,%s,,\n")) {
      options.missingValues = Action.REFUSE;
      assertRefused(text.replace("%s", error), "line 2", error, "--missing-values");
      options.missingValues = Action.SKIP;
      assertThat(readRecords(text.replace("%s", error))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"#FF0000", "#FFF", "#1", "#sale", "port:502", "total_cost", "Totalizer"})
  void storesTextThatOnlyResemblesAnErrorOrATotal(String text) throws IOException {
    assertThat(readEvidence("key,value\n" + text + "," + text)).containsExactly(text + "=" + text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Total g\u00e9n\u00e9ral", "Totale complessivo", "Eindtotaal", "Total (EUR)"})
  void refusesTotalLabels(String label) {
    assertRefused("key,value\n" + label + ",960\n", "line 2", "--total-rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a\u00a0",
        "a\u202f",
        "\u200ba",
        "\ufeffa",
        "a\u200bb",
        "a\u00a0b",
        "a\u200eb",
        "a ",
        "e\u0301"
      })
  void refusesAnUnusualKeyInEveryFormat(String key) throws IOException {
    assertRefused("key,value\n\"" + key + "\",1\n", "line 2", "--unusual-keys");
    assertRefused(EXPORT_HEADER + "\"" + key + "\",1,,\n", "line 2", "--unusual-keys");
    format = FileFormat.JSONL;
    String line = "{\"key\": \"" + key + "\", \"value\": 1}";
    assertRefused(line, "line 1", "--unusual-keys");
    options.unusualKeys = Action.STORE;
    assertThat(readEvidence(line)).containsExactly(key + "=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"---,---", "--,-----,", "=====,=====", ":---,---:", ":-,:-:", "___, ___"})
  void rulerIsNoRecord(String ruler) throws IOException {
    String text = "key,value\n" + ruler + "\na,1\n";
    assertRefused(text, "line 2", "ruler", "--total-rows");
    assertRefused(text.replace("value", "function"), "line 2", "ruler");
    options.totalRows = Action.SKIP;
    assertThat(readEvidence(text)).containsExactly("a=1");
    options.totalRows = Action.STORE;
    assertThat(readEvidence(text)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,---", "---,1", "-,-", "==,==", "-_-,-_-"})
  void storesARowThatOnlyResemblesARuler(String row) throws IOException {
    assertThat(readEvidence("key,value\n" + row)).containsExactly(row.replace(',', '='));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b;2,5",
        "b; -1.299,00 \u20ac",
        "b;1,299.00",
        "b;2,5;new",
        "b;3,50 EUR",
        "b;EUR 3,50",
        "b;\u22123,5E-03",
        "b;2,5\nc;3,75\nd,4"
      })
  void refusesARowWithASemicolonAsItsDelimiter(String rows) throws IOException {
    String text = "key,value\na,1\n" + rows + "\n";
    assertRefused(text, "line 3", "semicolon", "--allow-delimiters-in-keys");
    assertRefused(text.replace("value", "function"), "line 3", "semicolon");
    options.allowUnevenRows = true;
    assertThat(readEvidence(text)).hasSize(1 + (int) rows.lines().count());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1\n\"b;2\",5",
        "value,key\n1,a\n\"x\ny\",\"b;\"\"2\"\n",
        "key\tvalue\na\t1\nb;2\t5"
      })
  void storesAKeyWithASemicolonThatCannotBeADelimiter(String text) throws IOException {
    assertThat(readEvidence(text)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,Pine\nc;Oak,brown\n",
        "key,value\na,1\nb;12,-\n",
        "key,value\na,1\nb;2,\"5\"",
        "value,key\n1,a\n5,b;2",
        "key,value\na,1\ncpu;host=2,5",
        "key,value\nb;2,5\nc;3,1.08",
        "key,value\nb;2,5\nc;red,7",
        "key,value\nrow;1,5\nrow;2,7"
      })
  void unquotedKeyWithASemicolonNeedsAnOption(String text) throws IOException {
    assertRefused(text, "semicolon", "--allow-delimiters-in-keys");
    options.allowDelimitersInKeys = true;
    assertThat(readEvidence(text)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Oak, brown", "red,green", "(3,5)", "Oak, 2", "Oak , brown"})
  void refusesSemicolonRowsBesideOneWhoseTextHasAComma(String value) {
    assertRefused("key,value\nb;2,5\nc;" + value + "\n", "line 2", "--allow-delimiters-in-keys");
    assertRefused("key,value\nc;" + value + "\nb;2,5\n", "semicolon", "--allow-delimiters-in-keys");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1\nc;Oak, brown",
        "key,value\na,1\nc;Jan 5, 2024",
        "key,value\na,1\nc;\"red,7\"",
        "key,value\na,1\nb|2,5",
        "key,function,parameters\na,f,x\nb;2,5,new",
        "key,value\na;x,1\nc|Oak, brown",
        "key;value\na;1\nc,Oak; brown",
        "key,function,parameters\na,f,1\nc;f;Oak, brown"
      })
  void refusesARowThatIsSplitInsideItsValue(String text) throws IOException {
    assertRefused(text, "line 3", "as its delimiter", "--allow-delimiters-in-keys");
    options.allowUnevenRows = true;
    assertThat(readRecords(text)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\nuser|1,5\nuser|2,7",
        "key,value\nAAPL|20240105,181.18\nDE|2024,83000000",
        "key,value\nEUR|USD, 1.08\nGBP|USD, 1.27",
        "key,value\nen|title,Hello\nde|title,Hallo",
        "key, value\nen;title, Hello\nde;title, Hallo",
        "key,value\na,1\nc;Oak, \"brown\"",
        "key;value\nSmith, Ann;Berlin\n1,2;5"
      })
  void unquotedKeyWithAnotherDelimiterNeedsAnOption(String text) throws IOException {
    assertRefused(text, "as its delimiter", "--allow-delimiters-in-keys");
    options.allowDelimitersInKeys = true;
    assertThat(readEvidence(text)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"|:-|-:|", "|-|-|", "| -- | -- |", "|-|:---:|"})
  void shortMarkdownRulerIsNoRecord(String ruler) throws IOException {
    String header = "| key | value |\n" + ruler + "\n";
    String text = header + "|a|1|\n" + header + "|-|-|\n";
    assertRefused(text, "line 2", "line 5", "ruler", "--total-rows");
    options.totalRows = Action.SKIP;
    assertThat(readEvidence(text)).containsExactly("a=1", "-=-");
  }

  @Test
  void refusesStrayQuotationMarksThatMergeRows() throws IOException {
    selectCatalogueColumns();
    String text = "SKU\tName\tPrice\nchair\t\"Oslo\t80\nlamp\tLamp\t36\nscreen\t24\"\t199\n";
    assertRefused(text, "line 2: the quoted cell in column 2", "--quotes none");
    assertRefused("SKU,Price\nchair,\"\nlamp,\"\n", "line 2: the quoted cell");
    assertRefused("SKU,Price\n\"chair,80\nlamp,36\nscreen 24\",199\n", "line 2: the quoted cell");
    assertRefused(text.replace("lamp\tLamp\t36", "Screens"), "line 2: the quoted cell");
    options.quotes = InputOptions.Quotes.NONE;
    assertThat(readEvidence(text)).containsExactly("chair=80", "lamp=36", "screen=199");
    options.quotes = InputOptions.Quotes.STRICT;
    assertThat(readEvidence(text)).containsExactly("chair=199");
  }

  @ParameterizedTest
  @ValueSource(strings = {"name/tv,Monitor 27", "name/tv, Monitor 27", "tv,Monitor 27"})
  void refusesStrayQuotationMarksInTheValuesOfTwoColumns(String lastRow) {
    assertRefused(
        "key,value\nname/lamp,\"Aurora lamp\nname/desk,Oak desk\n" + lastRow + "\"\n",
        "line 2: the quoted cell in column 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\nshelf,\"Oak\n4711, Pine\"\n",
        "key,value\nlamp,\"Aurora\ndesk,\"\"\ntv,27\"\n",
        "key,value\nlamp,\"Aurora\ntv, Monitor 27\"\n",
        "key,value\nlamp,\"Aurora, red\ntv,Monitor 27\"\n",
        "key,value\nlamp,\"Aurora\ndesk, Oak\ntv, Monitor\"\n",
        "key, value\nlamp, \"Aurora\ntv, Monitor\"\n",
        "key,value\nDesk lamp,\"Aurora\nSmall screen, Monitor 15.6\"\n",
        "key,value\nLamp,\"Aurora\nDesk,Oak\nScreen, Monitor\"\n"
      })
  void refusesStrayQuotationMarksAroundRowsThatLookLikeAText(String text) throws IOException {
    assertRefused(text, "line 2: the quoted cell in column 2", "--quotes none", "--quotes strict");
    options.quotes = InputOptions.Quotes.STRICT;
    assertThat(readEvidence(text)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 Main Street\nSpringfield, IL 62704",
        "Acme\nSuite 5, Main Street\nNew York, NY",
        "Rossi\nVia Roma, 12",
        "Acme Inc\n1 Main Street, Suite 200",
        "Hello\nYes, it has shipped.\nThanks, Ann",
        "name,age\nann,31\nbob,27",
        "1, 2\n3, 4"
      })
  void textWithCommasAndLineBreaksNeedsStrictQuotes(String value) throws IOException {
    assertRefused("key,value\nshop,\"" + value + "\"\n", "line 2", "--quotes strict");
    options.quotes = InputOptions.Quotes.STRICT;
    for (String key : List.of("shop", "1001", "Rossi", "ann@example.com")) {
      assertThat(readEvidence("key,value\n" + key + ",\"" + value + "\"\n"))
          .containsExactly(key + "=" + value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SKU;Name;Price\nChairs\n101;Oak;80\nTables\n201;Pine;240\n",
        "SKU;Name;Price\nChairs;;\n101;Oak;80\n;Tables;\n201;Pine;240\n",
        "Name,SKU,Price\nChairs\nOak,101,80\nTables,,\nPine,201,240\n",
        "Price\tSKU\nChairs\n80\t101\nTables\t\n240\t201\n"
      })
  void sectionHeadingsAreSkippedWithAnOption(String text) throws IOException {
    selectCatalogueColumns();
    assertRefused(text, "line 2", "'Chairs'", "line 4", "'Tables'", "--missing-values skip");
    options.missingValues = Action.SKIP;
    assertThat(readEvidence(text)).containsExactly("101=80", "201=240");
  }

  @Test
  void sectionHeadingOfSeveralCellsIsSkippedWithAnOption() throws IOException {
    selectCatalogueColumns();
    String text = "SKU,Level,Name,Price\n,1,Furniture:,\n101,2,Chair,80\n";
    assertRefused(text, "line 2", "'Furniture:'", "--missing-values skip");
    options.missingValues = Action.SKIP;
    assertThat(readEvidence(text)).containsExactly("101=80");
    assertRefused(text + ",2,Table,240\n", "line 4", "is empty. Fill it in");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "4.00638E+12",
        "4,00638E+012",
        "1e+05",
        "cost/5.9E+12/net",
        "EAN4.00638E+12",
        "sku.4.00638E+12",
        "4.00638E12"
      })
  void roundedKeyIsRefused(String key) throws IOException {
    String text = "key\tvalue\n" + key + "\t1.5E+12\n";
    assertRefused(text, "line 2", key, "rounded", "--unusual-keys store");
    options.unusualKeys = Action.STORE;
    assertThat(readEvidence(text)).containsExactly(key + "=1.5E+12");
  }

  @Test
  void roundedParametersAreRefused() throws IOException {
    assertRefused("key,function,parameters\na,quote,4.00638E+12\n", "parameters", "rounded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"4006381333931", "4E12", "AB4E+12", "4E+12V", "12E+34"})
  void articleCodeIsNotTakenForARoundedNumber(String key) throws IOException {
    assertThat(readEvidence("key,value\n" + key + ",1\n")).containsExactly(key + "=1");
  }

  @Test
  void sectionHeadingAmongDefinitionsIsSkippedWithAnOption() throws IOException {
    String text = "key,function\nQuotes\na,quote\n";
    assertRefused(text, "line 2", "section heading", "--missing-values skip");
    options.missingValues = Action.SKIP;
    assertThat(readRecords(text)).hasSize(1);
  }

  @Test
  void jsonOfSeveralLinesIsOneValueWithStrictQuotes() throws IOException {
    options.quotes = InputOptions.Quotes.STRICT;
    String json = "{\n\"a\":1,\"b\":2}";
    assertThat(readEvidence("key,value\nfees,\"" + json.replace("\"", "\"\"") + "\"\n"))
        .containsExactly("fees=" + json);
  }

  @Test
  void uneditedExportOfAnEarlierReleaseImportsWithoutOptions() throws IOException {
    String text = EXPORT_HEADER + "\"Key\",\"#SALE\",,\n\"Total oil\",\" \",,\n\"b\",,,\"aGk=\"\n";
    assertThat(readEvidence(text.replace("\n", "\r\n")))
        .containsExactly("Key=#SALE", "Total oil= ", "b=hi");
  }

  @Test
  void optionsImportAnEditedExportWithAmbiguousText() throws IOException {
    String text = EXPORT_HEADER + "\"Key\",\"#SALE\",,\n\"Total oil \",\"value\",,\n";
    assertRefused(text, "line 2", "--allow-header-names");
    options.allowHeaderNames = true;
    options.totalRows = options.missingValues = options.unusualKeys = Action.STORE;
    assertThat(readEvidence(text)).containsExactly("Key=#SALE", "Total oil =value");
  }

  @Test
  void misspelledValueColumnDoesNotMakeACatalogueDefinitions() {
    selectCatalogueColumns();
    assertRefused("SKU,Function,Prize\nchair,seating,80\n", "found no header");
  }

  @Test
  void valueIsBlankOnlyIfNeitherBase64NorAnExportSaysOtherwise() throws IOException {
    assertThat(readEvidence("key,value,value_base64\na,,aGk=\n")).containsExactly("a=hi");
    assertThat(readEvidence(exportRecord("a", ByteString.EMPTY))).containsExactly("a=");
    assertRefused(EXPORT_HEADER + "a,,,\n", "line 2: the value of 'a' is blank");
  }

  @ParameterizedTest
  @EnumSource
  void exportOfAmbiguousTextImportsUnchanged(FileFormat exportFormat) throws IOException {
    format = exportFormat;
    List<String> texts =
        List.of(
            "Total",
            "---",
            "___",
            "b;2",
            "5",
            "#N/A",
            "key",
            "value",
            " ",
            "a\u00a0",
            "e\u0301",
            "a\tb\tc\nd\te",
            "a,b,c\nd,e");
    for (String key : texts) {
      for (String value : texts) {
        assertThat(readEvidence(exportRecord(key, ByteString.copyFromUtf8(value))))
            .containsExactly(key + "=" + value);
      }
    }
  }

  @Test
  void noPartOfAnExportedCellStartsAFormula() throws IOException {
    StringWriter text = new StringWriter();
    new RowWriter(text, format, Columns.DEFINITION)
        .writeDefinition(
            Definitions.createDefinition(
                "a", "f", ByteString.EMPTY, List.of("b;=1+1;c"), List.of()));
    assertThat(
            ((ImportRecord.DefinitionRow) readRecords(text.toString()).getFirst())
                .definition()
                .getInputHints(0)
                .getKey())
        .isEqualTo("b;=1+1;c");
    for (ByteString value :
        Stream.of(
                "oak;=1+1;brown".getBytes(UTF_8),
                "a\n@b".getBytes(UTF_8),
                HexFormat.of().parseHex("fb5db7"))
            .map(ByteString::copyFrom)
            .toList()) {
      String export = exportRecord("a", value);
      assertThat(((EvidenceRow) readRecords(export).getFirst()).put().getValue()).isEqualTo(value);
      text.write(export);
    }
    assertThat(text.toString()).doesNotContainPattern("[,;\n]\"*[-=+@]");
  }

  private String exportRecord(String key, ByteString value) throws IOException {
    StringWriter text = new StringWriter();
    new RowWriter(text, format, Columns.EVIDENCE)
        .writeEvidence(EvidenceRecord.newBuilder().setKey(key).setValue(value).build());
    return text.toString();
  }

  private void selectCatalogueColumns() {
    options.keyColumn = "SKU";
    options.valueColumn = "Price";
    options.ignoreOtherColumns = true;
  }

  private void assertRefused(String text, String... expectedMessages) {
    assertThatThrownBy(() -> readRecords(text))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll(expectedMessages);
  }

  private List<String> readEvidence(String text) throws IOException {
    return readRecords(text).stream()
        .map(
            record ->
                record.getKey() + "=" + ((EvidenceRow) record).put().getValue().toStringUtf8())
        .toList();
  }

  private List<ImportRecord> readRecords(String text) throws IOException {
    List<ImportRecord> records = new ArrayList<>();
    new InputFile(Files.writeString(directory.resolve("input"), text), "input", format, options)
        .readRecords(records::add);
    return records;
  }
}
