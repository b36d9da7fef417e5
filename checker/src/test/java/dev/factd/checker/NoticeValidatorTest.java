package dev.factd.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class NoticeValidatorTest extends HistoryFixture {
  @Test
  void detectsMissingNoticeOfAcceptedCommit() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 110, 120, 2, createRateInput(2, 2));
    assertThat(assertBrokenRules(Rule.P4_NOTICE).missingNoticeCount()).isEqualTo(1);
  }

  @Test
  void detectsMissingNoticeOfVersionSeenByLookup() throws IOException {
    addLookup(QUOTE, 100, Status.VALID, 5, 11);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void requiresOnlyCommitsAfterSubscription() throws IOException {
    events.add(new Event.Subscription(1, toNanos(50)));
    addRepairedChange();
    assertThat(assertBrokenRules(Rule.P4_NOTICE).missingNoticeCount()).isEqualTo(1);
  }

  @Test
  void acceptsDuplicateNotice() throws IOException {
    addNotice(COST, 1, 1, 500);
    CheckResult result = assertLegal();
    assertThat(result.deliveredNoticeCount()).isEqualTo(2);
    assertThat(result.duplicateNoticeCount()).isEqualTo(1);
  }

  @Test
  void detectsNoticeThatOvertakesAnOlderOne() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addWrite(RATE, 3, 200, 3);
    addNotice(COST, 3, 3, 240);
    addNotice(COST, 2, 2, 250);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void acceptsRepeatedNoticeAfterANewerOne() throws IOException {
    addRepairedChange();
    addNotice(COST, 1, 1, 500);
    assertLegal();
  }

  @Test
  void detectsConflictingNotices() throws IOException {
    addWrite(OTHER_RATE, 2, 100, 2);
    addNotice(COST, 1, 2, 500);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void detectsOlderVersionAfterNotice() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addNotice(COST, 2, 2, 140);
    addWrite(RATE, 3, 139, 3);
    addLookup(COST, 141, Status.STALE, 1, 0);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void usesKnownVersionOnAnotherClock() throws IOException {
    addRepairedChange();
    addWrite(RATE, 3, 200, 3);
    remoteEvents.add(new Event.Lookup(COST, 0, toNanos(0), toNanos(1), Status.STALE, 1, 0, 0, 2));
    assertBrokenRules(Rule.P4_NOTICE);
  }
}
