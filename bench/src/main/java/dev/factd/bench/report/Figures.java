package dev.factd.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** Rounds the numbers of a report. Null stands for a figure that is undefined. */
public final class Figures {
  private static final MathContext PRECISION = new MathContext(6);

  private Figures() {}

  public static @Nullable Double round(double value) {
    return Double.isFinite(value) ? BigDecimal.valueOf(value).round(PRECISION).doubleValue() : null;
  }

  public static @Nullable Double divide(double dividend, double divisor) {
    return round(dividend / divisor);
  }

  public static @Nullable Double divideCount(long count, double divisor) {
    return divide((double) count, divisor);
  }

  static @Nullable Double toMillis(double nanos) {
    return round(nanos / 1e6);
  }
}
