package dev.factd.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.TypeConversionException;

class DurationConverterTest {
  private final DurationConverter converter = new DurationConverter();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void durationSurvivesFormattingAndParsing() {
    for (int attempt = 0; attempt < 1000; attempt++) {
      int millis = random.nextInt() >>> random.nextInt(1, 32);
      assertThat(converter.convert(millis + "ms"))
          .isEqualTo(Duration.ofMillis(millis))
          .isEqualTo(converter.convert(BigDecimal.valueOf(millis, 3) + "s"));
    }
  }

  @Test
  void randomTextIsInRangeOrIsQuotedInTheError() {
    List<String> tokens = List.of("0", "1", "99999999999", ".", "-", "e", " ", "ms", "s", "m", "h");
    for (int attempt = 0; attempt < 10_000; attempt++) {
      String text =
          String.join(
              "", random.ints(random.nextInt(6), 0, tokens.size()).mapToObj(tokens::get).toList());
      try {
        assertThat(converter.convert(text))
            .isBetween(Duration.ZERO, Duration.ofMillis(Integer.MAX_VALUE));
      } catch (TypeConversionException e) {
        assertThat(e).hasMessageContaining("'" + text + "'");
      }
    }
  }
}
