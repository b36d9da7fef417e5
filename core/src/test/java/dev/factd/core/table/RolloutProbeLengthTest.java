package dev.factd.core.table;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.testsupport.OpenBugException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A step of a rollout adds the facts of a few buckets to the table of a shard's backlog. */
class RolloutProbeLengthTest {
  private static final int FACT_COUNT = 5_800;
  private static final int MAX_MEAN_PROBE_LENGTH = 20;

  @Test
  void factsOfAllBucketsHaveShortProbes() {
    assertThat(measureMeanProbeLength(FunctionBuckets.COUNT)).isLessThan(MAX_MEAN_PROBE_LENGTH);
  }

  @Test
  @ExpectedToFail(
      value = "the same bits of a hash select its bucket and its slot",
      withExceptions = OpenBugException.class)
  void factsOfOneRolloutStepHaveShortProbes() {
    long probeLength = measureMeanProbeLength(4);

    assertBugIsFixed(() -> assertThat(probeLength).isLessThan(MAX_MEAN_PROBE_LENGTH));
  }

  private static long measureMeanProbeLength(int bucketCount) {
    long[] hashes =
        IntStream.iterate(0, index -> index + 1)
            .mapToLong(index -> KeyHash.of(KeyHash.FACT, "quote/" + index))
            .filter(hash -> FunctionBuckets.getBucket(hash) < bucketCount)
            .limit(FACT_COUNT)
            .toArray();
    LongTable table = new LongTable(0);
    long probeSum = 0;
    for (long hash : hashes) {
      probeSum += table.getProbeLength(hash);
      table.put(hash, 1);
    }
    return probeSum / FACT_COUNT;
  }
}
