package dev.factd.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.client.RetryableException;
import dev.factd.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CaptureRetriesTest {
  @Test
  void timeOfFailedAttemptsCountsTowardTheTimeout() {
    CaptureRetries.Attempt attempt =
        () -> {
          Thread.sleep(1_500);
          throw new RetryableException(ErrorCode.ERROR_CODE_UNAVAILABLE, "no majority");
        };
    List<String> lines = new ArrayList<>();

    assertThatThrownBy(() -> CaptureRetries.runAttempts(attempt, Duration.ofSeconds(3), lines::add))
        .isInstanceOf(RetryableException.class);
    assertThat(lines).containsExactly("Retrying: no majority");
  }
}
