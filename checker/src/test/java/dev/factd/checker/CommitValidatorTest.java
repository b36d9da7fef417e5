package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Input;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CommitValidatorTest extends HistoryFixture {
  @Test
  void detectsCommitSentAfterSupersedingWrite() throws IOException {
    addRepairedChange();
    addWrite(RATE, 3, 200, 3);
    addAttempt(QUOTE, 21, 150, 210, 5, new Input(true, COST, 2, 20));
    addNotice(QUOTE, 5, 2, 220);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsSupersededCommitWithoutNotices() throws IOException {
    removeSubscriber();
    addWrite(RATE, 2, 100, 2);
    addAttempt(QUOTE, 11, 50, 110, 5, new Input(true, COST, 1, 10));
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsSupersededInputThatKeepsValue() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(ROUNDED, 7, 50, 110, 5, new Input(true, COST, 1, 10));
    addNotice(ROUNDED, 5, 2, 120);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void acceptsCommitThatOverlapsWrite() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(QUOTE, 11, 50, 103, 5, new Input(true, COST, 1, 10));
    addNotice(QUOTE, 5, 1, 120);
    addLookup(QUOTE, 106, Status.STALE, 5, 0);
    assertLegal();
  }

  @Test
  void detectsOverlappingCommitThatAppearsAfterLookup() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(QUOTE, 11, 50, 103, 5, new Input(true, COST, 1, 10));
    addNotice(QUOTE, 5, 1, 120);
    addLookup(QUOTE, 106, Status.STALE, 0, 0);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsSecondCommitForOneVersionSet() throws IOException {
    addWrite(OTHER_RATE, 2, 100, 2);
    addNotice(COST, 2, 2, 120);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsSecondCommitWithoutNotices() throws IOException {
    removeSubscriber();
    addAttempt(COST, 10, 50, 60, 2, createRateInput(1, 1));
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void detectsSecondCommitDespiteUnknownWrite() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addWrite(OTHER_RATE, 2, 110, 3);
    addAttempt(COST, 10, 150, 160, 2, createRateInput(1, 1));
    addNotice(COST, 2, 3, 170);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void acceptsCommitWithoutWorker() throws IOException {
    addNotice(ROUNDED, 5, 1, 50);
    addRepairedChange();
    events.add(new Event.Notice(ROUNDED, 0, toNanos(150), 6, 2, Event.NoticeKind.UNCHANGED));
    addLookup(ROUNDED, 160, Status.VALID, 6, 7);
    assertLegal();
  }
}
