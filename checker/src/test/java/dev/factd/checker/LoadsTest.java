package dev.factd.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The load gives SWITCH the value 2 and OTHER_RATE the value 3, at revision 2. */
class LoadsTest extends HistoryFixture {
  @BeforeEach
  void addLoad() {
    events.add(new Event.Load(SWITCH, 2, 0, 0, toNanos(50), toNanos(55), 2));
  }

  @Test
  void loadCountsAsOneWriteOfEachRecord() throws IOException {
    events.add(new Event.FinalEvidence(SWITCH, 2, 2));
    events.add(new Event.FinalEvidence(OTHER_RATE, 2, 3));

    // The fixture adds a write, an attempt and a notice.
    assertThat(assertLegal().operationCount()).isEqualTo(5);
  }

  @Test
  void wrongLoadedValueIsReported() throws IOException {
    events.add(new Event.FinalEvidence(OTHER_RATE, 2, 4));

    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void lostLoadIsReported() throws IOException {
    events.add(new Event.FinalEvidence(OTHER_RATE, 0, 0));

    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void factFromBeforeAcknowledgedLoadIsNotFresh() throws IOException {
    addNotice(SELECTED, 2, 1, 45);
    addLookup(SELECTED, 60, Status.VALID, 2, 1);

    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void writeReplacesLoadedValue() throws IOException {
    addWrite(SWITCH, 5, 100, 3);
    addNotice(SELECTED, 2, 3, 120);
    addLookup(SELECTED, 130, Status.VALID, 2, 3);

    assertLegal();
  }
}
