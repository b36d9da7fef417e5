package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A step of a rollout adds the facts of a few buckets to the table of a shard's backlog. */
class RolloutProbeLengthTest {
  private static final int FACT_COUNT = 5_800;
  private static final int MAX_MEAN_PROBE_LENGTH = 20;

  @Test
  void factsOfAllBucketsHaveShortProbes() {
    assertThat(measureMeanProbeLength(FunctionBuckets.COUNT)).isLessThan(MAX_MEAN_PROBE_LENGTH);
  }

  @Test
  void factsOfOneRolloutStepHaveShortProbes() {
    long probeLength = measureMeanProbeLength(4);

    assertThat(probeLength).isLessThan(MAX_MEAN_PROBE_LENGTH);
  }

  @Test
  void tableOfClusteredHashesKeepsItsEntriesAndTheirOrder() {
    SplittableRandom random = new SplittableRandom(1);
    long[] hashes =
        LongStream.concat(random.longs(3_000).map(hash -> hash >>> 9), random.longs(3_000))
            .toArray();
    LongTable table = new LongTable(0);
    Arrays.stream(hashes).forEach(hash -> table.put(hash, hash));
    Arrays.stream(hashes).limit(1_000).forEach(table::remove);

    LongArrayList scanned = new LongArrayList();
    long cursor = 0;
    do {
      cursor = table.collectPage(cursor, 100, scanned);
    } while (cursor != 0);

    assertThat(scanned.longStream().map(table::get).sorted().toArray())
        .isEqualTo(Arrays.stream(hashes).skip(1_000).sorted().toArray());
    assertThat(table.getMemoryBytes()).isLessThan(64L * hashes.length);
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
