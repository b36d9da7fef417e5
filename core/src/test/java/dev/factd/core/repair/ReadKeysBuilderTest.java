package dev.factd.core.repair;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ReadKeys;
import dev.factd.testsupport.OpenBugException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadKeysBuilderTest {
  private static final long FIRST_KEY_HASH = KeyHash.of(KeyHash.EVIDENCE, "rate");

  /** Passes {@code keys} through a chain of facts, each of which reads only its predecessor. */
  private static ReadKeys passThroughChain(ReadKeys keys, int factCount) {
    for (long index = 1; index <= factCount; index++) {
      ReadKeysBuilder builder = new ReadKeysBuilder();
      builder.addOwnKeys(LongSet.of(KeyHash.of(KeyHash.FACT, "fact" + index)), false, false);
      builder.addKeys(keys, 1);
      keys = builder.buildForReaders();
    }
    return keys;
  }

  private static ReadKeys createKeysWithFlags() {
    ReadKeysBuilder builder = new ReadKeysBuilder();
    builder.addOwnKeys(LongSet.of(FIRST_KEY_HASH), true, true);
    return builder.buildForReaders();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 254, 255, 256, 257, 1_000})
  void nothingExpiresInAChain(int factCount) {
    ReadKeys keys = passThroughChain(createKeysWithFlags(), factCount);

    assertThat(keys.getHashesCount())
        .isEqualTo(Math.min(factCount + 1, ReadKeysBuilder.MAX_KEY_COUNT));
    assertThat(keys.hasTruncationDistance()).isTrue();
    assertThat(keys.hasUnloggedDistance()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 128, 255, 256, 257, 300})
  void cycleReachesAFixedPoint(int factCount) {
    ReadKeys keys = createKeysWithFlags();
    for (int lapIndex = 0; lapIndex < 4; lapIndex++) {
      keys = passThroughChain(keys, factCount);
    }

    assertThat(passThroughChain(keys, factCount)).isEqualTo(keys);
    if (factCount <= ReadKeysBuilder.MAX_KEY_COUNT) {
      assertThat(keys.getHashesList()).hasSize(factCount).doesNotContain(FIRST_KEY_HASH);
      assertThat(keys.hasTruncationDistance()).isFalse();
      assertThat(keys.hasUnloggedDistance()).isFalse();
    } else {
      assertThat(keys.hasTruncationDistance()).isTrue();
    }
  }

  /**
   * Returns the keys of a fact that reads itself and 200 keys of {@code kind}, two laps after it
   * has stopped reading another key. Each lap is an update for every reader of the cycle.
   */
  private static List<Long> listKeysAfterTwoLaps(int kind) {
    LongSet ownHashes =
        LongOpenHashSet.toSet(
            IntStream.range(0, 200).mapToLong(index -> KeyHash.of(kind, "price" + index)));
    ownHashes.add(KeyHash.of(KeyHash.FACT, "basket"));
    ReadKeys keys = createKeysWithFlags();
    for (int lapIndex = 0; lapIndex < 2; lapIndex++) {
      ReadKeysBuilder builder = new ReadKeysBuilder();
      builder.addOwnKeys(ownHashes, false, false);
      builder.addKeys(keys, 1);
      keys = builder.buildForReaders();
    }
    assertThat(keys.getHashesList()).containsAll(ownHashes);
    return keys.getHashesList();
  }

  @Test
  void evidenceKeysOfACycleDoNotDelayAnExpiry() {
    assertThat(listKeysAfterTwoLaps(KeyHash.EVIDENCE)).hasSize(201).doesNotContain(FIRST_KEY_HASH);
  }

  @Test
  @ExpectedToFail(
      value = "Every fact among the keys may be on the path",
      withExceptions = OpenBugException.class)
  void validInputFactsOfACycleDoNotDelayAnExpiry() {
    List<Long> hashes = listKeysAfterTwoLaps(KeyHash.FACT);

    assertBugIsFixed(() -> assertThat(hashes).doesNotContain(FIRST_KEY_HASH));
  }
}
