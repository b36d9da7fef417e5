package dev.factd.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairQueueTest {
  private static final int QUANTUM = 4096;
  private static final int LARGE_COST = 1 << 20;
  private static final int CLIENT_COUNT = 5;

  private record Item(int clientId, long cost) {}

  /** Each client replaces a dequeued item. The others have one large item in flight each. */
  @ParameterizedTest
  @CsvSource({"50, 1000", "1048576, 3", "1048576, 1"})
  void shareIsIndependentOfTheCostAndCountOfItems(long cost, int itemCount) {
    FairQueue<Item> queue = new FairQueue<>(QUANTUM, Item::cost);
    for (int clientId = 1; clientId < CLIENT_COUNT; clientId++) {
      queue.addItem(clientId, new Item(clientId, LARGE_COST));
    }
    for (int index = 0; index < itemCount; index++) {
      queue.addItem(0, new Item(0, cost));
    }

    long totalCost = 0;
    long clientCost = 0;
    while (totalCost < 200L * LARGE_COST) {
      Item item = queue.removeItem();
      totalCost += item.cost();
      clientCost += item.clientId() == 0 ? item.cost() : 0;
      queue.addItem(item.clientId(), item);
    }

    assertThat(clientCost).isCloseTo(totalCost / CLIENT_COUNT, withinPercentage(5));
  }
}
