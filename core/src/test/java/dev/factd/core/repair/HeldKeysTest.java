package dev.factd.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 15, 1024})
  void shardReportsItsShareOfTheKeysAndAtMostTwoMoreClosures(int shardCount) {
    HeldKeys keys = new HeldKeys(() -> shardCount, 0);

    for (int index = 0; index < 256 && keys.canAddClosure(0); index++) {
      addClosure(keys, 1_000L * index, 1_000);
    }

    int share = HeldKeys.MAX_CLUSTER_KEY_COUNT / shardCount;
    assertThat(keys.createHold(0).getKeyHashesList())
        .isSorted()
        .hasSizeBetween(share, share + 2_000);
  }

  @Test
  void wideClosureAndSharedKeysLeaveCapacity() {
    HeldKeys keys = new HeldKeys(() -> 1024, 0);

    addClosure(keys, 0, 10_000);
    addClosure(keys, 10, 10_000);

    assertThat(keys.canAddClosure(0)).isTrue();
  }

  @Test
  void removedClosureLeavesTheKeysThatItShares() {
    HeldKeys keys = new HeldKeys(() -> 1, 0);
    ClosureKeys first = addClosure(keys, 1, 3);
    addClosure(keys, 3, 2);

    keys.removeClosure(first);

    assertThat(keys.createHold(0).getKeyHashesList()).containsExactly(3L, 4L);
  }

  @Test
  void newKeysDelayTheNextClosureInProportionToTheShardCount() {
    HeldKeys keys = new HeldKeys(() -> 15, 0);
    ClosureKeys closure = addClosure(keys, 0, 1_000);
    keys.createHold(0);
    keys.removeClosure(closure);
    keys.createHold(1);

    long delayNanos = 15 * 1_000 * HeldKeys.CLUSTER_NANOS_PER_NEW_KEY;
    assertThat(keys.canAddClosure(delayNanos - 1)).isFalse();
    assertThat(keys.canAddClosure(delayNanos)).isTrue();
  }

  private static ClosureKeys addClosure(HeldKeys keys, long firstHash, int keyCount) {
    ClosureKeys closure = keys.addClosure();
    LongStream.range(firstHash, firstHash + keyCount).forEach(closure::addKey);
    return closure;
  }
}
