package dev.factd.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The options of a lookup.
 *
 * @param waitMillis above 0: raises the repair's priority, and waits this long for VALID
 * @param includeStaleValue a STALE or FAILED result carries the last value in {@code stale_value}
 */
public record LookupOptions(int waitMillis, boolean includeStaleValue) {
  public static final LookupOptions DEFAULT = new LookupOptions(0, false);

  public LookupOptions {
    checkArgument(
        waitMillis >= 0 && waitMillis <= Limits.MAX_WAIT_MILLIS,
        "waitMillis must be between 0 and %s, got %s",
        Limits.MAX_WAIT_MILLIS,
        waitMillis);
  }

  public static LookupOptions waitFor(Duration waitTime) {
    return new LookupOptions(Math.toIntExact(waitTime.toMillis()), false);
  }

  public LookupOptions withStaleValue() {
    return new LookupOptions(waitMillis, true);
  }

  /** Returns the options for a later attempt or chunk, which must not extend the wait. */
  LookupOptions subtractWait(long elapsedNanos) {
    long remainingMillis = waitMillis - TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    return new LookupOptions((int) Math.max(0, remainingMillis), includeStaleValue);
  }
}
