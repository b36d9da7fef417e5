package dev.factd.core.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.table.KeyHash;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrequencySketchTest {
  private final FrequencySketch sketch = new FrequencySketch();

  private static long getHash(int rank) {
    return KeyHash.of(KeyHash.FACT, "quote/" + rank);
  }

  private double computeCountedShare(int startRank, int endRank) {
    return IntStream.range(startRank, endRank)
        .map(rank -> Math.min(1, sketch.getCount(getHash(rank))))
        .average()
        .orElseThrow();
  }

  @Test
  void separatesTheHeadOfAZipfLoadFromItsTail() {
    int keyCount = 250_000;
    sketch.ensureCapacity(keyCount);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 100_000; index++) {
      sketch.incrementCount(getHash((int) Math.pow(keyCount, random.nextDouble())));
    }

    assertThat(sketch.getCount(getHash(1))).isEqualTo(FrequencySketch.MAX_COUNT);
    assertThat(computeCountedShare(1, 3_000)).isGreaterThan(0.95);
    assertThat(computeCountedShare(200_000, keyCount)).isLessThan(0.06);
    assertThat(computeCountedShare(keyCount, 2 * keyCount)).isLessThan(0.02);
  }

  @Test
  void keepsEstimatesWhenItGrows() {
    sketch.raiseCount(getHash(1), 5);

    sketch.ensureCapacity(1_000_000);

    assertThat(sketch.getCount(getHash(1))).isEqualTo(5);
  }

  @Test
  void decaysTheCountOfAKeyThatIsNoLongerRead() {
    sketch.raiseCount(getHash(1), FrequencySketch.MAX_COUNT);

    IntStream.range(0, 10_000).forEach(_ -> sketch.incrementCount(getHash(2)));

    assertThat(sketch.getCount(getHash(1))).isZero();
    assertThat(sketch.getCount(getHash(2))).isGreaterThan(60);
  }
}
