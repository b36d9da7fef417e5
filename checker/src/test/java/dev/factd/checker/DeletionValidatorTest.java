package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.NoticeKind;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** RATE models the definition of COST here. */
class DeletionValidatorTest extends HistoryFixture {
  @Test
  void acceptsEitherAnswerDuringDeleteAndDefine() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 99, Status.VALID, 1, 10);
    addLookup(COST, 102, Status.NOT_FOUND, 0, 0);
    addLookup(COST, 150, Status.NOT_FOUND, 0, 0);
    addLookup(COST, 200, Status.NOT_FOUND, 0, 0);
    addLookup(COST, 203, Status.STALE, 0, 0);
    addLookup(COST, 210, Status.STALE, 0, 0);
    addLookup(COST, 250, Status.VALID, 3, 20);
    assertLegal();
  }

  @Test
  void rejectsNotFoundBeforeDelete() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 15, Status.NOT_FOUND, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsNotFoundAfterDefine() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 210, Status.NOT_FOUND, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsStaleWhileDeleted() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 106, Status.STALE, 1, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsValidDependentOfDeletedFact() throws IOException {
    addAnnouncedDeletionAndCommit();
    addNotice(QUOTE, 1, 1, 50);
    addLookup(QUOTE, 150, Status.VALID, 1, 11);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void rejectsOldVersionAfterDeleteNotice() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 210, Status.STALE, 1, 0);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void rejectsVersionZeroAfterNextCommit() throws IOException {
    addAnnouncedDeletionAndCommit();
    addWrite(RATE, 3, 245, 3);
    addLookup(COST, 260, Status.STALE, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY, Rule.P3_COMMIT, Rule.P4_NOTICE);
  }

  @Test
  void rejectsValidWithVersionOfDelete() throws IOException {
    addAnnouncedDeletionAndCommit();
    addLookup(COST, 210, Status.VALID, 2, 20);
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  @Test
  void rejectsCommitOfDeletedDefinition() throws IOException {
    addDeletion(/* isRedefined= */ true);
    addDeleteNotice();
    addAttempt(COST, 10, 90, 230, 3);
    addNotice(COST, 3, 2, 240);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  @Test
  void rejectsDeleteNoticeWithoutDelete() throws IOException {
    addDeleteNotice();
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void rejectsUnannouncedDeleteBeforeDefine() throws IOException {
    addDeletion(/* isRedefined= */ false);
    addNotice(COST, 3, 2, 240);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void rejectsUnannouncedDeleteBeforeRedefinition() throws IOException {
    addDeletion(/* isRedefined= */ true);
    addWrite(RATE, 3, 200, 3);
    addNotice(COST, 3, 3, 240);
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void rejectsDeleteNoticeThatOneSubscriberMissed() throws IOException {
    addDeletion(/* isRedefined= */ false);
    addDeleteNotice();
    events.add(new Event.Subscription(1, toNanos(0)));
    events.add(new Event.Notice(COST, 1, toNanos(40), 1, 1, NoticeKind.CHANGED));
    assertBrokenRules(Rule.P4_NOTICE);
  }

  @Test
  void rejectsUnchangedNoticeAfterDelete() throws IOException {
    addDeletion(/* isRedefined= */ false);
    addDeleteNotice();
    events.add(new Event.Notice(COST, 0, toNanos(240), 3, 2, NoticeKind.UNCHANGED));
    assertBrokenRules(Rule.WRONG_VALUE);
  }

  /** Deletes COST at revision 2 from time 100 to 105, and creates it from 200 to 205. */
  private void addDeletion(boolean isRedefined) {
    addWrite(RATE, 2, 100, 2);
    events.add(
        new Event.Deletion(
            COST, 2, toNanos(100), toNanos(105), toNanos(200), toNanos(205), isRedefined));
  }

  private void addDeleteNotice() {
    events.add(new Event.Notice(COST, 0, toNanos(120), 2, 2, NoticeKind.DELETED));
  }

  private void addAnnouncedDeletionAndCommit() {
    addDeletion(/* isRedefined= */ false);
    addDeleteNotice();
    addAttempt(COST, 20, 220, 230, 3);
    addNotice(COST, 3, 2, 240);
  }
}
