package dev.factd.checker;

import static dev.factd.checker.history.Event.ANY_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Input;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Event.WriteOutcome;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueValidatorTest extends HistoryFixture {
  @Test
  void detectsValueOtherThanCommitted() throws IOException {
    addLookup(COST, 50, Status.VALID, 1, 11);
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsValueOtherThanRecomputed() throws IOException {
    addNotice(QUOTE, 5, 1, 50);
    addLookup(QUOTE, 60, Status.VALID, 5, 12);
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsWrongInputOfRejectedAttempt() throws IOException {
    addAttempt(QUOTE, 13, 50, 60, 0, new Input(true, COST, 1, 12));
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsAppliedWriteThatWasRefused() throws IOException {
    addWrite(RATE, 2, 0, 0, 100, 105, WriteOutcome.REFUSED, 0);
    events.add(new Event.FinalEvidence(RATE, 2, 2));
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsFalseUnchangedFlag() throws IOException {
    addWrite(RATE, 2, 100, 2);
    events.add(new Event.Notice(COST, 0, toNanos(150), 2, 2, Event.NoticeKind.UNCHANGED));
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsEarlierCoalescedWriteOfOneClient() throws IOException {
    addWrite(RATE, 2, 0, ANY_NODE, 100, 120, WriteOutcome.APPLIED, 2);
    addWrite(RATE, 3, 0, ANY_NODE, 101, 120, WriteOutcome.APPLIED, 2);
    addNotice(COST, 2, 2, 140);
    addLookup(COST, 150, Status.VALID, 2, 20);
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void acceptsCoalescedWriteOfEitherClient() throws IOException {
    addWrite(RATE, 2, 1, ANY_NODE, 100, 120, WriteOutcome.APPLIED, 2);
    addWrite(RATE, 3, 0, ANY_NODE, 101, 120, WriteOutcome.APPLIED, 2);
    addNotice(COST, 2, 2, 140);
    addLookup(COST, 150, Status.VALID, 2, 20);
    assertLegal();
  }

  @Test
  void acceptsUnknownWriteThatWasNotApplied() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addLookup(COST, 150, Status.VALID, 1, 10);
    assertLegal();
  }

  @Test
  void acceptsUnknownWriteThatNoRecordedAttemptRead() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addNotice(COST, 2, 2, 140);
    addNotice(QUOTE, 5, 2, 140);
    addLookup(QUOTE, 150, Status.VALID, 5, 21);
    assertLegal();
  }

  @Test
  void detectsValueThatNoUnknownWriteExplains() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addNotice(QUOTE, 5, 2, 140);
    addLookup(QUOTE, 150, Status.VALID, 5, 31);
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void infersRevisionOfUnknownWriteFromAttempt() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addAttempt(COST, 20, 110, 120, 0, createRateInput(2, 2));
    addWrite(OTHER_RATE, 1, 130, 3);
    addLookup(COST, 150, Status.VALID, 1, 10);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void reportsConvergenceWhenEveryFactIsCorrect() throws IOException {
    removeSubscriber();
    List<Long> values = List.of(10L, 11L, 7L, 1L);
    for (int fact = 0; fact < values.size(); fact++) {
      events.add(new Event.FinalFact(fact, Status.VALID, 1, values.get(fact)));
    }
    assertThat(assertLegal().isConverged()).isTrue();
  }

  @Test
  void countsStaleWrongAndMissingFactsAsUnconverged() throws IOException {
    removeSubscriber();
    events.add(new Event.FinalFact(COST, Status.VALID, 1, 10));
    events.add(new Event.FinalFact(QUOTE, Status.STALE, 0, 0));
    events.add(new Event.FinalFact(ROUNDED, Status.VALID, 1, 8));
    assertThat(assertBrokenRules(Rule.WRONG_VALUE).unconvergedFactCount()).isEqualTo(3);
  }

  @Test
  void detectsWrongValueInNotice() throws IOException {
    events.add(new Event.Notice(QUOTE, 0, toNanos(50), 5, 1, Event.NoticeKind.CHANGED, 11));
    events.add(new Event.Notice(ROUNDED, 0, toNanos(50), 6, 1, Event.NoticeKind.CHANGED, 8));

    assertThat(assertBrokenRules(Rule.WRONG_VALUE).violationCount()).isOne();
  }
}
