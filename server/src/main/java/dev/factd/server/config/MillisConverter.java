package dev.factd.server.config;

import com.google.common.primitives.Longs;
import dev.factd.protocol.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration with a unit, or any number of milliseconds. */
final class MillisConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    Long millis = Longs.tryParse(text);
    return millis != null
        ? millis
        : Durations.parseDuration(text, "", TypeConversionException::new).toMillis();
  }
}
