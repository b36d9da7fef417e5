package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Elections.catchElection;
import static dev.factd.systemtests.scenarios.Elections.requireSameTerms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  @Test
  void catchesAnElection() throws Exception {
    assertThat(catchElection("test", _ -> requireSameTerms(1, 1))).isEmpty();
    assertThat(catchElection("test", _ -> requireSameTerms(1, 2))).isPresent();
  }

  @Test
  void electionHidesNoFailedBackgroundAssertion() {
    CountDownLatch started = new CountDownLatch(1);
    Elections.Scenario scenario =
        _ -> {
          try (BackgroundLoop _ =
              new BackgroundLoop(
                  Duration.ZERO,
                  () -> {
                    started.countDown();
                    throw new AssertionError("wrong value");
                  })) {
            started.await();
            requireSameTerms(1, 2);
          }
        };
    assertThatThrownBy(() -> catchElection("test", scenario))
        .hasStackTraceContaining("wrong value");
  }
}
