package dev.factd.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The options of a lookup.
 *
 * @param waitMillis above 0: raises the repair's priority, and waits this long for VALID
 * @param includeStaleValue a STALE or FAILED result carries the last value in {@code stale_value}
 * @param maxStaleAgeMillis unless it is {@link #ANY_AGE}, a result carries a stale value only if
 *     that has been outdated for at most this long, and is not withdrawn
 */
public record LookupOptions(int waitMillis, boolean includeStaleValue, int maxStaleAgeMillis) {
  public static final int ANY_AGE = -1;
  public static final LookupOptions DEFAULT = new LookupOptions(0, false);

  public LookupOptions {
    checkArgument(
        waitMillis >= 0 && waitMillis <= Limits.MAX_WAIT_MILLIS,
        "waitMillis must be between 0 and %s, got %s",
        Limits.MAX_WAIT_MILLIS,
        waitMillis);
    checkArgument(
        maxStaleAgeMillis >= ANY_AGE,
        "maxStaleAgeMillis must be at least -1, got %s",
        maxStaleAgeMillis);
  }

  public LookupOptions(int waitMillis, boolean includeStaleValue) {
    this(waitMillis, includeStaleValue, ANY_AGE);
  }

  public static LookupOptions waitFor(Duration waitTime) {
    return new LookupOptions(Math.toIntExact(waitTime.toMillis()), false);
  }

  public LookupOptions withStaleValue() {
    return new LookupOptions(waitMillis, true);
  }

  /** Asks for a stale value that has been outdated for at most {@code maxAge}, of up to 24 days. */
  public LookupOptions withStaleValue(Duration maxAge) {
    checkArgument(
        !maxAge.isNegative() && maxAge.compareTo(Duration.ofMillis(Integer.MAX_VALUE)) <= 0,
        "maxAge must be between 0 and %s ms, got %s",
        Integer.MAX_VALUE,
        maxAge);
    return new LookupOptions(waitMillis, true, (int) maxAge.toMillis());
  }

  LookupRequest.Builder createRequest() {
    LookupRequest.Builder request =
        LookupRequest.newBuilder().setWaitMs(waitMillis).setIncludeStaleValue(includeStaleValue);
    return maxStaleAgeMillis == ANY_AGE ? request : request.setMaxStaleAgeMs(maxStaleAgeMillis);
  }

  /** Returns the options for a later attempt or chunk, which must not extend the wait. */
  LookupOptions subtractWait(long elapsedNanos) {
    long remainingMillis = waitMillis - TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    return new LookupOptions(
        (int) Math.max(0, remainingMillis), includeStaleValue, maxStaleAgeMillis);
  }
}
