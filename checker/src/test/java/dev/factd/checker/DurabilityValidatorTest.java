package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DurabilityValidatorTest extends HistoryFixture {
  @Test
  void detectsLostEvidenceWrite() throws IOException {
    addWrite(RATE, 2, 100, 2);
    events.add(new Event.FinalEvidence(RATE, 1, 1));
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsOutdatedEvidenceRead() throws IOException {
    addWrite(RATE, 2, 100, 2);
    events.add(new Event.EvidenceRead(RATE, 0, toNanos(106), toNanos(107), 1, 1));
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void acceptsEitherValueDuringWrite() throws IOException {
    addWrite(RATE, 2, 100, 2);
    events.add(new Event.EvidenceRead(RATE, 0, toNanos(101), toNanos(103), 1, 1));
    events.add(new Event.EvidenceRead(RATE, 1, toNanos(101), toNanos(103), 2, 2));
    assertLegal();
  }

  @Test
  void detectsReusedRevision() throws IOException {
    addWrite(OTHER_RATE, 2, 100, 1);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsRetryAppliedOverLaterWrite() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    addWrite(RATE, 3, 200, 2);
    events.add(new Event.FinalEvidence(RATE, 3, 2));
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsLostCommitInFinalState() throws IOException {
    addRepairedChange();
    events.add(new Event.FinalFact(COST, Status.STALE, 1, 0));
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsLookupOlderThanAcknowledgedCommit() throws IOException {
    addRepairedChange();
    addLookup(COST, 136, Status.STALE, 1, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsVersionRegressionBetweenLookups() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addNotice(COST, 2, 2, 300);
    addLookup(COST, 200, Status.VALID, 2, 20);
    addLookup(COST, 210, Status.STALE, 1, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void detectsLostDefinition() throws IOException {
    addLookup(QUOTE, 50, Status.NOT_FOUND, 0, 0);
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  @Test
  void acceptsOvertakenWriteThatChangesNothing() throws IOException {
    addOvertakenWrite();
    addNotice(COST, 2, 2, 140);
    addLookup(COST, 150, Status.VALID, 2, 30);
    events.add(new Event.FinalEvidence(RATE, 2, 3));
    assertLegal();
  }

  @Test
  void detectsOvertakenWriteThatWasApplied() throws IOException {
    addOvertakenWrite();
    events.add(new Event.FinalEvidence(RATE, 3, 2));
    assertBrokenRules(Rule.P1_DURABILITY);
  }

  private void addOvertakenWrite() {
    addWrite(RATE, 2, 0, Event.ANY_NODE, 100, 130, Event.WriteOutcome.APPLIED, 3);
    addWrite(RATE, 3, 110, 2);
  }

  @Test
  void detectsReadOlderThanAnEarlierReadOfAnUnacknowledgedWrite() throws IOException {
    addUnknownWrite(RATE, 2, 100);
    events.add(new Event.EvidenceRead(RATE, 0, toNanos(110), toNanos(111), 2, 2));
    events.add(new Event.EvidenceRead(RATE, 1, toNanos(112), toNanos(113), 1, 1));

    assertBrokenRules(Rule.P1_DURABILITY);
  }
}
