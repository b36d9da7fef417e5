package dev.factd.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskQueueTest {
  private final TaskQueue queue = new TaskQueue();

  static Task createTask(int counter, int priority) {
    return new Task(
        LeaseBatch.getDefaultInstance(),
        Lease.newBuilder().setCounter(counter).setPriority(priority).build(),
        null,
        counter,
        0);
  }

  @Test
  void tasksAreTakenByPriorityThenInArrivalOrder() throws Exception {
    queue.addTasks(
        List.of(
            createTask(1, 0),
            createTask(2, 1),
            createTask(3, 0),
            createTask(4, 2),
            createTask(5, 1)));
    for (long counter : List.of(4L, 2L, 5L, 1L, 3L)) {
      assertThat(queue.takeTask().id.counter()).isEqualTo(counter);
    }
  }

  @Test
  void rerunIsTakenDirectlyAfterUrgentTasks() throws Exception {
    Task rerun = createTask(2, 0);
    rerun.rerunCount = 1;
    queue.addTasks(List.of(createTask(1, 1), rerun, createTask(3, 2)));
    for (long counter : List.of(3L, 2L, 1L)) {
      assertThat(queue.takeTask().id.counter()).isEqualTo(counter);
    }
  }

  @Test
  void promotedTaskIsTakenFirstAndOnce() throws Exception {
    Task promoted = createTask(3, 0);
    queue.addTasks(List.of(createTask(1, 1), createTask(2, 0), promoted, createTask(4, 0)));

    assertThat(queue.promoteTask(promoted)).isTrue();

    for (long counter : List.of(3L, 1L, 2L, 4L)) {
      assertThat(queue.takeTask().id.counter()).isEqualTo(counter);
    }
    assertThat(queue.promoteTask(promoted)).isFalse();
  }

  @Test
  void oneBatchWakesEveryIdleSlot() throws Exception {
    List<Thread> threads =
        IntStream.range(0, 64)
            .mapToObj(
                index ->
                    new Thread(
                        () -> {
                          try {
                            queue.takeTask();
                          } catch (InterruptedException e) {
                            throw new AssertionError(e);
                          }
                        }))
            .toList();
    threads.forEach(Thread::start);
    queue.addTasks(IntStream.range(0, 64).mapToObj(counter -> createTask(counter, 0)).toList());
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(queue.removeTasks(task -> true)).isEmpty();
  }
}
