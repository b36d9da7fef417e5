package dev.factd.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.HistoryWriter;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideClosureTest {
  private static final int RECORD_COUNT = 20_000;
  private static final int TOTAL = RECORD_COUNT;
  private static final int FACT_COUNT = 100_000;

  /** Fact i below TOTAL copies record i, TOTAL sums them, and every later fact copies TOTAL. */
  private static final class CountingOracle implements Oracle {
    final LongAdder evaluationCount = new LongAdder();

    @Override
    public int getFactCount() {
      return FACT_COUNT;
    }

    @Override
    public int getEvidenceCount() {
      return RECORD_COUNT;
    }

    @Override
    public long computeDigest(int fact, Inputs inputs) {
      evaluationCount.increment();
      if (fact == TOTAL) {
        return IntStream.range(0, TOTAL).mapToLong(inputs::readFact).sum();
      }
      return fact < TOTAL ? inputs.readEvidence(fact) : inputs.readFact(TOTAL);
    }

    @Override
    public long computeInitialDigest(int evidence) {
      return 1;
    }

    @Override
    public String getFactKey(int fact) {
      return "fact/" + fact;
    }

    @Override
    public String getEvidenceKey(int evidence) {
      return "record/" + evidence;
    }
  }

  @Test
  void rangesOfFactsShareTheEvaluationOfAWideInput(@TempDir Path directory) throws Exception {
    try (HistoryWriter history = new HistoryWriter(directory, "test", 0)) {
      history.append(
          new Event.Load(0, RECORD_COUNT, 0, 1, System.nanoTime(), System.nanoTime(), 1));
      for (int fact = 0; fact < FACT_COUNT; fact++) {
        history.append(
            new Event.FinalFact(fact, Event.Status.VALID, 1, fact < TOTAL ? 1 : RECORD_COUNT));
      }
    }
    CountingOracle oracle = new CountingOracle();

    // Threads that need TOTAL at the same time each evaluate it.
    try (ForkJoinPool threads = new ForkJoinPool(2)) {
      assertThat(threads.submit(() -> Checker.checkHistory(directory, oracle)).get().isConverged())
          .isTrue();
    }

    assertThat(oracle.evaluationCount.sum()).isLessThan(2L * FACT_COUNT);
  }
}
