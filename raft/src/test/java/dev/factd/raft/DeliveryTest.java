package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryTest {
  @ParameterizedTest
  @CsvSource({"512, 1", "2048, 16"})
  void fewerEntriesWaitForTheExecutorOnASmallHeap(long heapMib, int expectedBatchCount)
      throws Exception {
    Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    CommittedMembers members =
        new CommittedMembers(new Members(List.of(0), List.of()), LogPosition.EMPTY);
    GroupDefinition definition =
        new GroupDefinition(1, members, 0, new RecordingStateMachine(0), tasks::add, true, false);
    Delivery delivery = new Delivery(definition, new GroupThread(1, _ -> {}), heapMib << 20);
    FutureTask<Void> replay =
        new FutureTask<>(
            () -> {
              for (int count = 0; count <= expectedBatchCount; count++) {
                delivery.applyEntries(List.of(), 1 << 20);
              }
              return null;
            });

    Thread thread = Thread.ofPlatform().daemon().start(replay);
    await().until(() -> thread.getState() == Thread.State.TIMED_WAITING || replay.isDone());

    assertThat(tasks).hasSize(expectedBatchCount);
    tasks.remove().run();
    replay.get();
  }
}
