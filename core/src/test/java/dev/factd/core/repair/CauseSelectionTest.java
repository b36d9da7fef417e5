package dev.factd.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.ManualLoop;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.TermLoop;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.TestEvidence;
import dev.factd.core.table.KeyHash;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CauseSelectionTest {
  private static final int MAX_CAUSE_COUNT = 1_000;
  private static final long RATE = KeyHash.of(KeyHash.EVIDENCE, "rate");

  private final ManualLoop loop = new ManualLoop();
  private final EvidenceTable evidence = new EvidenceTable();

  // Causes use only the term's clock and evidence.
  @SuppressWarnings("NullAway")
  private final CauseTable table =
      new CauseTable(
          new LeaderTerm(0, 1, new TermLoop(loop), evidence, null, null, null, null, null),
          () -> 8L * MAX_CAUSE_COUNT);

  @Test
  void stormGetsItsOwnCauseAfterAnyNumberOfSmallChanges() {
    changeStockKeys(100_000);

    List<Cause> causes = IntStream.range(0, 10_000).mapToObj(_ -> addFact(RATE)).toList();

    assertThat(causes.subList(256, 10_000)).allMatch(cause -> cause.keyHash == RATE);
    assertThat(causes.getLast().isStorm()).isTrue();
    assertThat(table.getUsedCauseCount()).isLessThanOrEqualTo(MAX_CAUSE_COUNT);
  }

  @Test
  void keysAreGroupedOnlyWhileManyChange() {
    changeStockKeys(200);
    int initialCount = table.getUsedCauseCount();

    changeStockKeys(100 * Cause.MAX_GROUP_SIZE);
    assertThat(table.getUsedCauseCount() - initialCount).isEqualTo(100);

    loop.runFor(TimeUnit.MILLISECONDS.toNanos(200));
    assertThat(addFact(RATE).keyHash).isEqualTo(RATE);
  }

  @Test
  void groupedKeyIsReportedOnceItChurns() {
    changeStockKeys(1_000);
    TestEvidence.changeKey(evidence, RATE);
    Cause group = addFact(RATE);
    assertThat(group.isGroup).isTrue();

    TestEvidence.changeKey(evidence, RATE);
    table.recordChange(RATE, group);
    assertThat(getReportedHashes()).doesNotContain(RATE);

    TestEvidence.changeKey(evidence, RATE);
    table.recordChange(RATE, group);
    assertThat(getReportedHashes()).contains(RATE);

    table.addActiveCount(group, -group.activeCount);
    assertThat(getReportedHashes()).doesNotContain(RATE);
  }

  @Test
  void weightOfAStormGrowsTowardItsEnd() {
    Cause storm = IntStream.range(0, 1_000).mapToObj(_ -> addFact(RATE)).toList().getLast();
    assertThat(storm.getWeight()).isEqualTo(1);

    table.addTaskCount(storm, -750);
    assertThat(storm.getWeight()).isEqualTo(4);
  }

  private void changeStockKeys(int count) {
    long firstRevision = evidence.getRevision();
    for (int index = 0; index < count; index++) {
      long keyHash = KeyHash.of(KeyHash.EVIDENCE, "stock/" + (firstRevision + index));
      TestEvidence.changeKey(evidence, keyHash);
      addFact(keyHash);
    }
  }

  private Cause addFact(long keyHash) {
    Cause cause = table.selectCause(keyHash);
    table.addTaskCount(cause, 1);
    table.addActiveCount(cause, 1);
    return cause;
  }

  private List<Long> getReportedHashes() {
    return table
        .createReport(loop.getNanoTime() + Cause.CHURN_INTERVAL_NANOS)
        .getRunningKeyHashesList();
  }
}
