package dev.factd.core.repair.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseWindowTest {
  @ParameterizedTest
  @CsvSource({"100, 128", "65536, 4", "1048576, 1"})
  void slotPrefetchesFewerLeasesOfAFunctionWithLargeResults(int resultBytes, int expectedCount) {
    LeaseWindow window = new LeaseWindow();

    int leaseCount = 0;
    for (; window.getUsage(1, 1, 0) < 1; leaseCount++) {
      window.acquireSlots(20_000, resultBytes, 1);
    }

    assertThat(leaseCount).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 128", "40, 320", "1000, 8000"})
  void leasesThatTheWorkerHasNotReceivedBorrowABoundedWindow(int slotCount, int expectedCount) {
    LeaseWindow window = new LeaseWindow();

    int leaseCount = 0;
    while (window.getUsage(slotCount, 32, 0) < 1) {
      window.acquireSlots(20_000, 100, slotCount);
      window.resize(slotCount, ++leaseCount, 0);
    }

    assertThat(leaseCount).isEqualTo(expectedCount);
  }
}
