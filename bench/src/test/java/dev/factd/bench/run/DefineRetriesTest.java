package dev.factd.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.factd.client.UnknownOutcomeException;
import dev.factd.protocol.DefineResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DefineRetriesTest {
  private final List<Long> timeoutsSeconds = new ArrayList<>();

  @Test
  void repeatsAnUnknownOutcomeWithTheRemainingTime() {
    assertThat(defineAfterFailures(2).getCreatedCount()).isOne();
    assertThat(timeoutsSeconds).containsExactly(3L, 2L, 1L);
  }

  @Test
  void reportsAnUnknownOutcomeAtTheTimeout() {
    assertThatThrownBy(() -> defineAfterFailures(3)).isInstanceOf(UnknownOutcomeException.class);
  }

  /** Each attempt takes 1 s, and the timeout is 3 s. */
  private DefineResponse defineAfterFailures(int failureCount) {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofSeconds(timeoutsSeconds.size()).toNanos();
          }
        };
    return DefineRetries.repeatUntilKnown(
        timeout -> {
          timeoutsSeconds.add(timeout.toSeconds());
          if (timeoutsSeconds.size() <= failureCount) {
            throw new UnknownOutcomeException("the request has expired");
          }
          return DefineResponse.newBuilder().setCreatedCount(1).build();
        },
        Duration.ofSeconds(3),
        Stopwatch.createStarted(ticker));
  }
}
