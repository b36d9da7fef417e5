package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.HeapBudgetTest.getLeaderStatus;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each function in a leader's status becomes several metric series. */
class UnusedFunctionTest {
  @Test
  void functionLeavesTheStatusWithinElevenSecondsOfItsLastUse() {
    // The delay depends on the phase of the leader's periodic check.
    for (int usedMillis = 1_000; usedMillis <= 10_000; usedMillis += 3_000) {
      try (TestCluster context = new TestCluster(1)) {
        context.defineQuote();
        context.runFor(usedMillis);
        assertThat(getLeaderStatus(context).getFunctionsList()).hasSize(1);

        context.deleteFact("quote");
        context.runFor(11_000);

        assertThat(getLeaderStatus(context).getFunctionsList()).isEmpty();
      }
    }
  }
}
