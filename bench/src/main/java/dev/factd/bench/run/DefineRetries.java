package dev.factd.bench.run;

import com.google.common.base.Stopwatch;
import dev.factd.client.FactdClient;
import dev.factd.client.UnknownOutcomeException;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import java.time.Duration;
import java.util.function.Function;

/**
 * Repeats a define whose outcome is unknown. The SDK reports that before its timeout if a sweep of
 * tombstones falls between two attempts, because another client may have deleted the fact.
 */
public final class DefineRetries {
  private DefineRetries() {}

  /** No delete of the key may overlap the call. All attempts share {@code timeout}. */
  public static DefineResponse defineUntilKnown(
      FactdClient client, Definition definition, Duration timeout) {
    return repeatUntilKnown(
        remainingTime -> client.withTimeout(remainingTime).define(definition),
        timeout,
        Stopwatch.createStarted());
  }

  static DefineResponse repeatUntilKnown(
      Function<Duration, DefineResponse> call, Duration timeout, Stopwatch stopwatch) {
    Duration remainingTime = timeout;
    while (true) {
      try {
        return call.apply(remainingTime);
      } catch (UnknownOutcomeException e) {
        remainingTime = timeout.minus(stopwatch.elapsed());
        if (!remainingTime.isPositive()) {
          throw e;
        }
      }
    }
  }
}
