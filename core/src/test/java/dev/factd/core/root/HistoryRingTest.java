package dev.factd.core.root;

import static dev.factd.core.root.HistoryRing.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRingTest {
  private final HistoryRing ring = new HistoryRing(2);

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2 * CAPACITY + 1_000})
  void findsTheNewestEntryOfEachIdentityUntilItIsEvicted(int entryCount) {
    SplittableRandom random = new SplittableRandom(1);
    long[] identities = random.longs(entryCount / 2).toArray();
    long[] expectedNumbers = new long[identities.length];
    for (int number = 1; number <= entryCount; number++) {
      int index = random.nextInt(identities.length);
      ring.setField(ring.addEntry(identities[index]), 1, number);
      expectedNumbers[index] = number > entryCount - CAPACITY ? number : 0;
    }

    long[] numbers = Arrays.stream(identities).map(this::findNumber).toArray();

    assertThat(Arrays.mismatch(numbers, expectedNumbers)).isEqualTo(-1);
  }

  @Test
  void copyShowsNoLaterChange() throws IOException {
    int slot = ring.addEntry(7);
    for (int number = 1; number <= 2; number++) {
      byte[] expectedBytes = encodeRing(ring);
      HistoryRing copy = ring.copyForSnapshot();

      ring.setField(slot, 1, number);
      ring.addEntry(8);

      assertThat(encodeRing(copy)).isEqualTo(expectedBytes);
      assertThat(findNumber(7)).isEqualTo(number);
    }
  }

  private long findNumber(long identity) {
    int slot = ring.findSlot(identity);
    return slot == HistoryRing.NO_SLOT ? 0 : ring.getField(slot, 1);
  }

  private static byte[] encodeRing(HistoryRing ring) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ring.writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }
}
