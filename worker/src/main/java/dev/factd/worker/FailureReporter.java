package dev.factd.worker;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the exception of a function into its fact's failure message, and logs it. Thread-safe. */
final class FailureReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureReporter.class);
  private static final int MAX_MESSAGE_LENGTH = 2000;
  private static final int MAX_CAUSE_COUNT = 8;
  private static final RateLimiter LOG_RATE = RateLimiter.create(0.2);
  private static final AtomicLong UNLOGGED_COUNT = new AtomicLong();

  private FailureReporter() {}

  /** Returns {@code error} with its chain of causes. Logs at most one stack trace in 5 s. */
  static String reportFailure(String key, Throwable error) {
    try {
      return logAndDescribe(key, error);
    } catch (Throwable descriptionError) {
      // The methods of the exception are the user's code too.
      return error.getClass().getName()
          + ", whose description threw "
          + descriptionError.getClass().getName();
    }
  }

  private static String logAndDescribe(String key, Throwable error) {
    if (LOG_RATE.tryAcquire()) {
      LOGGER.warn(
          "The function of key '{}' failed; {} earlier failures were not logged",
          key,
          UNLOGGED_COUNT.getAndSet(0),
          error);
    } else {
      UNLOGGED_COUNT.incrementAndGet();
    }
    String chain =
        Stream.iterate(error, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_COUNT)
            .map(Throwable::toString)
            .collect(Collectors.joining("; caused by "));
    return Ascii.truncate(chain, MAX_MESSAGE_LENGTH, "...");
  }
}
