package dev.factd.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Status;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshnessValidatorTest extends HistoryFixture {
  @Test
  void detectsValidAfterAcknowledgedWrite() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addLookup(COST, 106, Status.VALID, 1, 10);
    CheckResult result = assertBrokenRules(Rule.P2_FRESHNESS);
    assertThat(result.violations().getFirst().toString())
        .contains("fact/0", "acknowledged revision 2", "superseded by evidence/0");
  }

  @Test
  void detectsValidAfterWriteWithoutNotices() throws IOException {
    removeSubscriber();
    addWrite(RATE, 2, 100, 2);
    addLookup(COST, 106, Status.VALID, 1, 10);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void acceptsValidDuringWrite() throws IOException {
    addWrite(RATE, 2, 100, 2);
    addLookup(COST, 104, Status.VALID, 1, 10);
    assertLegal();
  }

  @Test
  void detectsTransitiveChangeThatKeepsValue() throws IOException {
    addNotice(ROUNDED, 5, 1, 50);
    addWrite(RATE, 2, 100, 2);
    addLookup(ROUNDED, 106, Status.VALID, 5, 7);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void acceptsValidAfterWriteToFormerDependency() throws IOException {
    addWrite(OTHER_RATE, 9, 50, 2);
    addWrite(SWITCH, 1, 60, 3);
    addNotice(SELECTED, 5, 3, 70);
    addWrite(RATE, 2, 100, 4);
    addLookup(SELECTED, 106, Status.VALID, 5, 9);
    assertLegal();
  }

  @Test
  void detectsValidAfterWriteToNewDependency() throws IOException {
    addWrite(OTHER_RATE, 9, 50, 2);
    addWrite(SWITCH, 1, 60, 3);
    addNotice(SELECTED, 5, 3, 70);
    addWrite(OTHER_RATE, 8, 100, 4);
    addLookup(SELECTED, 106, Status.VALID, 5, 9);
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void ignoresTimesOfAnotherClock() throws IOException {
    addWrite(RATE, 2, 100, 2);
    remoteEvents.add(
        new Event.Lookup(COST, 0, toNanos(900), toNanos(901), Status.VALID, 1, 10, 1, 0));
    assertThat(assertLegal().constrainedLookupCount()).isZero();
  }

  @Test
  void usesKnownRevisionOnAnotherClock() throws IOException {
    addWrite(RATE, 2, 100, 2);
    remoteEvents.add(new Event.Lookup(COST, 0, toNanos(0), toNanos(1), Status.VALID, 1, 10, 2, 0));
    assertThat(assertBrokenRules(Rule.P2_FRESHNESS).constrainedLookupCount()).isEqualTo(1);
  }

  @Test
  void detectsOutdatedFinalVersion() throws IOException {
    addNotice(ROUNDED, 5, 1, 50);
    addWrite(RATE, 2, 100, 2);
    events.add(new Event.FinalFact(ROUNDED, Status.VALID, 5, 7));
    assertBrokenRules(Rule.P2_FRESHNESS);
  }

  @Test
  void countsOnlyLookupsWithAnOlderVersionAsConstrained() throws IOException {
    addLookup(COST, 50, Status.VALID, 1, 10);
    addRepairedChange();
    addLookup(COST, 150, Status.VALID, 2, 20);
    addNotice(QUOTE, 5, 2, 160);
    addLookup(QUOTE, 170, Status.VALID, 5, 21);

    assertThat(assertLegal().constrainedLookupCount()).isOne();
  }

  /** The lookup overlaps the write, so a plain lookup could return either version. */
  @ParameterizedTest
  @CsvSource({"1, 1, true", "2, 2, true", "1, 2, false", "2, 1, false"})
  void requiresTheVersionOfTheSnapshotRevision(long version, long revision, boolean isLegal)
      throws IOException {
    addRepairedChange();
    events.add(
        new Event.Lookup(
            COST,
            0,
            toNanos(90),
            toNanos(150),
            Status.VALID,
            version,
            10 * version,
            0,
            0,
            revision));

    assertBrokenRules(isLegal ? new Rule[0] : new Rule[] {Rule.P2_FRESHNESS});
  }
}
