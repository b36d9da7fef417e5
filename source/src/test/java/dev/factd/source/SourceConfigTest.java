package dev.factd.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceConfigTest {
  private static final String VALID_TEXT =
      """
      {"name": "erp", "url": "jdbc:postgresql://127.0.0.1/shop", "password_file": "password",
       // A comment, and a trailing comma.
       "tables": [
         {"table": "costs", "key": "cost/{retailer}/{sku}", "value": "amount"},
         {"table": "rates", "key": "rate/{currency}", "value": ["bid", "ask"]},
       ]}
      """;

  @TempDir Path directory;

  @Test
  void readsAFileWithAByteOrderMark() throws IOException {
    SourceConfig config = readConfig("\uFEFF" + VALID_TEXT.replace("\n", "\r\n"));

    assertThat(config.maxHoldMillis).isEqualTo(16_000);
    assertThat(config.slot).isEqualTo("factd_erp");
    assertThat(config.passwordFile).isEqualTo(directory.resolve("password"));
    assertThat(config.listPrefixes()).containsExactly("cost/", "rate/");
    assertThat(config.tables.getLast().listColumns()).containsExactly("currency", "bid", "ask");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "name"                | "nme"              | unknown field 'nme'
          "erp"                 | "ERP 1"            | name must have
          jdbc:postgresql:      | postgres:          | url must have the form
          "amount"              | []                 | the value of table costs must be
          "amount"              | "amount            | line 4
          "password_file"       | "max_hold_ms"      | max_hold_ms must be an integer
          rate/{currency}       | cost/x/{currency}  | overlap
          rate/{currency}       | {currency}         | must start with a prefix
          rate/{currency}       | rate/currency      | names no column
          rate/{currency}       | rate/{currency     | has a brace
          rate/{currency}       | fa{currency}       | reserved prefix
          {retailer}/{sku}      | {retailer}{sku}    | needs a separator
          {retailer}/{sku}      | {retailer}%{sku}   | needs a separator
          """)
  void mistakeIsNamed(String original, String replacement, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readConfig(VALID_TEXT.replace(original, replacement)))
        .withMessageContaining("source.json")
        .withMessageContaining(expectedMessage);
  }

  @Test
  void differentColumnsGiveDifferentKeys() {
    KeyTemplate template = KeyTemplate.parse("cost/{retailer}/{sku}");

    assertThat(template.formatKey(List.of("a", "b/c"))).isEqualTo("cost/a/b/c");
    assertThat(template.formatKey(List.of("a/b", "c"))).isEqualTo("cost/a%2Fb/c");
    assertThat(template.formatKey(List.of("a%2Fb", "c"))).isEqualTo("cost/a%252Fb/c");
  }

  private SourceConfig readConfig(String text) throws IOException {
    return SourceConfig.read(Files.writeString(directory.resolve("source.json"), text));
  }
}
