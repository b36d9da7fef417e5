package dev.factd.core.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.fact.TestNoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Many facts read one total, whose closure has a segment for each subtotal. */
class ClosureMatcherCostTest {
  private static final int DEPENDENT_COUNT = 100;
  private static final int SEGMENT_COUNT = 36;
  private static final int ENTRIES_PER_SEGMENT = 500;
  private static final int ENTRY_COUNT = SEGMENT_COUNT * ENTRIES_PER_SEGMENT;

  @Test
  void searchWithoutAMatchTestsEachEntryOnce() {
    assertThat(countTestedEntries("unread", Dependence.INDEPENDENT)).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void searchWithAMatchTestsEachEntryAtMostOnce() {
    long testedCount = countTestedEntries("cost/18/0", Dependence.DEPENDENT);

    assertThat(testedCount).isLessThanOrEqualTo(ENTRY_COUNT);
  }

  @Test
  void searchOfALongChainContinuesInTheNextStep() {
    SegmentStore segments = new FactStore(new EvidenceTable(), new TestNoticeLog()).getSegments();
    ClosureBuilder builder = new ClosureBuilder();
    for (int segmentId = 1; segmentId <= 10_000; segmentId++) {
      builder.addEntry(segmentId, 1);
      segments.addPending(segmentId, builder.takeBytes());
      builder.addSegment(segmentId);
    }
    Closure closure = builder.takeClosure();
    StepBudget budget = new StepBudget();
    AtomicLong testedCount = new AtomicLong();
    ClosureMatcher matcher =
        new ClosureMatcher(
            segments, (hash, _) -> testedCount.incrementAndGet() > 0 && hash == 1, null, budget);

    int stepCount = 1;
    for (; matcher.matchClosure(closure) == Dependence.UNFINISHED; stepCount++) {
      budget.startStep();
    }

    assertThat(stepCount).isBetween(5, 20);
    assertThat(matcher.matchClosure(closure)).isEqualTo(Dependence.DEPENDENT);
    assertThat(testedCount.get()).isEqualTo(10_000);
  }

  private static long countTestedEntries(String key, Dependence expectedDependence) {
    SegmentStore segments = new FactStore(new EvidenceTable(), new TestNoticeLog()).getSegments();
    ClosureBuilder total = new ClosureBuilder();
    ClosureBuilder subtotal = new ClosureBuilder();
    for (int segmentId = 1; segmentId <= SEGMENT_COUNT; segmentId++) {
      for (int index = 0; index < ENTRIES_PER_SEGMENT; index++) {
        subtotal.addEntry(KeyHash.of(KeyHash.EVIDENCE, "cost/" + segmentId + "/" + index), 1);
      }
      segments.addPending(segmentId, subtotal.takeBytes());
      total.addSegment(segmentId);
    }
    Closure closure = total.takeClosure();
    long keyHash = KeyHash.of(KeyHash.EVIDENCE, key);
    AtomicLong testedCount = new AtomicLong();
    ClosureMatcher matcher =
        new ClosureMatcher(
            segments,
            (hash, _) -> {
              testedCount.incrementAndGet();
              return hash == keyHash;
            });
    for (int index = 0; index < DEPENDENT_COUNT; index++) {
      assertThat(matcher.matchClosure(closure)).isEqualTo(expectedDependence);
    }
    return testedCount.get();
  }
}
