package dev.factd.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 9, 1000})
  void eachSplitMovesOnlyTheUpperHalfOfTheParent(int foundingCount) {
    for (int child = foundingCount; child < ShardMap.MAX_SHARD_COUNT; child++) {
      ShardMap before = new ShardMap(foundingCount, child);
      ShardMap after = before.withShardCount(child + 1);
      int parent = after.getParent(child);
      int[] parentSlots = listSlots().filter(slot -> before.getSlotShard(slot) == parent).toArray();
      int[] movedSlots =
          listSlots()
              .filter(slot -> before.getSlotShard(slot) != after.getSlotShard(slot))
              .toArray();

      assertThat(2 * movedSlots.length).isBetween(parentSlots.length - 1, parentSlots.length + 1);
      assertThat(parentSlots).endsWith(movedSlots);
      assertThat(IntStream.of(movedSlots).map(after::getSlotShard).distinct())
          .containsExactly(child);
    }
  }

  private static IntStream listSlots() {
    return IntStream.range(0, Slots.SLOT_COUNT);
  }
}
