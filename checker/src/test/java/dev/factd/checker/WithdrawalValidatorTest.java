package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class WithdrawalValidatorTest extends HistoryFixture {
  @Test
  void acceptsWithdrawalBetweenTwoCommits() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWithdrawal(COST, 2, 2);
    addLookup(COST, 120, Status.FAILED, 2, 0);
    addNotice(COST, 3, 2, 130);

    assertLegal();
  }

  @Test
  void detectsOlderVersionAfterWithdrawal() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWithdrawal(COST, 2, 2);
    addLookup(COST, 120, Status.FAILED, 1, 0);

    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void detectsValidWithWithdrawnVersion() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWithdrawal(COST, 2, 2);
    addLookup(COST, 120, Status.VALID, 2, 20);

    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void detectsWithdrawalOfCurrentCommit() throws IOException {
    addWithdrawal(COST, 2, 1);

    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void detectsWithdrawalWithoutCommit() throws IOException {
    addWithdrawal(QUOTE, 2, 1);

    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void detectsSecondWithdrawal() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWithdrawal(COST, 2, 2);
    addWithdrawal(COST, 3, 2);

    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void detectsUnchangedFlagAfterWithdrawal() throws IOException {
    addNotice(ROUNDED, 5, 1, 50);
    addWrite(RATE, 2, 100, 2);
    addWithdrawal(ROUNDED, 6, 2);
    events.add(new Event.Notice(ROUNDED, 0, toNanos(130), 7, 2, Event.NoticeKind.UNCHANGED));

    assertBrokenRules(Rule.WRONG_VALUE);
  }

  private void addWithdrawal(int fact, long version, long revision) {
    events.add(
        new Event.Notice(fact, 0, toNanos(110), version, revision, Event.NoticeKind.WITHDRAWN));
  }
}
