package dev.factd.checker;

import dev.factd.checker.history.Event.FaultKind;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FenceValidatorTest extends HistoryFixture {
  @Test
  void detectsCommitAfterNewerLease() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 110, 200, 2, createRateInput(2, 2));
    addAttempt(COST, 20, 150, 300, 0, createRateInput(2, 2));
    addNotice(COST, 2, 2, 210);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void acceptsRejectedCommitAfterNewerLease() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 110, 200, 0, createRateInput(2, 2));
    addAttempt(COST, 20, 150, 300, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 310);
    assertLegal();
  }

  @Test
  void detectsOneVersionForTwoTokens() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 110, 120, 2, createRateInput(2, 2));
    addAttempt(COST, 20, 150, 160, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 210);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsCommitAfterPauseBeyondLease() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addFault(FaultKind.WORKER_PAUSE, 0, 120, 30_000);
    addAttempt(COST, 20, 110, 30010, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 30_020);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void acceptsCommitAfterPauseWithinLease() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addFault(FaultKind.WORKER_PAUSE, 0, 120, 5_000);
    addAttempt(COST, 20, 110, 5010, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 5_020);
    assertLegal();
  }

  @Test
  void acceptsLeaseReceivedAfterPause() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addFault(FaultKind.WORKER_PAUSE, 0, 120, 30_000);
    addAttempt(COST, 20, 30005, 30010, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 30_020);
    assertLegal();
  }

  @Test
  void acceptsHeartbeatDelayedByNodePause() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addFault(FaultKind.WORKER_PAUSE, 0, 120, 12_000);
    addFault(FaultKind.NODE_PAUSE, 0, 115, 5_000);
    addAttempt(COST, 20, 110, 12010, 2, createRateInput(2, 2));
    addNotice(COST, 2, 2, 12_020);
    assertLegal();
  }
}
