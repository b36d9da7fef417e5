package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChangeFilterTest {
  /** A snapshot has its rows in the order of their hashes, not of their versions. */
  @Test
  void boundCoversKeysThatArriveInAnyOrder() {
    ChangeFilter filter = new ChangeFilter();

    filter.recordChange(4, 9);
    filter.recordChange(8, 3);

    assertThat(filter.getMaxVersion(4)).isEqualTo(9);
    assertThat(filter.getMaxVersion(8)).isGreaterThanOrEqualTo(3);
    assertThat(filter.getMaxVersion(-4)).isZero();
  }
}
