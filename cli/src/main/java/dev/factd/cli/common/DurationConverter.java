package dev.factd.cli.common;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration such as 250ms, 1.5s, 2m or 0. The result fits an int of milliseconds. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h)");

  @Override
  public Duration convert(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration with a unit, such as 250ms, 5s or 2m");
    }
    int unitMillis =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "s" -> 1000;
          case "m" -> 60_000;
          default -> 3_600_000;
        };
    long millis = Math.round(Double.parseDouble(matcher.group(1)) * unitMillis);
    if (millis > Integer.MAX_VALUE) {
      throw new TypeConversionException("'" + text + "' exceeds the maximum of 596h");
    }
    return Duration.ofMillis(millis);
  }
}
