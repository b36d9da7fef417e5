package dev.factd.bench.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenLoopTest {
  @Test
  void partitionSendsItsRequestsAndNeverEarly() throws InterruptedException {
    long startNanos = System.nanoTime();
    List<Long> offsetNanos = new ArrayList<>();
    OpenLoop.Sender sender =
        (_, scheduledNanos) -> {
          assertThat(System.nanoTime()).isGreaterThanOrEqualTo(scheduledNanos);
          offsetNanos.add(scheduledNanos - startNanos);
        };
    long endNanos = startNanos + 7_000_000;

    OpenLoop.runSchedules(
        List.of(
            new OpenLoop.Schedule(startNanos, endNanos, 1000, sender),
            new OpenLoop.Schedule(startNanos, endNanos, 0, sender)),
        1,
        2);

    assertThat(offsetNanos).containsExactly(1_000_000L, 3_000_000L, 5_000_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void eachPartitionSendsTheRequestsOfItsClients(int clientCount) throws InterruptedException {
    long startNanos = System.nanoTime();
    List<Long> allRequests = new ArrayList<>();
    for (int partition = 0; partition < 3; partition++) {
      List<Long> requests = new ArrayList<>();
      OpenLoop.runSchedules(
          List.of(
              new OpenLoop.Schedule(
                  startNanos,
                  startNanos + 50_000,
                  1e6,
                  clientCount,
                  (number, _) -> requests.add(number))),
          partition,
          3);
      for (long number : requests) {
        assertThat(number % clientCount % 3).isEqualTo(partition);
      }
      allRequests.addAll(requests);
    }
    assertThat(allRequests).hasSize(50).doesNotHaveDuplicates();
  }
}
