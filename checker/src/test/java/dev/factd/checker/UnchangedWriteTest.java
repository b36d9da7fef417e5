package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnchangedWriteTest extends HistoryFixture {
  @Test
  void acceptsValidAndTheOldVersionAfterARepeatedValue() throws IOException {
    addWrite(RATE, 1, 100, 2);
    addLookup(COST, 110, Status.VALID, 1, 10);
    events.add(new Event.FinalEvidence(RATE, 1, 1));

    assertLegal();
  }

  @Test
  void detectsStaleAfterARepeatedValue() throws IOException {
    addWrite(RATE, 1, 100, 2);
    addLookup(COST, 110, Status.STALE, 1, 0);

    assertBrokenRules(Rule.NEEDLESS_STALE);
  }

  @Test
  void detectsNewVersionOfARepeatedValue() throws IOException {
    addWrite(RATE, 1, 100, 2);
    events.add(new Event.FinalEvidence(RATE, 2, 1));

    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsValidAfterAValueHasChangedAndReturned() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWrite(RATE, 1, 110, 3);
    addLookup(COST, 120, Status.VALID, 1, 10);

    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void acceptsEitherVersionAfterAWriteWithUnknownOutcome(int version) throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addWrite(RATE, 1, 110, 3);
    events.add(new Event.FinalEvidence(RATE, version, 1));

    assertLegal();
  }
}
