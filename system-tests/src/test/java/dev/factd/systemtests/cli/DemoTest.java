package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void showsRepairFencingAndFailover() {
    String output = CommandResult.runFactd("demo").assertStatus(0).output();
    assertThat(output)
        .containsSubsequence(
            "quote/chair  VALID",
            "110.00",
            "notice: quote/chair",
            "quote/chair  VALID",
            "120.00",
            "200 of the next 200 lookups are VALID",
            "quote/chair  VALID",
            "130.00")
        .containsPattern("The answer is (LEASE_EXPIRED|TOKEN_SUPERSEDED)\n.*from worker-3");
  }
}
