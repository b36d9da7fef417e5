package dev.factd.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetsTest {
  @Test
  void cachesOfManyShardsShareAnEighthOfTheHeap() {
    HeapBudgets budgets = new HeapBudgets();
    budgets.update(1 << 30, 9);
    assertThat(budgets.getMaxCacheBytes()).isEqualTo(8 << 20);
    assertThat(budgets.weighCacheEntry(1_000)).isEqualTo(1_000);

    budgets.update(1 << 30, 128);

    assertThat(budgets.getMaxCacheBytes()).isEqualTo(1 << 20);
    assertThat(budgets.weighCacheEntry(1_000)).isEqualTo(8_000);
  }
}
