package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.ClosureHold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClosureHoldsTest {
  @Test
  void holdsTheUnionOfTheLastReportsUntilTheyExpire() {
    Random random = new Random(1);
    ClosureHolds holds = new ClosureHolds();
    Map<Integer, List<Long>> keysByShard = new HashMap<>();
    for (int round = 0; round < 1_000; round++) {
      int shard = random.nextInt(3);
      List<Long> keys =
          random.longs(random.nextInt(12), -10, 10).distinct().sorted().boxed().toList();
      keysByShard.put(shard, keys);

      holds.recordReport(ClosureHold.newBuilder().setShard(shard).addAllKeyHashes(keys).build(), 0);

      assertThat(listHeldKeys(holds))
          .hasSameElementsAs(keysByShard.values().stream().flatMap(List::stream).toList());
    }

    holds.tick(TimeUnit.SECONDS.toNanos(5), false);

    assertThat(listHeldKeys(holds)).isEmpty();
  }

  private static List<Long> listHeldKeys(ClosureHolds holds) {
    return LongStream.range(-10, 10).filter(holds::containsKey).boxed().toList();
  }
}
