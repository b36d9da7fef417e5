package dev.factd.bench.run;

import dev.factd.protocol.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parse flags that take a duration with a unit, or a bare number in the converter's own unit. */
public final class DurationConverters {
  private DurationConverters() {}

  public static final class Seconds implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      return Durations.parseDuration(text, "s", TypeConversionException::new).toMillis() / 1e3;
    }
  }

  public static final class Millis implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) Durations.parseDuration(text, "ms", TypeConversionException::new).toMillis();
    }
  }
}
