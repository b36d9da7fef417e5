package dev.factd.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PostingTableTest {
  @Property(tries = 50, seed = "1")
  void returnsEveryValueOfAKeyAfterSplits(
      @ForAll long seed,
      @ForAll @IntRange(max = 20_000) int expectedSize,
      @ForAll @IntRange(min = 1, max = 3000) int keyCount) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] keys = random.ints(keyCount).toArray();
    PostingTable table = new PostingTable(expectedSize);
    Map<Integer, List<Integer>> expected = new HashMap<>();
    for (int count = 0; count < 30_000; count++) {
      int key = keys[random.nextInt(random.nextInt(keyCount) + 1)];
      int value = random.nextInt();
      table.add(key, value);
      expected.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
    }

    for (int key : keys) {
      IntArrayList actual = new IntArrayList();
      table.collectValues(key, actual);
      assertThat(actual.stream().sorted().toList())
          .isEqualTo(expected.getOrDefault(key, List.of()).stream().sorted().toList());
    }
  }
}
