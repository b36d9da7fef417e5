package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PostingTableTest {
  /** Few value bits give duplicates, and many give offsets that span two words. */
  @Property(tries = 100, seed = "1")
  void rangeHasEveryPresentValueAndNoneThatWasNeverAdded(
      @ForAll long seed, @ForAll @IntRange(min = 4, max = 63) int bitCount) {
    SplittableRandom random = new SplittableRandom(seed);
    PostingTable table = new PostingTable();
    LongArrayList present = new LongArrayList();
    LongOpenHashSet added = new LongOpenHashSet();
    for (int step = 0; step < 40_000; step++) {
      if (!present.isEmpty() && random.nextInt(40_000) < step) {
        int index = random.nextInt(present.size());
        table.remove(present.set(index, present.topLong()));
        present.popLong();
      } else {
        present.add(random.nextLong() >>> -bitCount >>> random.nextInt(3));
        added.add(present.topLong());
        table.add(present.topLong());
      }
      var _ = table.compact();
      if (step % 4_000 == 0) {
        long first = random.nextLong() >>> -bitCount >>> 2;
        long last = first + (random.nextLong() >>> -bitCount >>> 1);
        LongOpenHashSet found = new LongOpenHashSet(collectRange(table, first, last));
        assertThat(present.longStream().filter(value -> value >= first && value <= last))
            .allMatch(value -> found.contains((long) value));
        assertThat(found)
            .allMatch(value -> value >= first && value <= last && added.contains((long) value));
      }
    }
  }

  @Test
  void pagesOfALargeTableHaveEachValueOnce() {
    long[] values = new SplittableRandom(2).longs(600_000, 0, 100_000).toArray();
    Arrays.fill(values, 0, 20_000, 77);
    PostingTable table = new PostingTable();
    for (int first = 0; first < values.length; first += 10) {
      table.addAll(new LongArrayList(values, first, 10));
    }

    assertThat(collectRange(table, 77, 90_000).longStream().sorted().toArray())
        .isEqualTo(
            LongStream.of(values)
                .filter(value -> value >= 77 && value <= 90_000)
                .sorted()
                .toArray());
  }

  @Test
  void compactionReleasesRemovedValues() {
    long[] values = new SplittableRandom(1).longs(200_000, 0, Long.MAX_VALUE).toArray();
    PostingTable table = new PostingTable();
    LongStream.of(values).forEach(table::add);
    assertThat(table.getMemoryBytes()).isBetween(6L * values.length, 9L * values.length);

    LongStream.of(values).skip(1_000).forEach(table::remove);
    while (table.compact()) {}

    assertThat(table.getMemoryBytes()).isLessThan(12 * 1_000);
    assertThat(collectRange(table, 0, Long.MAX_VALUE).longStream().sorted().toArray())
        .isEqualTo(LongStream.of(values).limit(1_000).sorted().toArray());
  }

  private static LongArrayList collectRange(PostingTable table, long first, long last) {
    LongArrayList values = new LongArrayList();
    for (long cursor = first; cursor != PostingTable.END; ) {
      cursor = table.collectPage(cursor, last, values);
    }
    return values;
  }
}
