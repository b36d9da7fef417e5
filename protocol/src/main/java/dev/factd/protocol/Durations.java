package dev.factd.protocol;

import java.time.Duration;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a duration such as 250ms, 1.5s, 2m, 1h or 1d. The result fits an int of milliseconds. */
public final class Durations {
  private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h|d|)");

  private Durations() {}

  /**
   * Parses {@code text}, or throws.
   *
   * @param defaultUnit the unit of a bare number; if it is empty, only 0 may lack a unit
   * @param errorFactory creates the exception for a message to the user
   */
  public static Duration parseDuration(
      String text, String defaultUnit, Function<String, RuntimeException> errorFactory) {
    Matcher matcher = DURATION.matcher(text.equals("0") ? "0s" : text);
    String unit =
        !matcher.matches() ? "" : matcher.group(2).isEmpty() ? defaultUnit : matcher.group(2);
    int unitMillis =
        switch (unit) {
          case "ms" -> 1;
          case "s" -> 1000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          default ->
              throw errorFactory.apply(
                  "'" + text + "' is not a duration with a unit, such as 250ms, 5s or 2m");
        };
    double exactMillis = Double.parseDouble(matcher.group(1)) * unitMillis;
    // A positive duration must not become 0, which has another meaning for many flags.
    long millis = Math.max(Math.round(exactMillis), exactMillis > 0 ? 1 : 0);
    if (millis > Integer.MAX_VALUE) {
      throw errorFactory.apply("'" + text + "' exceeds the maximum of 596h");
    }
    return Duration.ofMillis(millis);
  }
}
