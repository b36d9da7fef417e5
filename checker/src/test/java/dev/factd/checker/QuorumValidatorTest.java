package dev.factd.checker;

import static dev.factd.checker.history.Event.ANY_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Event.WriteOutcome;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class QuorumValidatorTest extends HistoryFixture {
  @Test
  void detectsValidOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addLookup(COST, 100, Status.VALID, 1, 10);
    assertBrokenRules(Rule.P5_MINORITY);
  }

  @Test
  void acceptsStaleAndRefusalOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addLookup(COST, 100, Status.STALE, 1, 0);
    addLookup(COST, 110, Status.REFUSED, 0, 0);
    assertLegal();
  }

  @Test
  void acceptsLookupsThatCrossPartitionBoundaries() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addLookup(COST, 89, Status.VALID, 1, 10);
    addLookup(COST, 499, Status.VALID, 1, 10);
    assertLegal();
  }

  @Test
  void detectsWriteOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addWrite(RATE, 2, 0, 0, 100, 105, WriteOutcome.APPLIED, 2);
    assertBrokenRules(Rule.P5_MINORITY);
  }

  @Test
  void acceptsWriteOnMajoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addWrite(RATE, 2, 0, 1, 100, 105, WriteOutcome.APPLIED, 2);
    assertLegal();
  }

  @Test
  void detectsLeaseOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addWrite(RATE, 2, 100, 2);
    addAttempt(COST, 20, 110, 120, 0, createRateInput(2, 2));
    assertBrokenRules(Rule.P5_MINORITY);
  }

  @Test
  void detectsCommitOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addAttempt(QUOTE, 11, 50, 100, 5);
    addNotice(QUOTE, 5, 1, 110);
    assertBrokenRules(Rule.P5_MINORITY);
  }

  @Test
  void detectsAnswerBeforeCatchUp() throws IOException {
    addFault(FaultKind.RECOVERY_BLOCKED, ANY_NODE, 90, 500);
    addLookup(QUOTE, 100, Status.STALE, 0, 0);
    assertBrokenRules(Rule.P6_REJOIN);
  }

  @Test
  void detectsWriteBeforeCatchUp() throws IOException {
    addFault(FaultKind.RECOVERY_BLOCKED, ANY_NODE, 90, 500);
    addWrite(RATE, 2, 100, 2);
    assertBrokenRules(Rule.P6_REJOIN);
  }

  @Test
  void acceptsRefusalBeforeCatchUp() throws IOException {
    addFault(FaultKind.RECOVERY_BLOCKED, ANY_NODE, 90, 500);
    addLookup(COST, 100, Status.REFUSED, 0, 0);
    addLookup(COST, 510, Status.VALID, 1, 10);
    assertLegal();
  }

  @Test
  void acceptsCommitOnMajoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 2, 90, 500);
    addAttempt(QUOTE, 11, 50, 100, 5);
    addNotice(QUOTE, 5, 1, 110);

    assertLegal();
  }

  @Test
  void countsRefusedLookupsOnMinoritySide() throws IOException {
    addFault(FaultKind.MINORITY, 0, 90, 500);
    addLookup(COST, 80, Status.VALID, 1, 10);
    addLookup(COST, 499, Status.REFUSED, 0, 0);

    assertThat(assertLegal().noQuorumLookupCount()).isOne();
  }

  @Test
  void detectsLookupFromOldDisk() throws IOException {
    addRepairedChange();
    addFault(FaultKind.DISK_LOSS, 0, 200, 300);
    addLookup(COST, 310, Status.VALID, 1, 10);

    assertBrokenRules(Rule.P1_DURABILITY, Rule.P2_FRESHNESS, Rule.P4_NOTICE, Rule.P6_REJOIN);
  }

  @Test
  void detectsReadFromEmptyDisk() throws IOException {
    addFault(FaultKind.DISK_LOSS, 0, 200, 300);
    events.add(new Event.EvidenceRead(RATE, 0, toNanos(310), toNanos(311), 0, 0));

    assertBrokenRules(Rule.P1_DURABILITY, Rule.P6_REJOIN);
  }
}
