package dev.factd.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.MemoryLimit;
import org.junit.jupiter.api.Test;

class MemoryLevelTest {
  private static final long GIB = 1L << 30;

  /** A machine of 32 GiB with 51 million replicas and 40 million evidence records. */
  private static final MemoryLimit LARGE_NODE =
      MemoryLimit.newBuilder()
          .setKind(MemoryLimit.Kind.KIND_TOTAL)
          .setLimitBytes(27 * GIB)
          .setUsedBytes(16 * GIB)
          .setExpectedBytes(2 * GIB)
          .setReservedBytes(6 * GIB)
          .build();

  @Test
  void largeNodeAdmitsDataWithoutTheReserveForAStormOfAllFacts() {
    assertThat(MemoryLevel.NEW_DATA.getHeadroomBytes(LARGE_NODE)).isBetween(GIB, 2 * GIB);
  }

  @Test
  void rowsAreLimitedOnceTheWholeReserveDoesNotFit() {
    assertThat(MemoryLevel.getRowHeadroomBytes(LARGE_NODE)).isEqualTo(Long.MAX_VALUE);
    assertThat(
            MemoryLevel.getRowHeadroomBytes(LARGE_NODE.toBuilder().setUsedBytes(21 * GIB).build()))
        .isBetween(3 * GIB, 4 * GIB);
  }
}
