package dev.factd.cli.common;

import dev.factd.protocol.Durations;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration that must have a unit, such as 250ms or 2m. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    return Durations.parseDuration(text, "", TypeConversionException::new);
  }
}
