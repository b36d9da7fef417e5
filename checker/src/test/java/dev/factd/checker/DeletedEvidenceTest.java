package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeletedEvidenceTest extends HistoryFixture {
  @BeforeEach
  void deleteRate() {
    addWrite(RATE, Event.DELETED_DIGEST, 100, 2);
  }

  @Test
  void acceptsReadsAndCommitOfAbsentRecord() throws IOException {
    addRead(99, 1, 1);
    addRead(102, 0, 0);
    addRead(110, 0, 0);
    addAttempt(COST, 0, 120, 130, 2, createRateInput(0, 0));
    addNotice(COST, 2, 2, 140);
    addLookup(COST, 150, Status.VALID, 2, 0);
    events.add(new Event.FinalEvidence(RATE, 0, 0));
    assertLegal();
  }

  @Test
  void rejectsAbsenceBeforeDelete() throws IOException {
    addRead(90, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsDeletedValue() throws IOException {
    addRead(110, 1, 1);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsAbsenceAfterNextPut() throws IOException {
    addWrite(RATE, 3, 200, 3);
    addRead(210, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void rejectsValidFromDeletedValue() throws IOException {
    addLookup(COST, 110, Status.VALID, 1, 10);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void rejectsCommitOfAbsenceAfterNextPut() throws IOException {
    // The value 0 gives the same result as the absent record, so only the version differs.
    addWrite(RATE, 0, 200, 3);
    addAttempt(COST, 0, 120, 230, 2, createRateInput(0, 0));
    addNotice(COST, 2, 3, 240);
    assertBrokenRules(Rule.P3_COMMIT);
  }

  private void addRead(long startMs, long version, long value) {
    events.add(
        new Event.EvidenceRead(RATE, 0, toNanos(startMs), toNanos(startMs + 2), version, value));
  }
}
