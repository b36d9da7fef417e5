package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Elections.requireSameTerms;
import static dev.factd.systemtests.scenarios.Elections.runInOneTerm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private final List<String> names = new ArrayList<>();

  @Test
  void repeatsWithANewNameAfterAnElection() throws Exception {
    runScenario(_ -> requireSameTerms(1, names.size() == 1 ? 2 : 1));
    assertThat(names).containsExactly("test1", "test2");
  }

  @Test
  void failsIfEveryAttemptHasAnElection() {
    assertThatThrownBy(() -> runScenario(_ -> requireSameTerms(1, 2))).hasMessageContaining("to 2");
    assertThat(names).hasSize(Elections.MAX_ATTEMPT_COUNT);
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
    assertThatThrownBy(() -> runScenario(scenario)).hasStackTraceContaining("wrong value");
    assertThat(names).hasSize(1);
  }

  private void runScenario(Elections.Scenario scenario) throws Exception {
    runInOneTerm(
        "test",
        name -> {
          names.add(name);
          scenario.runAttempt(name);
        });
  }
}
