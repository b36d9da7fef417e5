package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTableTest {
  @ParameterizedTest
  @ValueSource(ints = {100_000, 1_000_000})
  void insertionInTableOrderHasShortProbes(int count) {
    long[] hashes =
        new SplittableRandom(1).longs(count).sorted().map(x -> x ^ Long.MIN_VALUE).toArray();
    LongTable table = new LongTable(0);

    long probeSum = 0;
    for (long hash : hashes) {
      probeSum += table.getProbeLength(hash);
      table.put(hash, hash);
      assertThat(probeSum).isLessThan(200L * count);
    }

    assertThat(Arrays.stream(hashes).map(table::get).toArray()).isEqualTo(hashes);
    assertThat(table.getMemoryBytes()).isLessThan(48L * count);
  }

  @Test
  void hashesWithOneTagTakeBoundedMemory() {
    LongTable table = new LongTable(0);

    for (long hash = 1; hash <= 2_000; hash++) {
      table.put(hash, hash);
    }

    assertThat(table.get(2_000)).isEqualTo(2_000);
    assertThat(table.getMemoryBytes()).isLessThan(2_000 * 1_600);
  }
}
