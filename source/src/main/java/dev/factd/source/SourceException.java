package dev.factd.source;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Stops the source, because no retry can give the right evidence. The message names the cause. */
public class SourceException extends RuntimeException {
  SourceException(String message) {
    super(message);
  }

  @FormatMethod
  static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new SourceException(format.formatted(arguments));
    }
  }
}
