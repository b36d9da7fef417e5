package dev.factd.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.CycleProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CycleProbePathTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 500", "64, 1", "65, 3", "128, 128", "1000, 1", "1000, 3000"})
  void probeThatEntersACycleOfOtherFactsMeetsAKeyAgain(int tailLength, int cycleLength) {
    CycleProbe.Builder probe = CycleProbe.newBuilder();
    int keyCount = 0;
    String key;
    do {
      key =
          keyCount < tailLength
              ? "tail/" + keyCount
              : "link/" + (keyCount - tailLength) % cycleLength;
      CycleDetector.shortenPath(probe.addPath(key));
      keyCount++;

      assertThat(probe.getPathCount() + probe.getOmittedKeyCount()).isEqualTo(keyCount);
      assertThat(keyCount).isLessThan(4 * (tailLength + cycleLength));
    } while (probe.getPathList().indexOf(key) == probe.getPathCount() - 1);

    assertThat(keyCount).isGreaterThan(tailLength + cycleLength);
    assertThat(probe.getPath(0)).isEqualTo("tail/0");
  }
}
